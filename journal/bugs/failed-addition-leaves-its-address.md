# An addition that never committed left its address on one disk

## How it showed

A tester of the voting fixes found it, on real processes. An addition of n4 failed, because its leader n1 lost its followers. That
machine then hung. n4 was added on another, which the new leader allowed, and replaced n3 while n2 was down. The voters' `--voters`
were up to date. n1's disk went back to between the two additions, the new n4 was paused, and the hung one woke. n1, n2 and the emptied
n3 elected a leader, and sold a seat again.

## Cause

A node learns an address when it stores the entry, and keeps it if that entry is cut off. So n1 alone knew of the first address, and
the [refusal of a second](moved-voters-former-process-answers-for-it.md) did not apply. n1 awaited n4 under rule 12, asked for it at
the first address, and was content with the answer.

## Fix

If the log has an id at one address and `--voters` at another, no answer counts for it under rule 12. That only withholds votes, and
only from a candidate whose voters lack that id.

| Option that lost | Why |
|---|---|
| Forget the addresses of entries that are cut off | A disk from before the cut still has the address. |

n1 still keeps the address until the id is added again, and as leader refuses another for it. A new id gets past that.

## Test

`SparesTest.aSpareAtAFormerAddressDoesNotAnswerForTheNodeOnTheCommandLine`, which fails without the fix. It gets the former address
into the log by an addition and a removal. The tester's script passes with the fix. The fix has not been through the model.

Another tester found that it [missed a sole voter](sole-voter-takes-a-spares-answer.md), and suspected by reading that it also misses an
old disk that still holds the uncommitted addition. It does not. The tester's script, with n1's disk copied before the entry is cut off,
ended with all three waiting for n4, in one run. A start reads the addresses in the log's tail, and that entry changes no voters. The
entry that does is written only once the address has committed, and then every leader refuses another.

## Cost

After a power cut, voters wait for a node that is no voter, even if it runs, if `--voters` spells its address otherwise than
`member add` did. The status says that it cannot be reached. Take it out of `--voters`, or vouch.
