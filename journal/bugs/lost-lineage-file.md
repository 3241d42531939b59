# A lost `lineage` file stopped a sole voter, and a restore without it let lost positions pass

**Found by** an independent check of cursors.

**How it showed.** A restored sole voter lost its `lineage` file. It called itself ready and warned of nothing, but `kestrel append` and
`kestrel backup` ended in "no node has answered", and a read with an `after` got 503.

By reading: an archive of such a node lists no ancestors. A restore from it would name one ancestor, and take every number up to the fork for
a position. That includes those which the forgotten fork had lost.

**Cause.** The file used to be optional. Cursors need it, and a sole voter has nobody to ask. `Cursors` takes the earliest ancestor for a first history.

**Fix.** `lineage-left`, which held the old lineage during a step, now stays as a copy, and each start mends one file from the other.
`e82adefd` reads it in the same way. And if the earliest ancestor's id says that it had a parent, nothing is shared with it.

**What remains.** A sole voter that loses both files serves only calls that name the history, and no client of ours. It needs a restore.

**Tests.** `LineageCopyTest`, and `LineageTest.nothingIsSharedWithAnAncestorWhoseOwnParentIsUnknown`.
