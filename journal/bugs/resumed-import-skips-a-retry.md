# A resumed import skipped a retry's record, so a release was appended twice

**Found by** [an independent check](../check-of-follow-ups.md) of declined follow-ups.

**How it showed.** One run of an import ended on a retried follow-up's events. The next brought the line `{"followUpEnded":1,"outcome":"retried"}`, and succeeded.
The new cluster listed the follow-up as declined, and a retry appended its events again. A dismissal could be lost in the same way.

**Cause.** A line with no `after`, as the guide writes it, is taken in the overlap of two runs only if its follow-up is still pending. A declined one is not.
Exports were safe, since their records have a place.

**Fix.** A settlement is also taken if its follow-up is unsettled. Where an earlier release left declines without rows, that cannot be told, and the line is refused.

**Test.** `ExportedFollowUpsTest.aLaterRunSettlesOneThatAnEarlierRunLeftDeclined`.
