# A restore of a backup of format 5 made a folder that said format 4

**Found by** an independent check of upgrades.

**How it showed.** A node of `d09e3105` started on a folder that this release had restored, and a consumer delivered nothing. No event was lost.

**Cause.** The folder's format was taken from the batches, which say 4 in format 5 too. The barrier that agreed on 5 is not restored.

**Fix.** The restore passes the backup's or archive's mark of its format on to the folder, before it finishes that. A promotion needs none, since it keeps the barriers.

**Test.** `RestoreDefaultsTest.thePreviousReleaseRestoresOnlyWhatItCanRead`, seen to fail for both kinds of place.

**Cost.** The mark names no position, so a restore to a point before the move needs this release too. A copy that
[the previous release took](previous-release-restores-its-own-backup-of-format-5.md) has no mark.
