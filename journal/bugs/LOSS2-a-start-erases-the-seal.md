# LOSS2. A start erased the seal that proved its disk old

Found by independent checks of voting and of upgrades: `vote-snapshot-from-before-a-vouch-erases-the-seal`,
`vote-snapshots-from-before-a-vouch-sell-again` and `upgrade-failed-up-removes-the-seals`.

## How it showed

Disks went back to before a vouch, or an `up` failed after they had gone back. No machine rebooted, yet a seat sold again.

## Cause

A seal has two jobs: it makes the right disk trusted, and proves a wrong one old. To end the first, a start deleted the
seals of every other history, and a failed `up` deleted all. The same mistake was within one history: the proof was moved
to the old disk and the seal deleted, so a second rollback to the same snapshot passed.

## Fix

- A seal that is not carried on is *spent*: kept under another name, where it can only prove (`SpentSeals`).
- A seal names the histories that its own has replaced. One that has gone on from the disk's history gives the disk its
  floor, and the note that it had entered. The node then takes no part, stops the others as any old disk's floor does,
  and takes that floor along when it follows.
- A seal of `d09e3105` names no ancestors. It is taken for a later history's, unless it is an ancestor's or the folder was
  empty at this start.
- `up` only kills its nodes. `LocalCluster.close` removes seals only of a cluster that it both founded and ran.

Keeping the whole lineage in the seal, and entering at once, was weighed and dropped: the log may not be a prefix of the
base, and the witness would no longer be in the survey of those that it must stop.

The first version also let a restore with `--parent-dead` into another folder condemn the original, as Axon's
`EngineTest` showed. An independent check found the same with a vouch on copies. So across histories a seal speaks only
for its own path, and a snapshot from before a vouch that is mounted at another path is not caught.

## Test

`RollbackAcrossAHistoryTest` and `FailedUpTest`. `ForkSimulation` emptied a disk that went back across a history. It
rolls it back now, and finds the old behaviour as a planted bug.

## Cost

Going back on purpose to folders from before a vouch, or before a restore with `--parent-dead`, needs `--accept-loss` or a
reboot. A seal grows by 17 bytes, and 16 for each ancestor. `d09e3105` skips those.
