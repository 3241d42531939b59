# FIX7. A Spring view dropped JPA's writes, stood still, or committed half of a failed method

**Found by** independent checks of [the earlier fix](events-share-a-spring-transaction.md), which caused the first two, and of
the starter with a wrapped `DataSource`.

## A bare JPA write to another `DataSource` was dropped

Inside any transaction, Spring opens a session for a unit that is not in it, and never commits that. An event now fails if such
a session is bound at any step of its completion, so a listener's write is caught too. A bare read is refused as well: JPA has no
standard way to ask whether a session is dirty.

## `REQUIRES_NEW` waited for an earlier event's row

JPA took its locks at each event and committed at the batch's end. Committing after each event had been tried, and a later event's
failure then repeated the earlier writes. Now the view's batch ends with the first event that uses JPA
(`ViewTransaction.endBatchWith`), so the two commit back to back. Such a view pays a commit for each event. That was not timed.

A batch that ends early must have parked nothing beyond its end. So a batch now also ends before an event that waits behind a parked
one, if others came first. Removing those rows after the handler was the other option, but the handler may have ended the transaction.

## One database under two names

Spring finds a transaction by its `DataSource`. Its managers look through a `TransactionAwareDataSourceProxy`, and the starter did
not. So a manager began a transaction of its own, while the method's writes went to the view's connection and outlived its rollback.

| How a manager's `DataSource` relates to the views' | Now |
|---|---|
| The same pool, behind Spring's transaction-aware or lazy proxy on either side | The view's connection is bound under each name. |
| The same pool, behind any other wrapper or a router | The start is refused. Such a wrapper may change the user or the tenant, so joining would skip that. |
| The same pool, but the manager cannot share a connection, as Hibernate's own | The start is refused. It used to fail every event. |
| It cannot be known: JTA, or a manager that is no bean | If its method uses the view's connection and rolls back, the event fails (`ViewConnection`). |

The connection is not bound under the transaction-aware proxy itself. `REQUIRES_NEW` suspends only the target's name, and its
writes would have gone into the view. Two pools to one database, and two foreign wrappers side by side, count as two databases.

This fix broke three kinds of wrapped `DataSource`, which [an independent check](../check-of-consumers.md) found and mended.

## Tests

In `SpringHandlersTest`, the two expected failures now assert. On `e82adefd`, `aLaterEventsFailureRepeatsNoWrite…` and cases 1, 2 and 4
of `aFailedMethodLeavesNothingUnderAnyNameOfTheDatabase` were seen to fail. JTA itself was not run: a manager that is no bean stands
in for it.

The reproduction of [W10](W10-spring-retry-blames-good-events.md) compiles two of the starter's files by name, and those now need two
more. `lab/known-bugs` has a copy that names them.
