# S5. A metrics token locked everyone out, and revoking it did not help

## How it showed

A client opened its three quarters of the connections, and then more. On those it asked for a file a few times, showed
its token, and read nothing. Admins, writers and `/healthz` could then no longer connect.

## Cause

A connection left `PreAuthLimiter` as soon as it showed a token, before that token was asked for room. If there was none
it was to close once its refusal had been read, which never happened. It then counted towards the limit of the node, but
towards no token, and had no deadline. gRPC did the same. Nothing closed the connections of a revoked token either.

## Fix

A connection is admitted only once a token has room for it. Until then it keeps the 15 seconds of a stranger, and may be
put out. When a token is revoked, each of its connections passes to another token that it has shown, or is closed after
two seconds, or once the requests that were accepted have been answered.

## Test

`ConnectionOwnerTest`.

## Review

By reading it holds. A revoked token keeps a connection while a look-up waits, for up to an hour, but that connection still
counts towards the token, so it keeps nobody else out.
