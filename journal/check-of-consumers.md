# An independent check of handlers' keys, lags, alerts and Spring's views

It read and attacked the fixes of FIX6, FIX7, FIX16 and FIX17, and the tests that changed with [the one edition](one-edition.md).
Each test in this table was seen to fail before its fix.

## What broke

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a `TransactionAwareDataSourceProxy` as the primary `DataSource`, every event that used JPA failed. | FIX7 binds the view's connection under the proxy's target, so Hibernate got it and tried to commit it. FIX7's tests kept Hibernate on the bare pool. | JPA takes its connection while the view's is unbound. | `SpringHandlersTest` |
| Behind a proxy that forwards `equals`, nothing joined the view. | Such a proxy does not equal itself, so it was bound under no name. | Identity counts first, as it does for Spring. | The same |
| A router with no fixed targets stopped the start. | Asking it for them throws. | It counts as a database of its own. | The same |
| `retryParked` repeated JPA's writes when a later event failed. | It applies late events of a tag in one transaction, and ignored `endBatchWith`. | It commits there, and goes on in another. | `ViewFailureBehaviour` |
| A scoped token stopped an ordered consumer outside its scope, for as long as it cancelled a confirmation now and then. | A failed confirmation excused every worker of every consumer, so a dead one kept its keys. | The report names what the token reads, and counts only in the consumers that it may work for. | `ScopedWorkersTest` |
| An overgrown strict consumer gave the age of a settled message as its lag. | The leader's mark stands still while the deferrals do not fit its memory. | `SettledMark` finds it from the rows. If the oldest message is open or parked, that takes two look-ups. | `ConsumerMemoryTest` |
| A node that was cut off kept paging for declined follow-ups that had been dismissed. | The alert took the most of any node. | Only nodes with a leader count. | `deploy/alerts-test.yml` |

For the scoped token, a limit on the excuse was the other option. It would trade a stall for an overlap in any longer overload. So a ready node
that keeps failing confirmations still keeps dead workers' keys, since nobody can tell whose calls it refuses.

## What held

- **Real Spring Boot applications,** with JPA, `REQUIRES_NEW`, a parked event, two behind it and `retryParked`. Each of 12 events took effect once.
  On 3.5.16 they ran behind the transaction-aware proxy, a lazy router and an AOP proxy. On 4.2.0 they ran behind the first two, and behind both of
  Spring's proxies. A view also ran with no spring-jdbc. All this was after the fixes above.
- **Batches that end early** beside a parked tag skip and repeat nothing. `ViewFailureBehaviour` now tests that on both databases.
- **Floods on a node with a heap of 60 MiB,** for 20 s each: 8,000 status calls at once, and 300 connections with 1,000 made-up receipts in each confirmation.
  The node lived. Of appends with the same token, 8 of 92 and 1 of 74 were refused. The consumer dealt again 15 s after the flood.
- **Beside `e82adefd`.** A leader of this build kept a parked handler's key through an old follower, and freed it after the silence. An old leader still lets
  the later message go. No node logged an error, and the upgraded one went back.
- **The two proofs** hold. Each rests on two runs that the leader cannot tell apart.

## By reading only

- A delayed list cannot end a handler that was taken back, and at worst holds a key for 15 s. But after a silence, a delayed list that lacks a handler makes
  its worker busy, and the next list then does not take that handler back. The promise already ends at that silence.
- `LagCounter` begins anew with each index. No rebuild was run under it, nor a small replica, nor shedding on full cores.
- A leader with less room than the last keeps the `position` still until it has loaded everything. For a consumer that is not strict, the lag in seconds is too high meanwhile.
- A fleet of over eight replicas can still lose one unseen, if it dies before it was sampled and another joins.
- The refusal at Spring's start also hits a view that uses only its `sql`, beside Hibernate's own manager or a router over its pool. The changelog says so, and the error names the remedy.
- `SupportedAxon` refuses before the engine can store anything. No later Axon was run.

## The changed tests

| Test | Verdict |
|---|---|
| `WorkerFaultsTest`, `RunningHandlersTest`: parking | Stricter. They require the opposite of the bug, and the simulation excuses less. |
| `RunningHandlersTest`: the two expected failures that were replaced | Right. They asked for what cannot be had, and the new ones pin both sides of the promise. |
| The deleted script of the overloaded node | `OverloadedWorkersTest` is as strict, and has all three clients. |
| `SpringHandlersTest`, `ViewDeliveryBehaviour` | Stricter: two expected failures assert, and the checkpoint's position is compared. |
| Planted bugs, `SilentBucketTest`, `ShortTortureTest`, `PromotionTortureTest` | As strict. Every branch that was removed chose the weaker run, and no limit, rate or assertion changed. The load did change, so a recorded seed of an older edition no longer replays. The short run draws any one fault a little less often. |
| `ScheduleTest` | Right. The four deleted cases pinned only what an edition was. The recorded episodes still come from the same 29 faults, and still pin their order. |
