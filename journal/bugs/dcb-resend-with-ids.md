# On `/dcb`, a resend with ids was stored twice

## How it showed

A tester of the clients held `/dcb/append` against P92, by which a resend with UUIDs applies once. The same body, sent twice,
was stored twice. Under a condition, the second was told that the condition had failed.

## Cause

That route made a new key for each request that brought no `Idempotency-Key`.

## Fix

It makes its key as UmaDB's protocol does (`ResendKey`), from the body's bytes. A nil id never counts here, since two rivals
could then both be told of success.

## Test

`DcbRoutesTest.aResendIsRecognisedByItsIdsAndARivalIsNot` fails without the fix.

## Cost

A digest of each such body. Whoever wants the same events twice must give them new ids. A declined request stays declined. A node
of `a69ddc4f` knows no such resend.
