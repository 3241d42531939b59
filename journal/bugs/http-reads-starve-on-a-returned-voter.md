# HTTP reads go unanswered on a voter that has just returned

## How it showed

The tester of [the last check](../check-after-the-last-fixes.md) saw it three times on full cores: in X5x3, in F7x5 and in the hour. In F7x5, 678 of a
refilled voter's 898 HTTP reads got no answer in five seconds, for a minute, while its gRPC reads took 0.06 s. No answer was wrong.

## Cause

Not known. The tester guessed that the reads wait behind HTTP subscriptions that are catching up. One try did not bear that out: beside eight such
subscribers on 150,000 events, a restarted node on two cores answered every read within 0.7 s.

## Fix

None yet, and none was tried.

## Test

None in the suite. `lab/blackbox/run --kestrel dist --only F7x5,X5x3 --seed 668812` has the schedules that showed it, but X5x3 passed on quieter cores.

## Cost

None.
