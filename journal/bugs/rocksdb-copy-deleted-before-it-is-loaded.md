# A node exited because its copy of RocksDB had been deleted

## How it showed

A tester saw a node exit with 70 while others were starting: its unpacked library had vanished from the temporary folder.

It was shown again on `a69ddc4f`. A node was paused while it unpacked, its folder was dated back by 700 s, and a second
node was started. That deleted the copy, and the first exited with 70 when it woke.

## Cause

Each start deletes the copies that are over ten minutes old by its own clock. After a long pause, or with a clock that
has stepped or is faked, that can be one in use. Other cleaners of the folder can do the same. What deleted the
tester's copy is not known; without a pause or a wrong clock it cannot have been a node.

## Fix

A node whose copy has gone unpacks it again, up to five times in all. That holds whoever deleted it.

## Test

`NativeLibraryTest`, and the same two nodes again.

## Cost

None.
