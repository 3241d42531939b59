# One seed in 32 made a benchmark's past look like a fork

**Found by** `BenchCommandTest.historySellsOnALogThatWasWrittenBeforehand` in CI, with seed 1050835343. No call was answered for a minute.

**Cause.** The benchmarks that write a past used the seed as the upper half of the history's id. Since cursors, five bits there say that a
history has a parent. This seed ends in `798f`, which sets them. The node listed no ancestors, and the client rightly held every call until
it should hear of them. Real ids are drawn by `HistoryIds`, so no user could meet this.

**Fix.** The id is a hash of the seed, of UUID version 3, which every release takes for a first history.

**Test.** `AgedHistoryTest.noSeedMakesThePastLookLikeAFork`, with that seed.
