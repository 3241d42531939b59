# W13. A repeated `rule set` let its first copy undo a later change

## How it showed

A request was delayed in the network, and the command exited with 5. The operator ran it again, as advised, and later
stopped the sale with `--at-most 0`. Then the first request arrived, and seats were sold again.

## Cause

A change has a key for just this, but each run of the command, and each call of `Admin.setRule`, made a new one.

## Fix

`rule set` and `rule remove` take `--key`, and print it when the outcome is unknown, as `append` does. A repeat whose
change has since been replaced says so, and exits with 3, so that nobody takes the old rule to be in force.
`Admin.change` takes a `RuleChange` with its key, and the exception of every unsettled change names that key. HTTP
already returned it.

A key derived from the rule itself would need no option, but then a rule could never be set to an earlier value.

## Test

`DelayedRuleChangeTest`

## Review

It held on a real cluster. A `set` or `remove` that changed nothing still closes its key, so its repeat after a later change
exits with 3 and undoes nothing. Repeated and unsorted types raise no false alarm.
