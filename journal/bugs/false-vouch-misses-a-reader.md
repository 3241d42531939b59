# A false vouch missed a reader, and a true one stopped a voter

**The reader.** A leader holds an uncommitted sale at position 2, and its disk is copied. The others commit another sale there, and a view
applies it. The copy comes back beside a laggard, and both are vouched for. `sharedThrough` was the base's head, 2, so the view carried on with
a row that no event had made. `ForkSimulation` left such runs out of its check.

| Option | Verdict |
|---|---|
| Share only what the base knows to be committed | After a reboot that is its checkpoint, so nearly every reader would stop after a true vouch under load. |
| Also share what a majority holds that has voted in no later term | Exact, and built first. But voters that die milliseconds apart begin an election, and `ViewHistoryTest` then had an idle view stopped after a true vouch. |
| **Also share what a majority holds, from the base's last term or the one before** | Chosen. An old disk proves that as well as a new one. It would be wrong only for a disk copied while a later leader had sent it an old entry and not yet its own first one, after which a third leader replaced both. |
| Judge running clients by that too | No disk can tell a commit between the base and the dead leader from an end that was replaced. Clients would stop after true vouches, against `afterATrueVouchUnderLoadEveryoneCarriesOnWithNoOperator`. They go by the fork point, as before. |
| A term or hash beside each position | It alone is exact. It changes every answer, delivery, checkpoint, token and event id, and was not built. |

The others were weighed by argument. **The price:** if all voters stop at once, a reader that had the very last commits may need a rebuild after a true vouch.
That price was too high for running subscriptions: `sellsEachSeatOnceThroughPowerCutsAndVouches` failed in two clients. The disks are the same in the true
case and the false one, so only the reader can bring the proof. A subscription now keeps its last event, and between `sharedThrough` and the fork point it reads
the last match again and compares, timestamp included. A term in every delivery would do too, but changes the wire. Stored checkpoints still pay the price.

A read replica was also stopped for holding an election's entry beyond the fork point, and no event: the first voter to die was the leader, and the others
elected one in the milliseconds that they had left. It now gives such entries up (`aReplicaThatHasOnlyAnElectionBeyondTheForkPointCarriesOn`).

**What is left:** after a false vouch a running client can still use an `after` that it held across it. The client knows its last leader's term, so
publishing the fork point's term would catch nearly all of that.

The Java client now drops the deliveries that a stopped subscription has not handed over, or their taker would label them with the new history.

**The voter.** Without a seal it took its whole log for possibly acknowledged, and exited. But every cut is copied first by now, so exiting saved nothing.
Once the new history commits it follows, unless its checkpoint or seal shows a commit beyond the fork point. Before that it still holds out.

**Tests.** `NewHistoryTest.afterAFalseVouchAReaderAmongTheBasesUncommittedEventsIsStopped` and `aRebootedVoterWithAnUncommittedEndFollowsATrueVouchAndKeepsACopy`.
`ForkSimulationTest` has lost its exemption, and its planted `READERS_TRUST_AN_UNCOMMITTED_END` is the old rule.
