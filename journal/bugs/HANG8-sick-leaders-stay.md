# HANG8. Sick leaders kept their office

## How it showed

- With every resolving thread of the leader held by a test, it still led after a minute.
- A starved leader kept a huge append for six seconds, if another had stepped down over one. That was an expected failure.
- `ShortTortureTest` (seed 130934803) had a leader whose calls were reset. It handed over only after 1.04 s, which left
  a busy machine too little of the two seconds.

## Cause

A leader timed only the appends in its sequencer's inbox. It could not tell an append that is slow anywhere from a
sequencer that gets no core. And a follower took a call that had failed for one that might be slow, and waited a timeout.

## Fix

- Work that no resolving thread is free for counts as waiting, and each task that one takes as progress.
- `SequencerShare` reads the sequencer's processor time. With less than half a core, the leader stays for a huge append
  only once every fit voter has stalled in one. So where all are starved, the append still commits in the end.
- Four failed probes in a row are a complaint, and probes are twice as frequent. In the simulation a successor leads
  within 0.6 s. Refusals for 0.2 s unseat nobody.

Measuring the followers with made-up work was weighed and dropped. An idle follower's speed says little of what it would
do under the leader's load.

## Test

`UnfitLeaderTest.alsoWhenEveryThreadThatResolvesAppendsHangs`. In `SickLeaderScenariosTest`:
`oneThatRefusesCallsHasASuccessorWithinOneTimeout`, `alsoIfThatSuspectWasStarvedInAHugeSaleToo` and
`whereAllAreStarvedTheLastToTryAHugeSaleFinishesIt`. All were seen to fail without the fix.

## Cost

Each follower sends 66 kB of probes a second, not 33. Where every voter is starved, a huge append costs as many
leaders as there are voters, not a majority of them.

## Costly appends then unseated sound leaders

A reader suspected it of the first point of the fix. Three voters had two cores' threads and no compiler, and twelve clients sent
appends of 10,000 tags under 300 rules, with no other load. The lead went round four times in 25 s, since each task kept its thread for
longer than a leader may stall. With a compiler, or beside small appends, it did not show.

Each 100 ms of processor time that the resolvers use now counts as progress too (`FairPool.progress`), and the same load unseated
nobody. Counting the steps of walks lost, since not all costly work takes any. `FairPoolTest.aThreadThatIsBusyWithOneCostlyTask…`
was seen to fail. The price is that a leader whose resolvers all spin for ever stays, as it did before.

## What is left

A leader whose core is slow but all its own looks like any other. So it keeps a huge append for up to six seconds, if
another has stepped down over one. And one that makes progress at least every 0.9 s stays, however little that is.
`SickLeaderScenariosTest.alsoIfItsCoreIsSlowButAllItsOwn` shows the first, and is expected to fail.
