# A changed membership on the only voter that can be elected stops all elections (W8)

## How it showed

A tester of the comparison of digests changed the term of such an entry on n2, with a right checksum, and deleted its digests. n1 was behind
n2, and n3 had lost its disk. All three ran, nobody was elected for the 35 seconds of watching, and all said that no action was needed. `kestrel verify` did not end it.

## Cause

A voter does not stand while another's digest contradicts its entry. Other entries are then replaced at once, but
[a membership is left to the scrubber](W8-changed-entry-without-a-digest.md), which needs a majority.

## Fix

[The entry chain](../entry-chain.md). The changed record no longer fits its link, or the next one's, so it is a hole from the start.
The lagging voter supplies it before Raft has read it, and no dispute or restart is needed.

## Test

`ChangedEntryTest.theOnlyVoterThatCanBeElectedIsRepairedByOneThatLags` has this case, for a membership and a barrier, each also with a
forged link. It replaces the script `hang-changed-membership-stops-elections`.

## Cost

That of the chain.
