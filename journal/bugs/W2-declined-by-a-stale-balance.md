# W2. Declined by a balance that was no longer true

## How it showed

The release of a seat was in flight while a hand-over timed out, so the leader went on in the same term. The release
committed, and a buyer read it on a follower. She then asked the leader for the seat, and was told that it was sold out.
In the same way an append could be Declined by a rule that had been removed, and a key that had committed could get a
Conflict.

## Cause

After the failed hand-over a new epoch began at the applied head, without the batch in flight. An answer with no batch
of its own waited for a confirmation of leadership, and then only compared terms. But one term can hold several epochs.

## Fix

The verdict's epoch must outlast the confirmation. The straggler has been applied by then, and has ended the epoch, so
the caller is told to send again. [W1](W1-deposed-leader-confirms-a-lost-append.md) has the rule and all that it covers.

## Test

`EndedEpochTest` holds the confirmation until the straggler has been applied, for a balance, a removed rule, a committed
key and the limit on the number of rules.

## Review

It held. [W1](W1-deposed-leader-confirms-a-lost-append.md#review) says what was tried.
