# A node whose id had been added elsewhere was told to be added

## How it showed

By reading, and then in a test. The status of such a node advised `member add`, which the leader
[refuses](moved-voters-former-process-answers-for-it.md). That refusal did give the right advice.

## Cause

The message was older than the refusal.

## Fix

It says that an id which was once added at another address needs a new one.

## Test

`MembershipTest.anIdThatWasAddedAtOneAddressIsNotAddedAtAnother`, which fails without the fix.

## Cost

None.
