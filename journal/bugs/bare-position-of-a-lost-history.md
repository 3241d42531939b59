# A position with no history passes for one of the present

[Cursors](../cursors.md) have since ended this, and replaced the guard below.

**Found by** an independent check of the admitted limits (`known-false-vouch-lets-a-bare-after-over-http-sell-twice`).

**How it showed.** A program read head 4 over HTTP. A false vouch lost positions 2 to 4, and the new history sold the seat at 2. The program's `after` of 4, sent with no
`Kestrel-History`, passed over that sale.

**The attempt.** `/v1/append` was made to refuse an unpinned `after` beyond any ancestor's `sharedThrough`. `BarePositionTest.aLostPositionIsRefusedWithoutIt` then passed, and
`aTrueVouchDoesNotStopACallerThatNamesNoHistory` got 422. Every new position lies beyond that point, so one power cut would stop such callers for good, UmaDB's clients among them. It was taken out.

**Why no node can do better.** Take two runs. In one, snapshots are taken, the log grows, and the snapshots are vouched for. In the other, the power fails as the snapshots are taken,
so the same vouch is true. The vouched disks are the same, and all that differs is on the missing machine. In both, the new history then commits the same events, and the same request
comes. In the second run its sender made those events itself, knows all of them, and rightly says `after: 4`. The nodes have had the same disks and the same inputs, so they give the
same answer. It is wrong in one run.

| Other options, by argument | Why not |
|---|---|
| Refuse only for some time or distance after the fork | The lost history's length is unknown, and callers store positions. Sound callers are refused meanwhile. |
| Refuse only if a match lies between the fork point and `after` | That is every payment for a hold. |
| Refuse a position that no read has handed out | The sound caller has it from its commit, which the other run has too. |
| Begin the new history at a far higher position | Positions have no gaps, by promise. |

**What was done.** The request must carry the proof. [The API guide](../../docs/api.md#pinning-the-history) says so where it introduces `head`, and its one example of a read and then a conditional append
sends the header. The other examples over HTTP begin at 0, which is the same in every history. `kestrel append --after` and `kestrel tail --after` had no way to name a history, and have `--history`.
`kestrel read --after` and a consumer's first position still have none.

**Tests.** `BarePositionTest`, in which `aLostPositionIsRefusedWithoutIt` is expected to fail.

## Restores and accepted losses

The argument above needs a run in which nothing was lost, and callers were promised that they carry on. After a restore or an accepted loss the nodes know better, and clients are stopped anyway.

**Fix.** There an `after` beyond the fork point that names no history counts as having seen only the fork point (`LostPositions`). If nothing matches between the two, both readings agree and
the append goes on, so a free seat is still sold. Otherwise it is Invalid. One guard in the gateway covers HTTP, gRPC, /dcb and UmaDB's protocol. `kestrel append` and Axon's plain marker
ask the same class, since their client pins the present history. `--forget-history` is the operator's word that nobody holds a lost position, as a vouch is that none was lost.

| Option, by argument | Verdict |
|---|---|
| Lower the `after`, and answer Conflict | A false conflict, on which a sound caller loops for ever. It also hides an `after` beyond the head. |
| Pass it if the event at `after` itself matches | Another buyer's hold of that seat is likely to get the lost hold's position. |
| Pass it if this connection was handed that position | A pool or a proxy shares one connection among callers, so a lost one passes. A sound caller that reads on another node never does. |
| The same rule after every vouch | Each power cut with a dead machine would stop every payment of such callers, until an operator repeats the word that was just given. |

**Test.** `BarePositionTest.afterARestoreItPassesOverNoSale…`, which fails with the guard taken out.

**Cost.** After a restore, a promotion or an accepted loss, sound callers that name no history are refused wherever their query has a match since, until they pin or the option is given.
Each of their conditional appends takes a fresh read. Not timed.

**Only this release's forks.** At first an upgrade would have stopped such callers on any cluster that was ever restored. New histories now get a UUID of version 8, and only those are guarded
(`LostPositionsTest`, which fails if the version is not looked at). A field in the fork would have changed three formats. Growth loses nothing, but it is a backup and a restore, and no backup knows that it was the last. Its runbook has the option.

**Two holes,** found by an independent check of the fix. The guard remembered the ancestors by the history's id, so an append during `init`, which saves the id first, switched it off until a restart.
It remembers nothing now. And `explain` skipped it. `UnpinnedAppendsTest` and `BarePositionTest` have them. The former was seen to fail with the ancestors remembered by the id again.

**What remains.** A false vouch, by the proof. Reads with no history, where the rule would refuse every second page. And a stored number that is given to a new Java, Python or TypeScript client
with no `history`: that client pins the present one.

**A stored append was told Invalid,** as an independent check of UmaDB's protocol found. The guard came before the key, so a resend passed over its own event. It also
doubted the positions that the node adds for tracking and markers, which stopped every later append of a source. Now a used key goes on to the store, in the gateway and in
`kestrel append`, and only the caller's own clause is doubted. `UnpinnedAppendsTest.theKeyIsJudgedFirst` and `UmaDbTest.afterARestoreOnlyTheCallersOwnPositionIsDoubted`
were seen to fail. A refusal costs a look-up more.
