# K2. Entries that had been replaced counted again, and no loss was reported

## How it showed

A reviewer of [the fix for an unreadable last write](K2-last-write-on-a-bad-sector.md) found it. A file whose end cannot
be read stays as it is, and the log goes on in a new one, perhaps with other entries. If the old file then recovered and
all later ones were destroyed, its old entries were the log again. The node voted as if it had forgotten nothing.

## Cause

`TailRecovery` asked only whether the log reaches the mark's index, and not whether the entry there is the marked one.

## Fix

It compares that entry with the mark's fingerprint. If they differ, the node counts as having lost data, and
`kestrel verify --data` fails. The old entries stay until a leader replaces them, like any that never committed.

If the old file has only partly recovered, the marked entry cannot be read. The mark then put its own entry after old
ones that never led up to it. Now the last readable one is held against `log/digests`, and the log ends there.

Another log's mark differs too, and that is no loss. It is told by the entry's digest, which sides with the log.

What is left is the mark's own limit. After a power cut it may lag by 250 ms, and the destruction of what was written in
that time is not seen. The partly recovered file needs the digests.

## Test

`LaggingMarkTest`: `itsLossIsReportedThoughTheFileBeforeItReachesTheMark`, `alsoIfTheDigestsAreGone` and
`alsoIfOnlyAPartOfThatFileHasRecovered` failed before. `anotherLogsMarkIsNoLoss` guards the other side.

## Cost

A start reads one more header. A node that has another log's mark, and no digest of that entry, counts as having lost
data. No format has changed.
