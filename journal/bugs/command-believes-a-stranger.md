# A command or a new client went to another cluster

## How it showed

With its own cluster down, and another at half or more of its addresses, `append` committed in the other. A client that
was given addresses of two clusters took the first that was ready. `--dir` trusted whatever answered at the address of
a node whose process was running.

## Cause

Nothing said which cluster was meant, so the command line counted addresses, and the clients did not look.

## Fix

An address list may name its cluster, a folder names it by its disks, and two clusters in an unnamed list are an error.
The counting is gone. See [the design](../naming-a-cluster.md).

## Test

`DiscoveryTest`, `TwoLocalClustersTest`, and `HistoryScenarios.goesOnlyToTheClusterThatItsAddressesName` for every
client.

Two tests of the counting went with it. `aCommandThatReachesOnlyAStrangerDoesNotGoThere` is now
`aCommandThatNamesItsClusterAndReachesOnlyAStrangerDoesNotGoThere`. It has more commands, and also the list with nothing
but the stranger, which takes over from the expected failure `aCommandThatIsGivenAStrangerAndOneSilentAddress…`.

The first fix reported a change of the rules as in doubt if the client's first choice among the addresses was dead, though
it had asked only for a status. `DiscoveryTest.aChangeThatWasNeverSentIsNotInDoubt` failed until that was mended.

## Cost

A list without an id, whose only answering node is a stranger, leads to the stranger. The counting caught some of those.
