# A command that reached only a node of another cluster went there

## How it showed

It was left over from [a find by a tester of the clients](commands-go-to-another-cluster.md). With all three voters down, and a node of
another cluster at one of their addresses, `kestrel rule set` ended with 0, and the rule was in the other cluster.
`tickets`, `bench` and `torture` went there even if it only answered first.

## Cause

A silent address had no say, so one answer of three settled which cluster was meant. Those three commands did not ask.

## Fix

If most of the given addresses are silent, the cluster that answers must have a voter at one of those, or one whose address
it does not know. Otherwise the command sends nothing, ends with 4, and says which addresses to give. The three commands
ask first, as the others do.

## Test

`TwoLocalClustersTest.aCommandThatReachesOnlyAStrangerDoesNotGoThere` fails without the fix, and so does
`aCommandThatIsGivenTheAddressesOfTwoClustersGoesToNeither` with its three new commands. The script that first showed it
passes, and has left.

`aCommandDoesWithoutTheAddressesThatAreDownOrSilent` gave a sole voter's address beside two dead ones, and required success.
No command can tell that from the bug. It now has both lists that must still work.

## Cost

A list that is mostly out of date is refused. So is one that is mostly silent and spells the addresses otherwise than the
nodes advertise them.

## What is left

A stranger at half or more of the addresses, as at the only one, answers just as the right cluster would. Refusing at
half would end the failover between two addresses. A stranger with a voter whose address it does not know passes too, as the
right cluster must after a power cut. If no node answers at first, the client takes the first that does. Only a history or a
token that the caller brings can settle those. `aCommandThatIsGivenAStrangerAndOneSilentAddressDoesNotGoThere` is expected to fail.

## Review

A second tester got past it in two ways, on real processes. `status` and `verify` still believed the stranger, and ended with 0. And an own voter on
an empty disk counted as an answer, so `member remove` removed a voter of the other cluster. Both commands now ask too, and a node with no
history counts only for a cluster that its `--voters` names. The test has both, and failed on each before.

That tester also showed a further cost: a list of read replicas alone is refused while most of them are down, since no status names a dead replica.
