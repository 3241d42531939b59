# The previous release restores its own backup of a cluster of format 5

**Found by** an independent check of upgrades. It is open.

**How it showed.** A backup job of `d09e3105` went on after the upgrade. That release restored the copy and served, but took the delay of a nacked message for
positions, so the consumer delivered nothing. No event was lost.

**Cause.** Only this release's `backup` marks the format, and batches of format 5 have the layout of format 4.

**Not fixed.** Both commands are the old release's, so only the node can act. These were weighed by argument, and neither was built:

- The node refuses batches to a caller that names no format. A job that was not upgraded would then take no more backups, from a moment that nobody chose.
  Its copies are whole, and this release restores them. That is worse than a way back which the guide already rules out.
- The move to format 5 writes a record at which an old node stops. By its source, the old `backup` would pass over it, but so would the old `restore`:
  neither decodes control records. That command would still succeed, and the node would then take the record for a malformed batch. The old export does decode them, and would
  break off. What both old commands check is a batch's format number, and a higher one stops the `backup` too, as in the first option.

**Test.** `RestoreDefaultsTest.alsoIfItTookTheBackupItself` is the expected failure. It also requires that this release restores the copy.
