# With `index/` on a mount of its own, a damaged index stopped the node at every start

## How it showed

The review of [D8](D8-log-on-its-own-mount.md) looked for other renames. With a `tmpfs` on `index/` and its `CURRENT`
damaged, a voter stopped as soon as it had started.

## Cause

An index is set aside, or replaced by a copy, by renaming its folder. A mount point cannot be renamed.

## Fix

If the rename is refused as busy, `MountedIndex` moves the files one by one, into `index/damaged`. A copy is copied in
from `index.incoming`. `CURRENT` leaves first and arrives last, so what a crash leaves counts as damaged.

## Test

`CopiedIndexTest.anIndexOnAMountOfItsOwnIsSetAsideAndReplaced`, where a faulty disk refuses the rename.

## Cost

On such a node, a copied index still arrives on the data folder's disk, and is written a second time.

## Review

By reading, no step leaves a `CURRENT` beside only some of its tables. No crash between the steps was tried.
