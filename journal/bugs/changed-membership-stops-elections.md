# A changed membership on the only voter that can be elected stops all elections (W8)

## How it showed

A tester of the comparison of digests changed the term of such an entry on n2, with a right checksum, and deleted its digests. n1 was behind
n2, and n3 had lost its disk. All three ran, nobody was elected for the 35 seconds of watching, and all said that no action was needed. `kestrel verify` did not end it.

## Cause

A voter does not stand while another's digest contradicts its entry. Other entries are then replaced at once, but
[a membership is left to the scrubber](W8-changed-entry-without-a-digest.md), which needs a majority.

## Fix

None yet, and none was tried. Nothing is lost while they wait. The entry could be replaced like any other, if the node then restarted.

## Test

`hang-changed-membership-stops-elections` in [lab/known-bugs](../../lab/known-bugs/README.md) is expected to fail.

## Cost

None.
