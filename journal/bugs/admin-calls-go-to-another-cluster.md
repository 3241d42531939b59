# Admin calls and member commands went to another cluster

## How it showed

A tester of the clients stopped one voter of three, and gave its address to a node of another cluster. A Java client
that was given its history called `setRule`, which returned normally, and then sold one seat twice. The rule was in the
other cluster. It happened at 11 of 24 starts of the client.

Reading found the same in the commands. They ask the members whom the given node lists, and took the stranger for one.
If it was the only leader, or had the higher term, it got `member add`, `remove` and `transfer-leader`, and it made
`status` exit with 0. If it had the member's id too, it got that member's `member vouch`.

The Python and TypeScript clients have no admin calls, and pin every call but the one for a node's status.

## Cause

Only streams named the history. Calls of one request did not send `kestrel-history`, and `ClusterProbe` did not compare
the histories in the answers.

## Fix

Every `Admin` call of a client, and its `status()`, names the client's history. A node that has another is passed over,
or gives `OTHER_HISTORY`, by the same rule as for appends. A client that has no history yet takes one before its first
call about rules. A change that may have been sent elsewhere stays in doubt after `OTHER_HISTORY`.

For `init` and `member`, the given addresses say which history is meant, and a node of another counts as no answer. If
those addresses disagree, the command refuses, unless the dissenters are a minority and not ready, as after a restore.
`status` still shows every node, says that their histories differ, and takes its verdict from the cluster that is meant.

A client that is given no history, and addresses of two clusters, still takes the first that is ready. All of its calls
then go there. The other commands did the same [until later](commands-go-to-another-cluster.md), and
[so did `status`](status-takes-another-clusters-leader.md).

## Test

`TwoLocalClustersTest.aClientsRulesAndQuestionsGoOnlyToItsOwnCluster` and
`commandsTakeNoStrangerForTheMemberWhoseAddressItHas`. Both fail without the fix.

## Cost

One more round trip if a client's first call is about rules. After a restore `status()` fails too, so it takes a new
client to learn the new history. A client that has a history gets no status from a node on an empty disk, and cannot
vouch for one. A `NodeHandle` can, and the commands use that.
