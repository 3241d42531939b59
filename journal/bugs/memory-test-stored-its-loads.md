# The memory test stored its loads

**Found by** CI, on `d5d18390`, after two full runs had passed: `ChargedMemoryTest`'s group of members without keys left 3 MB behind in its fifth attempt.

**A wrong guess:** a leak, or a node that was still at work. The charge was back at zero, and logging every attempt showed the heap grow by 2 to 42 MB in most of them, from 72 to 162 MB in all.

**Cause.** The test was wrong. Its stall gives each waiting append a key that is taken, so that nothing is stored. It did that for a `Group`, and since `8a3fd73c` the gateway passes a `FlatGroup`.
So every load was stored once the stall ended. Those with keys were stored once. Those without were stored at each attempt, 30,000 events a time, and the case passed only in an attempt in which the
index and the window happened not to grow. That also explains the second attempts that [an earlier review](charges-below-the-live-heap.md#review) saw, and it made the test weaker: a repeat holds less than a new append.

**Fix.** The stall takes flat groups again. An attempt counts only if the log has grown by no more than the stall's own event. No allowance changed.

| One whole run | Cases that took a second attempt | Most attempts |
|---|--:|--:|
| Before | 10 | 5 |
| After | 2 | 2 |

**Test.** With the new condition and the old stall, both cases without keys fail in all five attempts.

**Review.** An independent reading found the test at least as strict. A keyed load that is stored once would still pass in its second attempt, and five noisy attempts in a row would still fail.

**Options not taken.** Refusing the loads through a predecessor that never comes leaves the request untouched, but they would never be judged. The stall's copy of a request shares its queries with the
original, and where the gateway keeps that too, the test errs on the strict side.

On two busy cores the stall's own event was four times counted in the next case, which then took a second attempt. The stall now ends only once that event is stored.
