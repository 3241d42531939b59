# HANG8. Some sick leaders keep their office (open)

## How it showed

The roadmap admits it. With every resolving thread of the leader held by a test, it still led after a minute.

## Cause

A leader times only the appends in its sequencer's inbox, and knows nothing of the other voters' speed.

## Fix

None yet. The next try is to count work that waits for a resolving thread as waiting too, once none has begun a turn for
a while.

## Test

Only the expected failure below.

## What is left

`SickLeaderScenariosTest.alsoIfThatSuspectWasStarvedInAHugeSaleToo` stays an expected failure. It and
`soDoesOneThatTakesEverySequencerLong` give the leader the same inputs, and one needs it gone after two seconds while
the other needs it in office after five. So no rule on today's inputs passes both.

The same input is missing for a leader on a slow machine, and for starved leaders that hand over to each other: how fast
another voter would be. A thread's share of a core tells that of the leader, but an idle follower would have to be
measured with made-up work. That was not tried.
