# D7. Disk errors were known by their English text

## How it showed

Under `LANG=de_DE.UTF-8`, a bad sector was not repaired, and a full disk stopped the node.

## Cause

The JDK and RocksDB give only an error's text, which the C library translates. `Disk` looked for the English words.

## Fix

`Errno` also asks the C library for its own wording of each error. That holds for an embedded node too, which setting
the language in the launcher would not.

## Test

`ErrnoTest`, which is skipped on a machine without the German locale's sources.

## Review

By reading only; nothing was found.
