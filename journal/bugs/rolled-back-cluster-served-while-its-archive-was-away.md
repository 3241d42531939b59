# A rolled-back cluster served while its archive was away

**What happened.** Every disk went back to a snapshot, and the archive did not answer. The voters waited ten seconds, or not at all
if its folder was missing or empty, and then sold a seat again in the same history.

**Cause.** The wait had a limit, and an empty place counted as an answer.

**Fix.** [A voter with no seal does not vote until the archive has answered](../waiting-for-the-archive.md), and the log says where
the archive is. A seal says that its log was compared, so an ordinary restart no longer waits ten seconds.

**Tests.** `BehindTheArchiveTest.aVoterThatCannotReachItsArchiveDoesNotSellTheSeatAgain` was expected to fail, and passes.
`SilentArchiveTest` has four kinds of silence, a sealed minority and majority, and a voter on an empty disk.
`ArchiveTest.anOrdinaryRestartDoesNotWaitForABucketThatStalls` takes the place of the script `hang-sealed-voter-waits-to-stand`.
