# H8. Old penalties kept a sick leader

## How it showed

Each leader in turn stopped passing large packets, and was mended as soon as it had given way. The third stayed for
seconds, though the other two were healthy. The pauses grew from 5 to 15 s.

## Cause

A leader that stalls counts as unfit for a time that doubles, so that the voters run out of successors when the cause is
none of theirs. Only time ended that, even when giving way had plainly helped.

## Fix

The penalty ends once another leader has committed an append. The voter is then a suspect: the last choice, but a choice.
If it stalls again it is out again, so while nothing commits each voter has one try, as before.

Two rules keep leaders from [giving way in vain](../consensus-core.md#giving-way-in-vain):

- A huge entry on slow links stalls every leader, and each commits small appends first. So a leader that stalled on a
  batch larger than any before it in its term (`OutsizeBatches`) serves its whole penalty, and the last one gets to finish.
- Voters that are short of cores all stall now and then. So a leader waits 1.1 s, and not 0.9, if a majority needs a suspect.

## Test

`SickLeaderScenariosTest.eachSickLeaderGivesWayInTimeThoughAllHaveStalledBefore`, with seven ailments among three and five
voters. The three tests after it hold the limits on giving way.

`FitnessScenariosTest.aLeaderThatStalledIsUnfitForLongerEachTimeAndThenSuspect` required the whole penalty while sales
committed, which was the bug. It keeps its limits, and its clients now rest during the penalty.

## Cost

Stalls of over 1.1 s that strike every voter again and again, with commits in between, now cost an election each. A leader
cannot tell them from faults of its own, each of which must be over in two seconds.

A leader that falls sick just as it sends an outsize batch still serves its whole penalty.

## Review

`penaltyAfterAStall` had to change, since with sales it asserted the bug. But nothing then held the penalty's length
while sales commit. `unlessItStalledOnAHugeSale` does, with the same limits, and the test before it has the old workload.

Three voters shared one core with busy loops, and took appends of 300,000 tags for 70 s. Three such runs had 3, 5 and 1
further terms, and three of `a69ddc4f` had 0, 1 and 0, though on a busy machine, and with only `a69ddc4f` started from its
ahead-of-time cache. Each run committed such appends. A slower machine showed [a bug of both builds](huge-append-unseats-every-slow-leader.md).

Both costs above stand. By reading, a leader cannot tell either from a case in which it must do just the same.
