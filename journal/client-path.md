# The client's path: a final "no", one limit on calls, and less garbage

Figures are single runs unless two are given. "Small" is an 8-core virtual machine that runs three nodes and the driver.

## A decision has one outcome

`decide` used to take "my logic says no, and the key is absent" as final. An earlier attempt can still be on its way, though, with a condition that the "no" does not
break. So a "no" with a caller's key is followed by `abandon`. With the client's own key nothing is needed: each earlier attempt had a Conflict.

A key that has committed is harder. The logic now says "seat taken", by its own sale, or would append the next invoice number.

| Option | What is wrong with it |
|---|---|
| Any commit of the key is a success, as before | Bo is told that he has a seat, when the key sold Ada's |
| Only the same events as now are | Every honest repeat would be a reused key |
| **Decide again on the facts just before that commit, and compare** (`Replay`) | Chosen. One more read, on a rare path. Events with new random ids count as other events. |

## Who waits for whom

Any shared query used to make one lane, so a flag that all decisions read tied them to a hot one. Now a lane stands for a fact that its decision *changes*, which is known only once
the logic has run. The alternative, a lane only after a Conflict, would send a whole crowd to the store first; it was not built.

| 5,000 edits a second that all read one flag; one in 8 is of the same page | Others' p50, p99 (ms) | The hot page's |
|---|---|---|
| Before | 10, 565 | 102, 602 |
| After | 4, 8 | 141, 224 |

With 500 units a second coming back to a used-up limit, a crowd's median wait fell from 5,871 ms to 3, since the store now does that sum.

Groups start with one member and grow sixfold. At first a lane followed each win with a larger group, which was sure to lose: 6,860 conflicts in a quarter-size `storm-plain`. It now sends one
decision, only to take a place in line: about 800.

## One limit on calls in flight

`ConcurrencyLimit` replaces the throttle, the overload detector, the gate and the waves. Rationed retries and `SlowReads` stay: the first is the backoff, and the second is the only thing that
takes reads off a follower that is slow but answers.

We first built it as a plain queue behind a limit of 32, and three things were wrong.

1. **The backlog was elsewhere.** Calls from other threads were tasks of the event loop, and at three times the peak they queued there, ahead of the timer. Reviews came ten times too seldom, and
   `overload` took 5.5 s to recover. They now go through an inbox that is emptied in one go, and reviews go by the clock: 0.5 to 1.75 s in three runs, at 0.90 to 1.0 of the peak.
2. **Bystanders waited behind the crowd,** with a p99 of 163 ms in `storm --rules` (small, a quarter size). The queue is now fair by tag, and the limit starts at 8 and grows only while answers are about as quick as
   usual: 46, 55 and 70 ms. Starting with no limit gave 73 and 120.
3. **A new leader excused an overload that had begun before it,** for 8 s. It no longer does.

We expected the low start to cost the main job. In `onsale --scale 0.12` (small, alternately) the worst p99 was 28 and 84 ms with it, and 144 and 207 without.

**What changed in an outage.** There used to be no limit until answers were slow, so an outage held no call back. Now stuck calls stop counting over a few reviews: 5,000 are all sent within 0.8 s, or 2.5 s if the cluster was
congested before. They could not have been answered meanwhile. The same rule frees the places of losers who wait for their turn. In `failover --scale 0.1` (small; killed, cut off and frozen twice each) every call was answered.

**A slight excess loses queued calls,** which it did not before: 611 in 200 s of a test's clock, at 35 calls for every 32 served. We tried cutting the queue short only when it had grown by half of what was served
in the last period. None was then lost, but 288 new calls were refused after another test's overload had ended, while its backlog drained. So it was not kept.

**Where it misses.** Bystanders' p99 in a first storm is 4 to 28 times the calm one, against a target of 2. In `storm-plain` the whole excess is in the first 200 ms, and little of it in the client's queue, so we suspect
cold code. There the waves did better: 51 ms against 167, and all answered in 2.0 s against 2.6 (small, a quarter size, neither rehearsed). With limits, `storm` is answered in 0.38 s where it took 0.86.

## A stumble is not an overload

On separate machines, at 36,000 appends a second, one first rush had 2,231 calls refused unsent. No buyer had yet waited
2 s of the 30 allowed. Two runs at 60,000 lost about 6,900 each in the same way.

The client called a queue too long if it held two seconds of work, and it measured work by the last half second. While a
cluster stumbles, that is next to nothing, so any queue was too long. It now measures by the most that it was served
lately, which it forgets with a half-life of about five seconds. In a real overload the two rates are the same, so that is
found as soon as before. A cluster that stays slow is called overloaded some seconds later.

## A decision's read waits for every earlier write

No read goes back behind what its client has seen. The leader answers an append before a follower can serve it, so we
supposed that a busy client's next read often waits at the follower, and then takes the detour through the read pool. A
decision does not need that, since its condition guards it. We built a table of each tag's last own write, so that a
decision waits only for writes that it could match. [The code](paths/own-writes) is kept.

| `onsale --warm-up 30 --seconds 12 --no-floor`, alternately | As it is | Only its own tags |
|---|---|---|
| Full size, on a machine with other work: µs an append | 152, 150 | 167, 150 |
| The worst group's p99 (ms) | 162, 52 | 39, 71 |
| `--scale 0.2`, three machines of 8 cores: the worst p99 | 196, 228; 16, 77; 93, 117 | 767, 217, 293; 23, 18, 195; 96, 75, 201 |

It showed no gain, and was not kept. *Wrong guess:* that the wait is a large part of the tail. A follower's read pool takes
only a tenth of a core in calm seconds.

## Garbage

Bytes an append in `onsale --scale 0.1`, by async-profiler, without the benchmark's own:

| | Before | After |
|---|--:|--:|
| Calls, with the ticket example | 4,900 | 2,500 |
| Copies of arriving messages | 2,700 | 0 |
| Subscribers' events | 5,700 | 900 |

Requests are encoded straight into the message at each attempt, and answers are read from an array that is used again. Declined and Conflict no longer need the generated parser, which a first crowd would find cold.
Most of the last row's gain is the benchmark's choice: its four readers of the whole log now visit events in place (`follow`). Subscribers that want objects pay what they did.

A ring of attempts and a linked list of deadlines were built and taken out. The maps that they replaced cost about 160 bytes an append, and 100 lines fewer.
