# One slow disk kept a cluster down after a power cut

**Found** by `torture --edition v7 --replicas 2 --minutes 2 --seed 288602644`, which broke `MAJORITY_CARRIES_ON`. All voters lost power, and one came back
on an old disk that took 183 ms for a sync. The others listened after 5 s, and waited for it, as voters without a seal must. It listened after 27 s.

A voter with no seal [syncs every file](L20-moved-folder-is-trusted-unsynced.md) before it opens any, and did so one after another. The 22 s between are the
time of 120 such syncs. So the outage grew with the log, times the slowest voter's sync.

**Fix:** `FolderSync` first lists what to sync, and then has up to 64 syncs under way: the files, and then their folders, each once. It syncs the same files
as before, and writes its note only once all have succeeded.

**Tests:** `MovedFolderTest.filesAreSyncedSideBySide`, which failed without it, and `oneFailedSyncAmongManyFailsTheStartAndIsNotNoted`.

**Left:** in that run the voters then waited 11 s for the faulty bucket to answer, as they are meant to. The fault run counts that wait against its 30 s, and
its bucket can be out of order for longer, though seldom.
