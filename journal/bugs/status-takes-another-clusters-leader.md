# `status` took another cluster's leader for its own

## How it showed

A tester of the clients killed two voters of three, and gave one's address to a node of another cluster. Given all three
addresses, `kestrel status` ended with 0, and its JSON began with the stranger's leader, head and history.

## Cause

When the addresses left it open which cluster was meant, `status` judged by all nodes together.

## Fix

It then still shows every node, but ends with 4, and `leader`, `head` and `history` are null.

## Test

`TwoLocalClustersTest.statusNamesNoLeaderIfItIsGivenTheAddressesOfTwoClusters` fails without the fix.

## Cost

A healthy cluster gives 4 too while a ready stranger has one of the given addresses. A note says why.
