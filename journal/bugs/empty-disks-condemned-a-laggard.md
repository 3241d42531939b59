# Two empty disks condemned an intact laggard

`ShortTortureTest` broke `HEALS_BY_ITSELF` with seed 822195516: a majority was started on empty disks, got its own back, and never elected a leader.

n2 had won term 7 with n3 just before, and the archive had that election's entry. n1 had not. So every running voter lacked the archive's end, and all three took
the verdict. That is kept on disk and discards the seal. The verdicts of n2 and n3 left with their empty disks, but n1's stayed, and a voter with one counts
as having lost data. n2 and n3 were now unconfirmed, worth 2 less M = 1. Only a leader could have ended n1's verdict, and only a vouch the wait.

No election is needed for this. Under load one voter nearly always lags, so any two volumes that fail to mount could do it. Yet docs/who-may-vote.md promises that any number
of empty disks costs only time.

## The fix

"Every voter lacks it" shows that a disk is old only if each majority has a disk that is not empty. So while a majority is empty, a log that ends before the archive's
takes no verdict. The empty voters take none either, since they would show it to the laggard.

Nothing is weakened. An empty majority elects nobody by rule 3, a log that lacks the archive's end never stands, and a plain vouch is refused. The cluster is where it would be had
the empty voters never started. A log with another entry in that place still takes the verdict, and the survey runs again for whatever disks come next.

| Also considered | Why not |
|---|---|
| No verdict if only entries without events are missing | A laggard that lacks a sale is wedged just the same. |
| End a verdict once the other voters hold the archive's end | The archive lags, so they may be old too, and three old disks would then count. |

`EmptyMajorityTest` waited for ever before the fix, with and without the laggard's seal.

A right disk that lags beside *old* disks, or beside an emptied one that has begun to refill, still takes the verdict: its log looks like an old one. Its status then asks for a vouch.
