# A planted bug was no valid byte code

**How it showed.** `PlantedBugTest` missed `SUMMARY_IS_APPLIED_TWICE` (seed 997907313). No read was wrong, since the nodes rebuilt their indexes for ever.

**Cause.** The test was wrong, and no chance was involved. `SummaryBlock.search` had come to return a boolean, and the planter's copy of it returned nothing. Each flush then
met a `VerifyError`. The planter checked only that a method of that name exists.

**Fix.** The repeated method gives its result. The same seed now breaks `ONE_ORDER` 2,924 times. No limit, rate or seed changed.

**Test.** `BugPlanterTest` has the JDK verify each planted class, in a second. It fails with the old planter. It takes over `PlantedBugTest.aRaceCanStillBePlanted`, for every bug.
