# D8. With `log/` on a mount of its own, each copy stopped the node

## How it showed

An empty voter whose `log/` was a mount point copied segments, and exited when it put them in place.

## Cause

Segments arrived in `log.incoming`, beside the log and so on another mount. A rename cannot cross mounts.

## Fix

If the log is a mount point, they arrive in `log/incoming`. The node asks by renaming a file that does not exist, which
also tells two mounts of one disk apart.

## Test

`StagingTest`.
