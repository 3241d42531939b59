# A segment's roll hid the planted acknowledgement before a sync

**How it showed.** `PlantedBugTest` missed `ACKNOWLEDGES_BEFORE_SYNC` with seed 734013969, on busy cores.

**Cause.** The test was wrong. The planted store syncs when a segment is full. If one voter did that between the last acknowledgement and the kill, nothing was lost.
With the kill held until a voter had begun a new segment, the same seed missed again.

**Fix.** The planted store begins no segment while its disk is slow, which it is from before the awaited append is sent. The seed then broke `DURABLE` 834 times. With the kill
held as above, no segment began in eight seconds. No limit, rate or seed changed.
