# `member vouch --all` skipped a voter that was still starting

## How it showed

CI found it. After a power cut, `RejoinTest` ran the command that the status advised. It exited with 0, had vouched for one
of two voters, and the cluster went on waiting.

## Cause

A node answers its peers before it answers clients. The advice counted on the second voter, but the command could not reach
it yet, and took it for dead.

## Fix

A status names the voters that its node hears, in `details.votersHeard`. The command waits up to a minute for one that is
heard but does not answer, and then says that it could not reach it.

## Test

`RejoinTest.thatCommandWaitsForAVoterThatAnswersItsPeersButNoClientYet` holds that voter's clients back. It fails without the fix.

## Cost

That minute, where the operator's machine cannot reach a running voter. No tester has attacked this fix.
