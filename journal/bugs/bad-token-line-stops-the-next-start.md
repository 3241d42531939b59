# A bad line in the tokens file stopped the next start

## How it showed

A tester of operations found that a running node only warned of a bad line, and then would not start again. The file is
the same on every node, so a power cut much later could keep the whole cluster down.

## Cause

The start refused any bad line. There was a sibling in `kestrel token`, which could not read a file with one byte that
is not UTF-8, and so could not revoke a token that the nodes went on accepting.

## Fix

The start does what a running node does: it warns, and the line grants nothing. A file that cannot be read, or that has
bad lines and no token, is most likely the wrong one, and still stops the start. No file opens a node to callers without
a token. `kestrel token` reads the bytes as a node does, and leaves other lines as they are.

## Test

`TokenWatchTest` and `BadTokenLineTest`.

## Cost

None.
