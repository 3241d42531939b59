# Salvage took a half-promoted folder for an empty one

**Found by** an independent check of promotion, which killed the command at each of its steps.

**How it showed.** A small replica's promotion was killed as it swapped the logs. `salvage` printed none of the 90 events, and exited with 0.

**Cause.** The segments were in a sub-folder of `log/`, and `log/synced`, which would have shown that some are missing, was there too.

**Fix.** `salvage` names a swap that is half done as a problem, so it exits with 1 and its output does not pass for whole. It does not finish the swap,
since it only reads. `promote` does.

**Test.** `SalvageTest.soDoesOneWhosePromotionWasKilledAsItReplacedTheLog`, seen to fail.

## The same in `verify --data`

It said to start the node, which would repair itself. No node starts on such a folder, and no voter exists to repair it. It now says to run `promote` again, or
to fill the folder again if a restore or import made it. A replica's folder whose promotion has begun is no longer sound, whatever its log holds.
`SalvageTest.verifySaysToFinishThatPromotion` was seen to fail.
