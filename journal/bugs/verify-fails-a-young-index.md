# `verify --data` calls a folder damaged whose node was killed while it created its index

## How it showed

A tester of the archive killed a new node as soon as `index/` had a file. The command then said that the manifest was missing, and ended with 1.
`a69ddc4f` does the same. Nothing is damaged, and the node starts.

## Cause

`IndexScrubber.damagedFilesIn` wants a manifest in any `index/` that exists.

## Fix

None yet, for lack of time. A folder with no `CURRENT` and no table is only not begun, but the check must still fail an index that has lost those.

## Test

`ops-verify-fails-a-young-index` in [lab/known-bugs](../../lab/known-bugs/README.md) is expected to fail.
