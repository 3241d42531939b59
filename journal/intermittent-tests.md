# Tests that failed now and then

CI refused two of four submissions, each for a test that fails only by chance. Each such test was taken for a bug of the store until shown otherwise, and its miss was forced before
it was mended. All runs were on four cores or two, of a machine with a load of 30 to 180. Nobody else has checked these changes yet.

| Test | Cause | Outcome |
|---|---|---|
| `PlantedBugTest`: `RULE_APPLIES_LATE`, `ANSWERS_HTTP_LATE`, `STALE_FRESH_READS` | Only random calls showed them, and a starved round draws few | The run makes those calls itself |
| `PlantedPauseTest` | The planted pause is 1.8 to 5.4 s, not 12 | Several elections. **Can still miss on cores that other work fills.** |
| `PlantedRaces` | It could not be started, and one of its scenes no longer reached its bug | Both races are in the suite |
| `ShortTortureTest` | Its bucket can keep voters without seals waiting | The run mends the bucket for voters that wait |
| `PromotionTortureTest` | It has no bucket, and no cause of its own was found | Unchanged |
| `BenchCommandTest`'s fleet | It compared hashes of different entries | It compares them at one entry |
| `NamesTest`, `test_names.py` | A host that is a second late counts as dead, as designed | The answers come together, or the clock does not count |
| `TypeScriptClientTest`'s `OTHER_HISTORY` | Probably a bug of the clients that `45cd47d3` fixed | Unchanged. **The cause is inferred.** |
| `RejoinTest`: "Address already in use" | Probably a stopped cluster that came back on ports that it had given up | Claims last as long as the folder. **The cause is inferred.** |

## Three thin margins

A group over HTTP is one of the load's rarer calls. A late rule shows only if an order overdraws it. A follower whose disk has stalled keeps up for a moment, so only a read after that is stale.
To force the miss, the round got a rate of 0.

At its end a round now sends each node a group over HTTP, and sets and overdraws a new rule through each. `FOLLOWER_LAGS` sells and reads until the follower has fallen behind. None of this
draws from the round's dice, and no limit or rate changed. `PlantedRareBugsTest` keeps the rounds at rate 0, where the rules' keepers rest too.

**A wrong guess:** that one sale and one read after the stall would do. The follower still had that sale.
**Left:** the stale read must be answered within its 2 s, so a machine that stands still for as long can hide it.

The three recorded seeds were misses of other bugs, with causes of their own: [496997647](bugs/planted-bugs-hid-themselves.md), [748410477](bugs/K6-planted-bug-missed.md) and
[192558960](reviews-since-2f8ca06c.md).

## The planted pause

[The earlier account](bugs/planted-pause-is-excused.md) was that ten of twelve seconds were excused. The kept rounds show pauses of 4.2 and 5.2 s. The bug slows only the core's timer, and JRaft's backstop
still elects: it looks every 1.8 to 3.6 s for a leader that has been silent for 1.8 s. By that arithmetic up to one election in ten breaks no promise, on idle cores too, and a round had one election.
On two cores the run's own clients also kept the voters waiting for about 40% of the time.

So the test was wrong. Its round now lasts 30 s, and its rate is 300 on eight cores or more, and in proportion on fewer. The bug and the checker are the same. **On two cores that is less load than before.**
Slowing the backstop too would make the bug grosser, and was not done.

## The planted races

They were enabled by `-Dtest=`, which the launcher refuses. `FAILED_HAND_OVER` has three turns in place of one, and begins each with all voters at one head. Its bug is in the suite.

**`ENDED_EPOCH_KNOWS_A_LOST_KEY` needed a new scene.** Since `8a3fd73c` a round with a batch of its own gives its verdicts only with that batch, and `STALLED_ROUND` always stalls such a round. So by reading it can never show
the bug. A new scene was tried: a leader that is cut off proposes orders, and stalls at `CommitLoop.sequence` in the next round, which finds only resends once a successor has committed one event.

| Try | Result |
|---|---|
| One lost order | Missed: the window does not look into a slice that ends at the index's head |
| Two | Missed: a tiny window's slice ended between them |
| Two, after an order that fills a slice | Caught in three turns of three |
| The same, once a second index had to confirm every append | No thread was held: by reading, a leader that is cut off then proposes nothing. The scene was taken out. |

So a batch had to be lost while the voters still confirm findings. The agent can now hold several threads of a node. One is the thread that proposes large batches, so that three are sealed and never
leave the leader. The other is the commit loop, as its next round begins. The first try resent all three orders and missed: the window no longer looked at the first, so the round accepted it anew and had
a batch again. With only the second resent, all three turns catch the bug.

That second index also hid `RULE_APPLIES_LATE`: the overdrawing orders were refused for ever. The bug now switches that check off, as other planted bugs do with the guards that would notice them.

## The bucket

Voters without seals elect nobody until the archive answers, and the bucket's faults can last 52 s on end, against a limit of 30. The test demanded what is not promised. The limits stand. Once a wait has lasted 10 s
and a voter says that it waits for the archive, the bucket's turn is ended. Where only a majority has to carry on, that happens only if too few unharmed voters are left without those that wait. Not counting that time was the other option, and would have loosened the limit.

`SilentBucketTest` forces it. It also met a build in which an empty bucket was no answer, so that a power cut before the first upload needed a vouch. `20f6c82f` mended that in the store.

## The fleet

An election or a late Declined changes the hash between two nodes' statuses. Each node is now compared with the first voter's hash of the same entry, which must still cover the whole stage. `HashComparisonTest`
plays that order of statuses. The race was not forced on real processes.

## Names

A client hears the other hosts of a name for a second after the first answer. Pausing the second cluster for 5 s, or its stand-in for 1.5 s, failed the tests every time. `NamesTest` now reaches both through a relay that
holds their answers until both have one, and passed with the same pause. Python's case switches that second off, and keeps the stall as a parameter; `test_histories.py` tests the second on a played clock.

## `OTHER_HISTORY`

From `ec2b43fd` until `45cd47d3`, a subscription that had more than the vouched disks could prove was stopped with that error, and [that scenario failed for it](bugs/false-vouch-misses-a-reader.md). CI's log
and commit were not kept, so it is not proved that this was CI's failure. Several clients bought and subscribed through power cuts and vouches:

| Client | Clients | Cuts | Errors |
|---|--:|--:|---|
| As it is | 12 | 14 | None |
| Without the comparison of `45cd47d3` | 12 | 4 | None: the starved subscribers seem to have lagged |
| The same | 4 | 8 | `OTHER_HISTORY` in three, at one cut |
| As it is | 4 | 31 | None, but no subscriber needed the comparison |

## Ports

A node could not listen at its first start, on a port that had just been claimed and found free. Who held it is not known. By reading, closing a local cluster gave up its claims, though its folder names those ports
and may be started again, whoever has claimed them since. They now last until the folder is gone (`StoppedClustersPortsTest`). A folder whose process has ended still has no claims.

## Every run

Violations of the promise that the bug is meant to break. 0 is a miss.

| Bug | Harness | Rate | Seed | Violations |
|---|---|--:|--:|--:|
| `RULE_APPLIES_LATE` | Old, with the keepers | 0 | 480652035 | 6 |
| | New, with the keepers | 0 | 754725067 | 4 |
| | New, beside the second index | 0 | 361612725 | **0** |
| | With that off | 0 | 361612725 | Ended by hand, starved before its founding; then 3 |
| `ANSWERS_HTTP_LATE` | Old | 0 | 156923866 | **0** |
| | New | 0 | 548717527; 571980509 | 3; 3 |
| `STALE_FRESH_READS` | Old | 0 | 837471940 | **0** |
| | One read | 0 | 159487609 | **0** |
| | New | 0 | 159487609; 452716078 | 1; 2 |
| `ENDED_EPOCH_KNOWS_A_LOST_KEY` | Old | 300 | 966990957 | **0** |
| | One order; two orders | 300 | 373566214 | **0**; **0** |
| | Two orders, traced | 0 | 5 | **0** |
| | A filled slice | 300 | 373566214 | 3 |
| | The same, beside the second index | 300 | 467957762 | **0** |
| `ENDED_EPOCH_DECLINES` | Old | 300 | 845061495 | 1 |
| | New | 300 | 807671541; 921505906 | 3; 3 |
| `ELECTS_LATE` | Old, four cores | 300 | Not noted | Caught |
| | Old, two cores | 300 | 399731140; 560471554 | **0**; **0** |
| | New, two cores at a load of 180 | 75 | 415454142; 179121411 | **0**; 1 |

| Test | Runs |
|---|---|
| `SilentBucketTest` | **Failed** with no mending. **Failed** with mending alone, on an empty archive. Passed with a wait for the first upload, and without one after `20f6c82f`. |
| `NamesTest`, two clusters | Without the relay **failed** with pauses of 7 and 5 s, and refused rightly with one of 4. With a relay that held only trailers **failed** with 7 and 4 s, and passed with none. Passed with 5 s once it held the data. |
| `test_names.py` | **Both stalled cases failed** before. All nine passed after. |
| `StoppedClustersPortsTest` | **Failed** before, and passed after. |
| `ShortTortureTest` | Ended by hand in its first round, at a load of 145. No verdict. |
| `torture` with no bug, rate 100 | Passed with a faulty bucket and `failed_hand_over` (seed 587656565), and in `v7` with `follower_lags` (120460897) |
| `BenchCommandTest`'s fleet | Passed once |

## Outside the full runs

`FollowUpsTest.undoingAStepBackReleasesNoHoldEarly` failed once on busy cores, of [a bug](bugs/drifted-or-corrected-clocks-release-holds.md). `ShortTortureTest.consumersKeepTheirPromises…` broke
`ANSWERED_IN_TIME` once, on cores that four builds shared, while nodes' threads waited 4.7 s for one. That was not traced further.

On `d5d18390`, 98 classes that had changed since `acd71a77` ran five times on four busy cores. The same test of `FollowUpsTest` failed in two rounds, [for two other causes](bugs/drifted-or-corrected-clocks-release-holds.md), and nothing else did.

## Full runs of CI

| Commit | Machine | Outcome |
|---|---|---|
| `783d673c` | Quiet | Passed, in 22 minutes |
| `783d673c` | CI's | **Failed:** [a small replica died](bugs/small-replica-holds-two-copies.md) |
| `6591d2ad` | The host took up to 46% of its time | **Failed** five, in 35 minutes |
| `acd71a77` | Busy | Passed, in 27 minutes |
| `acd71a77` | CI's | Passed, in 24 minutes |
| `09f2c459` | Beside other work, at a load of 90 | **Failed:** the formatting, `LayeringTest`, `CallerClassesTest` and `ChargedMemoryTest`, which also hung |
| Two commits after it | Beside other work | **Failed:** a test of the client did not compile for Java 17 |
| `eea36ca2` | Beside other work | Not finished. **Failed** `RejoinTest` |
| `eea36ca2` | CI's | **Failed** `RejoinTest` and `NewHistoryTest`: [a rival named an old predecessor](bugs/convoy-rival-names-an-old-predecessor.md) |
| `024a41bc` | 24 cores, beside other work | **Failed** `ChargedMemoryTest`, in 29 minutes: [a charge was too low](bugs/charges-below-the-live-heap.md#a-deeper-stack) |
| `001e14f2` | Beside a few reproductions | Passed, in 20 minutes |
| `d5d18390` | Beside a few reproductions | Passed, in 20 minutes |
| `d5d18390` | CI's | **Failed** `ChargedMemoryTest`: [it stored its loads](bugs/memory-test-stored-its-loads.md) |
| `1744c32c` | Beside other work, at a load of up to 110 | Passed, in 23 minutes |
| `b23d2629` | Beside other work, at a load of about 90 | **Failed** `DamageAtStartTest`, in its set-up |

`DamageAtStartTest` stops n1 and at once replaces n2. By its log n2 led, and handed over to n1, of which its knowledge was a heartbeat old. It then rightly answered that the call is to be
repeated, which the test did not do. It now repeats it after that one answer. The miss was not forced, and nobody else has checked this change.

Of `6591d2ad`'s five, a warning of the analysis, `ConsoleTest` and `IdleConnectionsTest` came of new changes, and were mended.
`ArchiveCatchUpTest` met [a bug](bugs/garbled-answers-get-too-few-tries.md).

**`ShortTortureTest`, seed 130934803, is not fixed.** Nothing was sold for 3.3 s after calls to the leader began to be reset. It
handed over after 1.04 s, as designed, and a change of rule committed after 1.43 s. Both other voters then had holes of up to
1.25 s in which they answered nothing. That fits cores that the host took, which `StarvationMeter` cannot see, but it is not
proved. This fault leaves little of the two seconds even on a quiet machine.
