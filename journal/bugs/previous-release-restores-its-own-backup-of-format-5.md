# The previous release restores its own backup of a cluster of format 5

**Found by** an independent check of upgrades. It is open.

**How it showed.** A backup job of `d09e3105` went on after the upgrade. That release restored the copy and served, but took the delay of a nacked message for
positions, so the consumer delivered nothing. No event was lost.

**Cause.** Only this release's `backup` marks the format, and batches of format 5 have the layout of format 4.

**Not fixed.** Both commands are the old release's, so only the node can act. These were weighed by argument, and neither was built:

- The node refuses batches to a caller that names no format. A job that was not upgraded would then take no more backups, from a moment that nobody chose.
  Its copies are whole, and this release restores them. That is worse than a way back which the guide already rules out.
- The move to format 5 writes a record at which an old node stops. The old `backup` and export would have to pass over it, which nobody has checked.

**Test.** `RestoreDefaultsTest.alsoIfItTookTheBackupItself` is the expected failure. It also requires that this release restores the copy.
