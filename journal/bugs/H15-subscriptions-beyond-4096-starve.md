# Subscriptions beyond 4,096 starved

## How it showed

With 4,200 subscriptions on one node, about a hundred were neither served nor failed, and the client's `status` got no
answer.

## Cause

A node allows 4,096 calls on a connection. Each client had one connection to a node, on which a further call waited for
another to end.

## Fix

The Java client dials another connection when one is full. The Python and TypeScript clients, whose libraries hide the
node's limit, put at most 1,000 streams on a channel.

## Test

`SubscriptionTest.moreThanOneConnectionCanCarryAreAllServedAndSoAreOtherCalls`, and a test in each of `test_package.py`
and `read.test.ts`. Each fails without the fix.

## Review

By reading, it holds: places are given back, and the Python and TypeScript channels do not share a connection.
