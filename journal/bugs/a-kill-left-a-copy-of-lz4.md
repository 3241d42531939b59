# A kill left a copy of LZ4's library

**How it showed.** The index's `KillTest` found a `liblz4-java-*.so` in the temporary folder for each killed process. No release had this.

**Cause.** The checks of tables had begun to use native LZ4. Its loader deletes its copy only at a polite exit, or at a start an hour later.

**Fix.** They use the Java code again. That costs about a sixth of a merge's check, which rests in a rush. We did not choose to find the copy through `/proc`, which only Linux has.
The compression of frames between peers loads the same library on its first use, as it did before.

**Test.** `KillTest.aKilledIndexReopensAtABatchWithTheRightAnswersAndLeavesNoLitter`, which failed without the fix.
