# `abandon` claimed to have settled a change of the rules

## How it showed

A tester of the operator's tools gave `kestrel abandon` the key of a rule change. It said "Nothing has committed with this key,
and nothing will", although the change was made, or could still be made.

## Cause

The store is right. A change's key is kept apart from those of appends, so that no writer can close an admin's. The message
claimed more than the command does.

## Fix

It speaks of appends, and says how a change of the rules is settled. So does the table of exit codes.

## Test

`RulesTest` abandons the key of a change that was made, and reads the message.

## Cost

None.
