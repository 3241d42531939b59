# A removed node was elected, and unseated the sole voter

## How it showed

A tester of the voting fixes found it, on real processes. Three voters shrank to n1. The removed nodes still ran, and nothing had
been appended since. n1's process was restarted, with its seal. The removed n3 was elected, n1 gave up its seal, and nobody served
until an operator acted. Nothing was lost. `a69ddc4f` did not show it: it came with [rules 10 and 11](../who-may-vote.md).

## Cause

A node whose log has removed it may stand while another that wants a leader still counts it, since that entry may not have
committed. Here the other was n2, which had been removed earlier and never heard of n3's removal. n1 may not stand during its
second of listening, so it voted for n3. A sole voter gives up its trust in order to follow another, and n3 could commit nothing
without that trust.

## Fix

`PreVote` heeds only the nodes that vote by the candidate's own log. No other's vote could elect it.

## Test

`PreVoteTest.norForANodeThatWasRemovedBeforeIt` failed without the fix. The tester's script now passes.

## Cost

None. A removed node that runs `a69ddc4f` still stands in this way, so stop it, as the guide says.
