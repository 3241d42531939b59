# A position with no history passes for one of the present (open)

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
