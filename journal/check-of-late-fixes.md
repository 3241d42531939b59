# An independent check of late fixes

**Aim.** To find a loss or a wrong answer in four late changes: a spare's way back, the shedding of stale appends, one batch for one epoch, and shipping from several
threads. None was found. The check was mostly by reading, with two new tests and no fault run under load.

## A spare's way back

| Question | Answer |
|---|---|
| On whose word does it leave? | That of every voter that answers, which may be one alone. A deposed leader or a voter whose log is behind can give it. |
| Can it forget a vote or a floor? | Yes. A candidate's log may name it while its own does not, and an old or refilling log does not name it either. So `isOutsider` makes a wrong leave rare, and does not rule it out. |
| Does that lose a sale? | No. The mark of lost data is synced before anything is forgotten, the log stays, and it only ever joins again with the mark. To the rules it is an emptied disk. |
| A crash on the way? | Before `replica` is written it starts as a marked voter, and a seal that is still there gives it back its term and floor. After that, it starts as a spare that has only begun to join. |
| Can calling a swap off remove a voter? | No. It begins only while the leader's log does not name the spare, and has the turn from then on. |

`SpareTest.aCrashOnItsWayBackHelpsNobodyToLeadWithoutItsLastSale` stops the way back at six points, on a spare that does vote and holds one of the two copies of a sale. The
voter that lacks the sale does not lead, and the spare counts again later. The test takes those steps itself, so it does not guard their order in `SpareFolder.leave`.

**What remains,** from reading: a voter that is confirmed but still refilling its log says that it has no use for a spare which has long been a voter. If that spare is
refilling too, and reaches no other voter, it leaves and must be confirmed again. That costs a vote for a while. `hasNoUseFor` could also ask for a log that has caught up.

## The append path

| Change | Why it holds |
|---|---|
| Stale appends may be shed | Only an append that has not been judged is sent back, and a refusal ends it in one atomic step, so it cannot commit afterwards. The order gate notes only what was judged, so its successors are refused too. |
| One epoch takes a batch | A skipped batch leaves the head as it was, and no epoch takes it. An earlier epoch that is forgotten or abandoned answers Unknown. |
| Several threads ship | Each append is taken from the queue once, and the window's count is atomic. Bundles can overtake one another, but order rests on the predecessors that an append names. A late predecessor costs a refusal. |

`StaleAppendsTest` has a stale append shed by the real pool. Neither it nor its successor is written, and both commit when sent again. With the change undone it fails, since the
append stands until its deadline.

## The manifest after a power cut

[The check of spares](check-of-spares.md#a-fault-run-that-failed) left this open. No sync was found missing. Each copied file is synced before its rename, then the folder, again
after the index's check, and the parent after the move. The cut came 2.7 s after the copy was put in use, and the next start reported the damage 22 s later.

The likely cause is the fault itself. `NativePowerCut` harms one in three of the index's files that were written in the last 300 ms, at any offset, whether synced or not. A
manifest is written at each flush. That run's folder was not kept, so this is not proved.
