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
