# One accepted loss began two histories, one of them from a shorter log

## How it showed

In a developer's new test, three voters accepted a loss at once. The one with 19 entries began a history, and 70 ms
later one with 6 began another. The third followed the first. Had it followed the second, the cluster would have gone on
without events that a running voter held.

## Cause

A voter answers nobody while it restarts into its new history. The next best took it for stopped.

## Fix

A voter begins no history within ten seconds of hearing from one that should begin it instead. It follows another's at
once. This narrows the case and does not remove it: a voter that is silent for longer cannot be told from one that the
operator has stopped. It then stops and keeps its log, as any voter that was given up does.

## Test

`HistoryTest.theOthersBeginNoHistoryWhileTheMostCompleteVoterRestartsIntoItsOwn`.

## Cost

After the best voter has been stopped, a new history without it begins up to ten seconds later.
