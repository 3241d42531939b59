# One voter answered for two

## How it showed

A review let a dead voter's name lead to a live one, as happens when a pod is given another's old address. With two of three voters dead,
`confirm-clock` succeeded, though it needs a majority. By reading, healing's comparisons of chains and outlines count answers by address in the same way.
Votes, acknowledgements and floors name their addressee, and never counted twice.

With a name that listed both addresses, a restarted voter got no heartbeat until 30 s after it had been killed.

## Cause

A connection to another node than the one meant was used like any other. It ended only once the name had an address that had not failed,
and the right address had failed while its voter was down.

## Fix

A voter refuses a connection if it called one voter's address, and the node that introduces itself is known at a different one. So the name's addresses are tried in turn.
Later attempts at that host first ask who is there, on a lane whose end is no sign of a death.

A read replica keeps no book of addresses, and does not make this check.

## Test

`NamesTest.aVoterThatAnothersNameLeadsToCountsOnce` fails without the fix. The case of the restart passed without it too, after that wait. `WrongPeerTest` covers the connection.

## Cost

None on the path of an append.
