# K7. The fix for a re-elected leader had no test

## How it showed

A leader that was elected again while it refused its old queue refused new appends too. That had been fixed by reading,
and no test forced it.

## Cause

The commit loop emptied its whole inbox once it had seen that it did not lead.

## Fix

None was needed: `CommitLoop.refuseOldest` looks again before each append.

## Test

`CommitPathTest.aLeaderThatIsElectedAgainWhileItRefusesWhatItHeldRefusesNoMore` wins the election and sends an append from
within the first refusal, on the commit loop's own thread.
