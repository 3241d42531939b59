# Python overlooked a second cluster in its list when both were slow

## How it showed

On a starved machine, `goesOnlyToTheClusterThatItsAddressesName` got Committed in place of Invalid. The new channel
options were suspected, but 200 trials with prompt nodes were right with and without them. With nodes that took 0.8 and
1.2 s, both were wrong.

## Cause

The second that a silent address gets ran from the question, so it included whatever slowed all answers. In Java and
TypeScript it runs from the first answer.

## Fix

So it does in Python. An address that is a further second late is still passed over, in all three. Only the cluster's id
in the list rules that out.

## Test

`test_names.py`, blocking and with asyncio.

## Cost

If one address is silent and the others take over 0.1 s, a list without an id costs a new client one more attempt.
