# W9. `verify --data` called a gutted or cut-off folder sound

## How it showed

It exited with 0 for copies of a folder that lacked the tables of the index, or `identity` and both votes, or the last
segments together with `log/synced`, or all of `log/`. A copy that breaks off in the order of the names is such a
folder.

## Cause

`FolderCheck` checked each file that was there by itself. It never asked what one file says about the others.

## Fix

`MissingParts` reports a missing identity, both votes missing beside a log, a checkpoint beyond the end of the log, and
a restore whose mark does not name the log's end. An index that reaches beyond the log is reported too, which also
covers a read replica. Missing tables show since the index is opened and read (see W3). `lineage`, `format` and
`restored` have joined the files whose checksums are checked.

## Test

`GuttedFolderTest`.

## Review

By reading only. No healthy folder was found that fails, and a copy that breaks off in the order of the names lacks its
votes, or a read replica's `replica` and so an identity.
