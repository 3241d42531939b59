# On slow machines a huge append unseated every leader, and never committed

## How it showed

Three voters ran without a compiler (`-Xint`), as a steady stand-in for starved cores, and took small sales. One client
sent 10,000 events with 45 tags each, which is within the limits. Seven tries in 105 s cost seven elections, and none
committed. `a69ddc4f` did the same in the two tries for which it had time.

## Cause

An append is judged and sealed in one step. The sales behind it waited for longer than a stall may last, so the leader
handed over and dropped its work. Penalties are meant to end such a round, but each had run out, or been pardoned, before
the append had been sent and resolved again.

## Fix

While its sequencer is at work on an append of 1 MiB or more, a leader whose majority needs a suspect waits for up to ten
election timeouts. Suspicion lasts for minutes. The first leader of three, and the first two of five, give way as before,
for the fault may be theirs. In the same run the append then committed at the second try.

## Test

`SickLeaderScenariosTest.soDoesOneThatTakesEverySequencerLong`, which fails without the rule, and
`CommitPathTest.consensusIsToldOfAHugeAppendOnlyWhileItIsSequenced`.

## Cost

Other appends wait meanwhile: 4 s in that run. If a leader alone is starved in the middle of such an append, and others
have stalled in the last ten minutes, commits can pause for six seconds before it gives way.

## Review

**That pause breaks promise 12, and had no end.** Each huge append began the wait anew, so a client that kept them coming kept a starved
leader in office. Now a leader is waited for once in its term. `SickLeaderScenariosTest.butALeaderIsWaitedForOnlyOnce` failed before.
By reading, where every machine is slow, each further huge append then costs an election and a second try.

**Open:** the one pause. `commitsResumeInTimeIf…` is expected to fail. A leader cannot tell whether a successor would be quicker. The case
could be made rarer if a suspect said whether it too had stalled on a huge append. That changes the answer to a heartbeat, and was not tried.
