# A scan in a crowd could wait half a minute for a page

**How it showed.** An independent check ran 64 threads against one budget, with a round of three seconds. One wait in eleven took over ten seconds, and the longest 27.

**Cause.** The line was a fair semaphore. A waiter gave up every half second to see to its call, and so went to the back. Its test had one thread. Also, a waiting scan was silent for up to 1.5 s,
which is longer than some clients' timeout for a page.

**Fix.** The line is a queue in which a waiter stays. The longest wait is then 3.07 s, with as many pages served. A waiting scan sends an empty page about every quarter of a second.

On a real node, 100 Java scans with a timeout of 900 ms ran for 25 s beside buyers. 1,273 failed before, and none after.

**Test.** `ScanBudgetsTest.oneThatSeesToItsCallKeepsItsPlaceInTheLine`.
