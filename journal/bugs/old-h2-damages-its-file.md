# On H2 2.2.224, a crash and then a compaction can leave a file that never opens

Open. It is H2's own bug, and shows with no view.

## How it showed

A tester of the views killed a process, and then opened a copy of its file and closed or compacted it. Each later open
failed with 90030, "Double mark". A view can be rebuilt from the log, but other tables in its file cannot.

| Damaged copies, with `WRITE_DELAY=100` | Opened and closed | `SHUTDOWN COMPACT` |
|---|---|---|
| 2.2.224, with a view | 1 of 19 | 10 of 19 |
| 2.2.224, with none | 8 of 56 | 56 of 56 |
| 2.3.232, with none | 0 of 4 | 0 of 4 |
| 2.4.240, with and without | 0 of 46 | 0 of 46 |

With default settings, and the view started again between the crash and the close, 100 seconds of rounds did not show it.

## Cause

Not traced. H2 throws in `RandomAccessStore.readStoreHeader`.

## Fix

None here, and none was tried: the damage comes about in sessions in which no code of ours need run. Having `start` refuse
2.2.224 would not protect the file, and would stop applications that work. The guide says to use a later release.

## Test

[Compacts.java](../paths/h2-after-a-crash/Compacts.java) damaged its file in three runs of three on 2.2.224, and not in one
run on each later release. The suite has no test for it, since it builds only with 2.4.240.
