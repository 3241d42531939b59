# A running view retired itself when its database went back

## How it showed

An independent check of the guide to forgetting restored PostgreSQL to before the running version was deployed. The view
applied nothing more, and served a forgotten fan's address, with health UP and no lag.

## Cause

A version with no row counted as dropped, and so retired, although no later one existed. It registered only at its start.

## Fix

A running version that is absent, and that no later one has replaced, registers again and is built anew.

## Test

`ViewFailureBehaviour.oneThatHasGoneBackToBeforeTheVersionGetsItAgain`, on both databases.
