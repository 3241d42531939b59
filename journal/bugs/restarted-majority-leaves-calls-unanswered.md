# HANG8. After a majority restarted under load, many calls got no final answer

**Found by** the check at the peak, and shown by `limit-restarted-majority-leaves-calls-unanswered`.

**How it showed.** After an outage of 8 s at 28,000 appends a second, 239,448 calls with a timeout of 30 s were refused.

**Cause.** Java's client refused them itself, at 100,000 calls under way. With only that raised, it refused 539,536 as an
overload: it drops a growing queue whose oldest call has waited a third of its time, and the outage had taken that much.

**Fix.** The default bound is a call for each 8 KiB of heap, from 100,000 to a million. After a change of leader, and until
the cluster has kept up again, calls may wait three quarters of their time, unless demand has risen.

**Test.** The script passed once, at 49,000 a second. `ConcurrencyLimitTest.anOutageThatTookAThird…` was not run without the fix.

**Cost.** A client may hold ten times as many calls. One with a small heap, or short timeouts, still refuses some, so the
script stays.

## Settled: fixed for a large heap, and open for a small one

The script ran once more with each, on nine cores that other work shared.

| The client's heap | Appends a second | Seconds with next to no commit | Calls with no final answer |
|---|--:|--:|--:|
| The default of a 125 GiB machine | 62,156 | 5 | 0 |
| 256 MiB | 63,294 | 8 | 1,286,161, all Refused unsent at 100,000 calls under way |

No client can keep that promise in any heap. The second outage alone left half a million calls, and 256 MiB is about 500 bytes for each, its event, key and future included. A caller that does not wait must then be refused,
and these refusals are true and say when to retry. After that outage the small client committed at most 36,000 a second. Whether its collector or the shared cores held it back was not found out.

`limit-restarted-majority-outlasts-a-small-heap` is the second row, and is expected to fail. `anOutageThatTookAThird…` has now been seen to fail, with the longer wait taken out.
