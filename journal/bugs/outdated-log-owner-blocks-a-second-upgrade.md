# After a loss was accepted under the previous release, a voter refused its own log

## How it showed

A tester of the operator's tools upgraded, went back to `a69ddc4f`, accepted a loss there, and upgraded again. The voter
that had kept its disk exited at each start: its log "belongs to" the old history.

## Cause

`a69ddc4f` does not know `log/owner`, and leaves it in the history that the node leaves.

## Fix

Such a log counts as naming no owner, like any from that release, and has to pass the same checks. That needs the same
cluster, node and founders, a present history that began with an accepted loss, and checkpoints that the earlier release
wrote. So it covers several losses in a row, and a given-up history's log is still refused in a folder that this release
ran on last. Once the log has been held against the checkpoints, the outdated file is deleted.

## Test

`OutdatedOwnerTest`. The tester's script passes, with the real `a69ddc4f`.

## Cost

None measured. A given-up history's `log/`, mounted just at such an upgrade, meets only the checks of an ownerless log.
