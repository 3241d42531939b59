# A temporary folder mounted noexec was blamed on the disk

## How it showed

The node ended with exit code 70, which sends an operator to the data's disk.

## Cause

zstd, RocksDB, BoringSSL and epoll are unpacked into the temporary folder. RocksDB was loaded on one of the node's
threads, where any failure is fatal.

## Fix

`NativeFolder` chooses one folder for all of them: the temporary folder if it can be written, has room and allows
execution, and otherwise the user's cache. A node loads zstd and RocksDB before it touches its data. With no such folder
it exits with 1, and names what is wrong with each.

The data folder was no candidate, since several commands require it to be empty or untouched.

## Test

`SurroundingsTest`, with real mounts that are `noexec`, read-only and too small.

## Cost

RocksDB's library is no longer loaded beside the rest of the start. That was not measured.
