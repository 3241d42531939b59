# HTTP reads go unanswered on a voter that has just returned

## How it showed

The tester of [the last check](../check-after-the-last-fixes.md) saw it three times on full cores: in X5x3, in F7x5 and in the hour. In F7x5, 678 of a
refilled voter's 898 HTTP reads got no answer in five seconds, for a minute, while its gRPC reads took 0.06 s. No answer was wrong.

## Cause

An HTTP read of events needs a virtual thread, and a count or a read in gRPC's `Exchange` does not. Streams that were catching up
yielded between reading a page and encoding it. So all of them read a page and queued for a carrier, and a read waited behind them
at each of its steps. Worse, a stream that hands its turn on puts the next into its carrier's own queue, and a carrier looks
elsewhere only when that is empty. With clients that are faster than the node, a new call may then never start.

A first try did not show it: beside eight subscribers on 150,000 events, a node on two cores answered within 0.7 s. The node must be
slow. Nobody has proved that this was all that the tester saw, and those schedules were not run again.

## Fix

Such a stream naps for 50 µs while it holds its turn, and no longer yields (`PagePool`). A nap after giving up the turn lost: in a
model of the loop, eight streams on two carriers still kept a new thread out for over two seconds.

One node had 400,000 events, two carriers and no compiler, on a busy machine. Each figure is from one run of ten seconds, and
counts took at most 0.05 s throughout.

| Subscribers from the start | Median read before | After | Slowest before | After |
|---|---|---|---|---|
| 8, all events | 0.30 s | 0.08 s | 1.05 s | 0.83 s |
| 32, all events | 1.75 s | 0.10 s | 3.09 s | 3.20 s |
| 32, one event in 50 | 0.14 s | 0.01 s | 0.85 s | 0.26 s |

By reading, the slowest is the read that comes with the crowd. A stream's first page is not yet known to be one of many, and takes no such turn.

## Test

`PagePoolTest.aNewCallGetsACarrierThoughStreams…` was seen to fail: on one carrier, streams were still kept out after 30 s.

## Cost

A nap for each page of a long read or a catch-up, which is longer on full cores. It was not timed.
