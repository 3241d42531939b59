# With an outdated `history`, TypeScript refused its own positions

**Found by** the check that led to [the same fix in Java and Python](given-history-refuses-its-own-positions.md).

**How it showed.** After a true vouch, an application that started with its stored `history` could not read and then append on a condition.

**Cause.** A position is a primitive number, so it cannot carry its history as Java's and Python's do. No call but `subscribe` could name one.

**Fix.** Every call with a position takes `history`. And the query object remembers: a `head` or `last` passes with the very object for which it was handed out.
The first word on a number holds, so a stored checkpoint that was refused stays refused when the log reaches it.

| Option, weighed by argument | Verdict |
|---|---|
| Any number that was handed out | A poller hands out every number. |
| Compare queries by value | After a false vouch, another buyer's hold of that seat is likely to get the lost hold's position. |
| Boxed numbers | `===` would silently change. |
| **The query's identity, and the option** | Chosen. |

**What remains.** No exact rule exists: a program that passes a stored 10 just after reading the head 10 with that same object makes the calls of a sound one. A program that writes its
query out twice is still refused, and must name the history.

**Elsewhere.** `kestrel read` and `kestrel consumer create` could not name the history of `--after` either, and take `--history`.

**Tests.** The last two of `history.test.ts`, and `BarePositionTest.aLostPositionIsRefusedWithItsHistory`.

**Cost.** Up to 10,000 numbers for each live query object, while `history` is outdated.

**Later.** An independent check (`typescript-polled-query-lets-a-lost-checkpoint-pass`) polled a count with a view's own query, and its lost checkpoint passed. So only conditions go by the query object.

**In the end** that rule was taken out for conditions too, since a wrong answer is worse than a refusal. The option remains, and a call that does not use it is still refused.

The last test of `history.test.ts` shows that refusal, and is marked as an expected failure.

## Compared with Java and Python again

All three refuse a stored number beyond the fork point, and all three refuse a new position that has become a plain number: an event's, or one that went through a file. Java and Python take back a `head`
or `last` only because the value is an object, which an equal number is not. JavaScript has no such value that is also a number:

| A marked position, by argument | What breaks |
|---|---|
| A `Number` object | `===`, `typeof`, and keys of a `Map`, in silence and only after a vouch |
| A `bigint` | Arithmetic with numbers, and `JSON.stringify` |
| A fraction added | Every comparison, and what is stored |
| A getter on the result, or the asynchronous context | They show that the head was read, not that this argument is it. A lost checkpoint that equals it passes. |

So it stays open. The refusal used to tell such a caller to start over, or to give "the subscription" the history. It now names `history: kestrel.history`, and that test failed before.

## The fix

Every answer now has a [cursor](../cursors-in-clients.md), which is a plain number and names its history by itself. The expected failure is a real test, which passes the read's `cursor`.
