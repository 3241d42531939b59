# `verify --data` called a folder damaged whose node was killed while it created or merged its index

## How it showed

A tester of the archive killed a new node as soon as `index/` had a file. The command then said that the manifest was
missing, and ended with 1. A tester of the last fixes killed a node during a merge, and got "Bad table magic number".
`a69ddc4f` does the same. Nothing is damaged, and the node starts.

## Cause

`IndexScrubber.damagedFilesIn` wanted a manifest in any `index/` that exists. It also checked every table in the
folder, although one that is half written is in no manifest, and the next start deletes it.

## Fix

A folder with no `CURRENT`, no saved options and no table has not been begun. A table that fails its check is left out
only if the manifest is sound, and RocksDB, opened for reading, does not list it. If RocksDB cannot open the index, that
is reported with every table that failed. An index that came from a peer or an archive must still be whole in every
table.

## Test

`ClosedIndexCheckTest`: `theUnfinishedTableOfAMergeIsNoDamage`, `anIndexThatWasJustBeingCreatedIsNotDamaged` and
`besideItAMissingTableIsFound` fail without the fix. The others damage a live table or the manifest, and each demands
that the folder stays as it was. Both testers' scripts now pass.

## Cost

An index that has lost `CURRENT`, its options and every table now passes, as one whose folder is gone always did. The
node builds it again.
