# A promotion waited for ever on a disk that showed room

**Found by** an independent check of the operator's tools, whose writes failed as under a quota.

**How it showed.** `promote` repeated its line of progress and never ended. Nothing was lost.

**Cause.** The log waits for room, as a node's should. The command only asked beforehand whether there was some, so a write that then found none waited too. `restore` writes in the same way.

**Fix.** The log of such a command fails a write that still finds no room once the reserve is gone. An import already watched the log while it waited.

**Test.** `LogFillerTest`, which was seen to time out. On real processes, a promotion whose writes failed from each of six points ended with 1, and succeeded when it was run again.
