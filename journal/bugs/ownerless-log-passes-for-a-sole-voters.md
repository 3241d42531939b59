# A foreign log with no owner passes for a sole voter's

## How it showed

`OwnerlessLogTest` had it as an expected failure. A sole voter of `a69ddc4f` was given another cluster's `log/` with the same terms, and its index had no files. It led, served
that log as its own, and wrote its name into it.

## Cause

Such a log names no owner, and that release's checkpoint holds only an index and a term. So does a seal. Nothing on the machine can tell the two logs apart, and the node guessed.

## Fix

It no longer guesses. A log with no owner never stands, with a seal or without, until a leader has confirmed it or an operator has run `kestrel member adopt`
([why that command](../three-to-five-voters.md#options)). The checks against the checkpoint, the index and the other voters' chains still run first, and outweigh the operator.

## Tests

`OwnerlessLogTest.andServesNothingFromOneIfItsIndexHasNoFiles`, and `LogOwnerTest`, which also shows that the word counts only once.
