# A statement on a view's connection overtook an update

## How it showed

A handler prepared a `DELETE` on `sql.connection()`, and mixed it with `sql.update`. A refund ran before the sale that
it undid, so the seat showed as sold for good.

## Cause

`update` keeps its batch until the next call on the transaction or its connection. Executing a statement that was
prepared earlier is neither.

## Fix

Once the handler has used the connection, `update` sends at once for the rest of that transaction. Wrapping statements
lost: result sets and `unwrap` would have been further ways around it.

## Test

`ViewDeliveryBehaviour.aStatementOnTheConnectionDoesNotOvertakeAnUpdate`, on H2 and PostgreSQL. It fails without the
fix.

## Cost

A handler that uses both pays a round trip for each `update`. One that uses only `update` keeps its batches, under
Spring too.

## Review

By reading, it holds: every way to a statement of the handler's own passes the connection's guard.
