# A change of members spent its whole timeout on a frozen voter

## How it showed

A tester of the operator's tools froze one voter of three. `member remove --timeout 40` then took 41 seconds, and
`member replace --timeout 25` took 82. With no `--timeout`, the removal took 6. An operator who allowed an hour for the
copy would have waited two before it began.

## Cause

Before each attempt, the command asks every node for its status, and it gave each the whole timeout to answer.

## Fix

Before a change, a node has at most the usual five seconds. `status`, `member list`, `verify` and `member vouch` still wait
for as long as they are told to, since hearing from every node is their work.

## Test

`SilentNodeTest.aLongTimeoutIsNotSpentOnTheVoterThatIsToBeRemoved` fails without the fix. The tester's script passes.

## Cost

A longer timeout no longer lets a change of members reach a cluster whose every node needs over five seconds for its status.
