# A late copy of a delete wiped the new consumer (LOSS9)

Found by an independent check of the clients.

## How it showed

A client's `delete` was delayed on one link, and succeeded over another. The consumer was created again. The first copy
then arrived, and took its position and its parked messages. Copies of `put`, `replay` and `discard` took effect too.

## Cause

These calls had no identity, yet all three clients resend them.

## Fix

Each takes a key, which the clients and the command make once for all attempts. `ChangeQueue` writes the answer as a row,
in the batch that has the effect, and gives it to any copy. It does so for a call that changed nothing, and for a refusal,
since a copy of either could take effect later.

A closed key, as for rules, lost: it holds no answer, so a resent `discard` would say that nothing was parked. The
consumer's id as a condition lost too: it does not stop a late `put`, or a late `replay` of the same consumer.

## Test

`LateConsumerCallsTest` records the bytes of each client and of the command, and sends them again. It repeats keyed HTTP
calls across a restart.

## Cost

A row of about 30 bytes for each such call, kept for good. These calls go one at a time, each after the last is indexed.
A leader of `d09e3105` ignores the key, and a node of it refuses the gRPC field. The Java client, and so the command, then
sends the call without one. Python and TypeScript must be upgraded after the nodes.

**With the fix taken out.** All four tests fail when `ChangeQueue` ignores the key.
