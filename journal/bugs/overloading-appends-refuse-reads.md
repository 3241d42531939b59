# A Java client whose appends overloaded the cluster refused most of its reads

**Found by** `torture --edition v7 --seed 288602644 --replicas 2 --minutes 2` on eight shared cores, [twice](../failed-runs-again.md).

**How it showed.** `READS_ARE_ANSWERED` broke: while the cluster was whole, 338 reads through the full client failed and 68 were answered. Of the 338, 335 were refused
unsent, in a median of 0.06 ms. The nodes answered most of the reads that reached them by other routes.

**Cause.** Appends, decisions and reads shared one `ConcurrencyLimit`. Once appends had filled its queue, every new call was refused at the door, whatever its kind. The reverse held too:
an excess of reads refused appends.

**Fix.** Reads and look-ups have a limit and a queue of their own (`CallLimits`). A decision and its reads stay with the appends, so it is still refused before it has cost anything.

| Option, weighed by argument | Verdict |
|---|---|
| No limit on reads | An excess of reads would queue in the nodes, where it costs everybody. |
| One limit, and reads go first | An excess of reads would starve the appends. |
| **Two limits** | Chosen. Each kind is refused only for its own excess. |

**Tests.** `OverloadTest.readsAreAnsweredWhileAppendsAreRefused` and `anOverloadOfReadsIsRefusedToo…`. Both failed without the fix.

**Cost.** An overloaded cluster gets up to 32 more calls at a time from each client. A program that reads and then appends by hand now spends a read on an append that is then refused.
A read no longer starts behind an unanswered append on its tag, which never meant that it saw that append. Not timed. `mostCalls` still bounds both kinds together.

**A flaky neighbour.** `aLastingOverloadIsRefused…`, which makes no read, once waited its 100 s in vain. Its fake node kept every answer until it had worked through the whole message, which could take seconds.
The client takes such silence for an outage and lets more calls go, so nothing queues. A real node answers each call when it is ready, and the fake now does. The three tests had taken from 12 s to that
failure. They took 10 to 12 s in each of four runs afterwards, one of them on two busy cores. No assertion or limit changed.
