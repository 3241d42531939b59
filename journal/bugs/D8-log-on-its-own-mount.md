# D8. With `log/` on a mount of its own, each copy stopped the node

## How it showed

An empty voter whose `log/` was a mount point copied segments, and exited when it put them in place.

## Cause

Segments arrived in `log.incoming`, beside the log and so on another mount. A rename cannot cross mounts.

## Fix

They always arrive in `log/incoming`. What an earlier release left in `log.incoming` is deleted.

## Test

`LinkedLogTest`, and `CopiedSegmentsTest` for a copy into a log that is a link.

## Review

The first fix used `log/incoming` only if the log was a mount point, which it asked by renaming a file that does not
exist. That left two cases.

- If `log/` was a link, segments arrived beside the folder that it led to. Two nodes with their logs on one disk then
  shared one `log.incoming`, which each deletes five times a second while it is ready. So neither could copy beside the
  other, and by reading, a deletion between the check and the renaming would stop the node. `LinkedLogTest` shows the
  deletion.
- By reading, a rename also fails between two subvolumes, or two folders with quotas of their own. Linux says so only
  for a file that exists, so the question got the wrong answer.

One place for every case removes both, and the question. The index had [the same trouble](index-on-its-own-mount.md).
