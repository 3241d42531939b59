# An independent check of restores, promotions and imports

It read and attacked [the archive's mark](bugs/old-voters-ignore-the-archives-mark.md), [the stated losses](stating-what-may-be-lost.md),
the evidence of a rollback, the killed founders, and [the proof about rollbacks](no-witness-of-a-rollback.md).

## What broke

Each of these tests was seen to fail without its fix.

| How it showed | Fix | Test |
|---|---|---|
| A sole voter was paused, its archive restored with `--parent-dead`, and it was woken. It sold a seat before its next look. | A leader that stood still for over five seconds serves only once its archive has answered or failed, or after ten seconds. | `ReplacedHistoryTest.thoseThatStoodStill…` |
| `restore --parent-dead` of a cluster that was still selling succeeded, lacked the last sales, and stopped that cluster. | It fails, and marks nothing, if the archive has grown meanwhile. | `RestoreDefaultsTest.anArchiveThatGrows…` |
| Any restore of a backup of the first format with `--through` had no fork, so old numbers passed over new sales. | The manifest names the history, finished or not. Without one, the parent's id is all zeros. | `EarlierReleasesTest.noOldNumberPasses…` |
| A copy without `histories/` and `ends/-histories/` passed for a first history. | From format 6 the second folder is never empty. An id also shows that it has a parent. | `ArchivedLineageTest.norIsOneThatLacksItsMarksToo` |
| `backup --check` exited with 1 on sound backups and archives of earlier releases. | It passes, with a note. The restore was safe already. | `EarlierReleasesTest.itsBackupRestores` |
| A file with only records was left out after a whole export, or before the first event, and the import ended well. | An event that follows records has a `number`, from format 6. | `BrokenOffExportTest.alsoIfTheRunBefore…`, `orIfItWasTheFirst` |
| A replica whose log had gone back, beside a fresh `followed-at`, was promoted unasked. | The note has the position, and counts only if the log reaches that. | `RestoreDefaultsTest.norOneThatHasLost…` |

Holding back every voter that was paused would be simpler. But a follower sells nothing by itself, and beside a bucket that hangs it would be
unready for ten seconds. A short wait after a quick restart was weighed too: a folder answers before any election ends, and a bucket's library
takes longer to load than promise 12 allows.

## What held

- Killed voters, one or three, that were started again within two seconds, just after the restore of a folder, sold nothing, with buyers waiting.
- With one or two voters upgraded beside e82adefd, and all rebooted, nothing was sold. The guide's steps for a drill's mark then revived the cluster.
- Eight power cuts under load, on three and five voters, with the leader ahead and late, raised no alarm and lost nothing. With
  `--rollback-tolerance 0`, two raised one false alarm, as the guide says.
- An import with `--rules`, a run that caught up, and a last run: the rule stayed, and judged the imported events.
- A `followed-at` that is empty, cut or has a flipped bit only has a promotion refused. The replica writes it anew.
- No old number passes after a restore that shares nothing, and a new cursor does.
- With the guards of the stated losses and the founders' claim taken out, all at once, fourteen cases of their tests failed, and at least one for each guard.
- The proof holds as it is corrected there. It needs disks that all went back to one moment, or to moments that one power cut can leave.

## What is left

- The mark is a second defence, behind the operator's word. Old voters that cannot reach the archive sell on, as do those that were down or
  paused for under five seconds, until their next look. So does a machine whose monotonic clock stood still with it.
- A drill with `--parent-dead` still stops a live cluster that uploads nothing during the restore.
- A restore does not refuse an archive that was replaced before, since each voter but the first restores a marked one.
- A majority that was down, or paused, for over five seconds waits up to ten for a bucket that hangs. It is not ready meanwhile, so promise 12
  holds by its letter only.
- A promotion takes newer events from a copy that has lost its histories, as `PromoteTest` demands. If the replica missed a vouch, they then
  pass for the earlier history's. Only `backup --check` and a restore notice such a copy.
- Exports before entry format 6, and copies of format 5 whose id shows no parent, lack the new proofs.

Not tried: a real S3 server with old voters, Kubernetes' runbook, and sealed voters of e82adefd, which by reading go on selling.

## The changed tests

The reversed cases of `SealerTest`, `CutSuffixesTest` and `RightDiskTest` are stricter than before, and the deleted one only ever aborted. The
replacements in `RestoreDefaultsTest`, `BrokenOffExportTest` and `ImportTest` fail without their guards. `ReplicaFileTest` covers what
`ReplicaRecordTest` did. One was weakened: the case of a copy that lacks its histories had come to delete the mark of the format too, which hid the
fourth row above. That case is back.

An imported hold has the time that it had left at the last event. That is right, since no clock measured the time between, and a release must
not come early. So the reproduction that waited ten seconds for a hold of 25 now waits for all of it.
