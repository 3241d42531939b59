# S16. One token left no room for any page

The other two parts of S16 are [on the commit path](S16-costly-appends-lock-others-out.md).

## How it showed

On a node with a heap of 60 MiB, a `read` token opened all the idle subscriptions and unfinished calls that it was allowed.
Another token's read of one small event then got no answer.

## Cause

A token's requests and its streams are two groups of the memory account, and together they may hold three quarters of it.
On a small node the pages' share of the rest is less than one page. Readers waited for room, which `PagePool` makes only by
cutting other readers off, and there were none.

## Fix

The first reader in line takes room for its page whatever the other groups hold, unless the pool has a page's worth already.
What the pool holds it can take back, by cutting off a reader that has sat on its page for a second. So the line always moves.

The wait still has no deadline of its own, since a call's timeout does not bound a stream.

## Test

`PagePoolTest`, which fails without the fix.

## Cost

The pool may hold up to two pages beyond its share. Pages are read one at a time while the token holds its room.

## Review

By reading, it holds. Only the first in line takes the last resort, its charge is given back like any other, and a
reader that sits on such a page can still be cut off.
