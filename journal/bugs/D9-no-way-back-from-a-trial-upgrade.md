# A trial upgrade from `4f49d9d` could not be undone

## How it showed

A node of `4f49d9d` ran this build under `--max-entry-format 1`, as the guide suggests. The earlier build then refused
its vote file.

## Cause

The identity, vote and checkpoint files were written in version 2 whatever the entry format.

## Fix

They are marked as version 1 until the folder's entry format has moved. All that version 2 added comes at their ends,
where that build does not look. Going back takes a full stop, after which that build discounts every vote, so by
reasoning it needs neither floors nor unsealed starts. It does not keep seals up, so the guide says to remove them.

## Test

`StoredFileTest`.

## Cost

Until the format has moved, each write of those files first reads the file `format`.

## Review

By reading only. All that was added to these files comes at their ends, and a vote that changes its size is written anew
and not in place. Nothing was found.
