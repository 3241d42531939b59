# An audit of tags kept replaced files on a full disk

A review found it by reading. An audit holds the runs of tag summaries that it began with, so a merge frees no space until it ends. At 30 billion events that is
over 100 GB for many hours. The audit of the postings already started afresh when the disk filled up, but only if it had had room at its start.

## Fix

Either part starts afresh each time the disk fills up (`IndexAudit.hasDiskFilledUp`).

## Test

`IndexAuditTest`, which counts the deleted runs that the process has open.
