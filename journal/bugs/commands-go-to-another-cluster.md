# `rule set` and other commands went to another cluster

## How it showed

A tester of the clients stopped one voter of three, and gave its address to a node of another cluster. `kestrel rule
set`, given all three addresses, ended with 0 but had set the rule in the other cluster, 3 and 5 times of 12. The seat
was then sold twice.

## Cause

`ConnectOptions.open` made a client with no history, which takes that of the first ready node. `rule`, `append`,
`abandon`, `read`, `tail` and `backup` all open their client there.

## Fix

If `--connect` names several addresses, `open` first asks each for its history. It refuses if they disagree, by the rule
of the `member` commands, and otherwise pins the client to that history. An address that is down, unfounded or refuses
the token has no say.

## Test

`TwoLocalClustersTest.aCommandThatIsGivenTheAddressesOfTwoClustersGoesToNeither` fails without the fix.
`aCommandDoesWithoutTheAddressesThatAreDownOrSilent` guards what worked before.

## Cost

One more connection to each address. A silent address delays the command by a second, or by six if no majority tells of
a history. That is on top of `--timeout`.

## Limits

If only the stranger answered, the command still went there, and `tickets` and `bench` did not ask first. See
[what became of that](command-reaches-only-a-stranger.md).
