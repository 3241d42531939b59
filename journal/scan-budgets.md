# Charging a token for its scans

**Problem.** A whole scan counted as one request. Thirty-two scans of one tenant took all but one core of each node, and the buyers' p99 rose four to ten times.

| Option | |
|---|---|
| Count pages against the token's `--rate` | Protects nobody by default, and a worker with a low rate could never catch up. |
| A fixed share of the cores while there are appends | Slows floods that hurt nobody, and is still too much where nodes share a machine. |
| **A share that follows the buyers' wait** | Chosen. The node already knows the usual wait of its appends, for pacing copies (`AppendWaits`). |

`ScanShare` halves the share in each tenth of a second in which appends wait half as long again as usual, and raises it by a tenth otherwise. `ScanBudgets` makes one token's scans take turns at it. A page costs the time of its
search and 16 ns a byte, which is a guess. Two scans of a token never wait. A round of turns takes three seconds at most, whatever the share, and a scan that waits sends empty pages.

One run each, on a busy machine, so only a direction: three voters on two cores, 600 buyers a second, and a tenant on a third core. Times are p50/p99 in ms.

| Flood | | Calm | During | The tenant got, a second |
|---|---|---|---|---|
| 32 scans | Before | 6/146 | 21/219 | 385,000 events |
| | With the budget | 5/47 | 10/81 | 201,000 |
| 400 loads of a map of 60,000 seats | Before | 4/14 | 6/43 | 1.4 million rows |
| | With the budget | 4/39 | 8/185 | 1.5 million |

**Balances gained nothing, and are left as they were** ([the patch](paths/balances-in-the-scan-budget.patch)). With 400 readers, a page for each in three seconds is more than they asked for, so the budget never held.
It may even cost: a page that waits is let go, and must be listed again if it has left the shared pages meanwhile. That was not profiled. Holding such a crowd back needs clients that count an empty page as progress.

Not charged: subscriptions, which might never catch up; counts, which `LongWalks` confines; and reads of one page. A crowd of scans that never ends keeps the usual wait from being measured anew.
