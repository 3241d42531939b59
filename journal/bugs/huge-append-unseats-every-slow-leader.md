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

One pause was left, and any suspect was enough to cause it.

## A leader that alone is starved

**Cause.** A voter that had stalled for any reason, such as a hung read, was taken as proof that a successor would be as slow.

**Fix.** A follower's answer to a heartbeat says whether it stalled while it sequenced a huge append, and a leader is waited for only if its
majority needs such a one. So the first leader that is starved in a huge append gives way in time, whatever ailed the others before.
Where every machine is slow, the append commits at the same try as it did: `soDoesOneThatTakesEverySequencerLong` is unchanged.

**Test.** `commitsResumeInTimeIf…` is an ordinary test now, and fails without the fix. The suspect in `butALeaderIsWaitedForOnlyOnce` now stalls
in a huge sale, or that leader would not be waited for at all. Only the simulation has run this.

**Cost.** The answer has one more flag at its end, where `a69ddc4f` does not look. A voter on that release never sets it, so during an upgrade a
slow cluster may need more tries. So may one that has a suspect of another kind: one more.

**Open:** a second leader that is starved in a huge append, within ten minutes of the first. `alsoIfThatSuspectWasStarvedInAHugeSaleToo` is
expected to fail. Up to the moment at which it must choose, that leader holds and hears just what it does in
`soDoesOneThatTakesEverySequencerLong`, where it must stay. So no rule on what voters tell each other today passes both. It would take a measure
of each follower's speed at that moment, or a sequencer that lets small appends pass a huge one. Neither was built.
