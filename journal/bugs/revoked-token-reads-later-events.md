# A revoked token read events that were written after its revocation

## How it showed

A tester of the clients left reads waiting for positions that did not exist yet, and revoked their token. They returned
events that were written half a minute later. A read may wait for an hour.

## Cause

A token was checked when a call began, and before each page of a stream. A read with one answer has no pages.

## Fix

A read, count, look-up or list of rules that had to wait for its `atLeast` checks the token again before it answers
(`Permit.stillHoldsFor`). An append's answer stands, as before. A fresh read waits only for a head that the leader had when it was asked.

## Test

`TokensTest.aReadThatWaitedIsNotAnsweredWithWhatWasWrittenAfterItsTokenWasRevoked` fails without the fix.

## Cost

One more check of the token for each such read.
