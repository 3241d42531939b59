# Tests that changed since `a69ddc4f`

A test that is wrong may be replaced only by one as strict. These changes were judged by a reader who wrote none of them.
Those whose review is in their [bug's file](bugs) are left out, unless they changed again or were read again. Three were looser.
Each now has its demand back, and its changed cases passed five runs of five. Nobody else has checked those three mends.

| Test | Commits | What changed | Why | Verdict | How it was checked |
|---|---|---|---|---|---|
| `BehindTheArchiveTest`, the right disk that lags | `9f4560e6` | The voters restart before their verdict, and the right disk's verdict is demanded only if theirs names the archive's end | A running voter's verdict may name a segment that the right disk holds, so the old demand was wrong | **Looser, mended.** It lost the running case, and could miss its scene unnoticed. It now plays both, and restarts until the verdict names the end | The scene came about in six runs of six, but by reading it is a race. With `giveWayToLaterBatches` taken out, the case with a restart failed and the running one passed |
| `JavaRunner` | `03927d3c`, `5e92e0f1` | Guards are added one by one, not at once | A second guard used to drop the first. The old form was not wrong | **Looser, mended.** It now builds both ways, and requires the same append | With an `onlyIf` that keeps only the first of several clauses, every scenario passed; `LimitsTest` did fail. With the comparison, two scenarios fail |
| `SmallVoterTest`, as leader | `486448bf` | A transfer that returned was enough | The commit does not say | **Looser, mended.** The small voter must again be seen ready and leading | Reading |
| `SmallVoterTest`, large appends | `0b7514d7`, `14d4fe9f`, `9db3df91` | Leadership is moved off the small voter during the append | As leader it refuses that size, as [the API](../docs/api.md) says | As strict: one call, in the same time, must commit | Reading |
| `TwoLocalClustersTest` | `10b58052` | Two lists for three voters replace a sole voter beside two dead addresses | The old list cannot be told from [the bug](bugs/command-reaches-only-a-stranger.md) | As strict for each list that may work | It failed with each of two planted bugs: refusing when half answer, and ignoring a voter at a silent address |
| `EarlierReleasesTest` | `b5572e74`, `c20f97a7`, `9db3df91` | A second release, and a folder of seals for each test | Copies of one cluster shared their seals | As strict | Reading. In a run, all six nodes kept seals there |
| `ChangedRecordTest` | `390526ab`, `c1d60ad1`, `fe311f54` | An expected failure became a demand. One case also repairs the next segment | Its fall of terms spans two | As strict. `c1d60ad1` had let every case repair more | Reading |
| `RejoinTest` on real processes | `b8c0bc11`, `fe311f54` | A paused case | The scrubber condemned a paused voter | As strict. The other cases have their order of faults back | Reading |
| `HistoryViewTest` | `afff0e69`, `8461c658` | A lineage lists every willing process, and has a head | The fixes need both | As strict: same assertions | Reading |
| `RealProcessTest` | `e5a9ddac` | It wraps an exception that takes no suppressed ones | To show the nodes | As strict: a failure stays one | Reading |
| `ArchiveTest` | `e541c138`, `70b0a574` | A rolled-back voter may not serve, and loses its seal. A lost race sets the scene again | It demanded the second sale, and could skip itself | Stricter | Reading |
| `CopiedIndexFilesTest`, `ArchiveRestoreTest` | `5b181ad7`, `6b3b0dd3` | The scrubber is stalled, and a call to `/v1/admin/verify` is gone | It would mend the index first, and the call did nothing | As strict | Reading. `a69ddc4f` has no such route |
| `AxonSuiteTest` | `ab168ecb` | One conflict gets 5 s, not 50 ms | [Its wait asserted nothing](bugs/axon-suite-gives-a-conflict-50-ms.md) | As strict as its authors' limit, with the same assertions | Reading |
| `PauseCheck`, `Survey`, `StarvationMeter` | `5e51628d` | Only the best unharmed majority's wait for a core excuses a pause, less its own running | [It excused too much](bugs/K5-the-fault-run-excused-too-much.md) | Stricter, at the same limit. A thread that ends no longer cuts a sample short | Reading |
| `Calls`, `Expectations` | `b6a82fe0`, `5e51628d`, `03fd2900` | They record what a failed read asked and when a commit was sent. A healed node must answer reads | For new checks | Stricter than at `a69ddc4f`, with the same timeouts | Reading |
| `Edition`, `Victims` | `f909e35d`, `5e51628d` | The default is `v4`, and `v5` waits to find the leader | New faults | As strict: the default was never `v5`. So the suite does not run that edition's three faults | Reading |
| The simulation's `NodeProcess`, `Network` and stand-ins | `afff0e69` to `ec1a28d9` | They follow the new rules, and have more ailments | The fixes | As strict: the older runs keep their seeds, ailments and `SafetyChecker` | Reading |
| `RestartAfterCopyTest`, `UnfitLeaderTest` | `a90d60a4`, `ba0d29e7` | Founding is repeated while a peer is unavailable | It raced the nodes' start | As strict: it comes before the fault, and no assertion changed | Reading |
| `FakeNode`, `FeederTest`, `PreAuthLimiterTest`, `ScriptedConsensus`, the tests of messages, and other fixtures | Several | New arguments, names, levers and ports | The code's own changed | As strict | Reading the whole difference from `a69ddc4f` |

`PlantedBugTest` brings out an acknowledgement before sync by a power cut just after a commit, and no longer by one at a random
moment. A review found it as strict: it plants the same bug and demands the same verdict, and the random cuts are as they were.

## Later changes

| Test | Verdict of a second reader |
|---|---|
| The three mends above | As strict, by reading |
| `H2FileTest`, `BusyH2FileTest`, `ViewFaultsTest`, `Instance` and the views' `LayeringTest` (`1b02f5b6`) | As strict or stricter, but `H2FileTest` had lost two cases. `311719a7` has tests for both |
| `H2FileTest.crashInASave` (`311719a7`) | As strict: both forms fail with the fix switched off |
| `H2SavesTest.aRollbackThatStandsStill…` (`311719a7`) | Narrower. Its old form is back, as an expected failure |
| `HistoryViewTest` (`fbcf820f`) | Stricter, by reading |
| Torture's `Machine` (`f909e35d`, `5e51628d`, `c8948c58`) | As strict, and stricter in the second, by reading |
| `SickDiskTest`, the hung probe (`c014825c`) | Looser: the laggard no longer started while the hung leader still led. That order is back as a case of its own |
| `WholeNodes` (`d3ab1ff0`) | As strict, by reading: it only claims its ports |
| The tests of a removed founder's return (`3fb78ac1`) | As strict, for the narrower refusal. The exemption for three nodes had lost its test, and has one again. No test now has a fourth node arrive while a founder catches up |
| Schedule Y2 of `lab/blackbox` | As strict, by reading: its program is compiled with one more jar |
| `ViewFailureBehaviour.aCommitOnTheDriversConnection…` (`78803c78`) | Less strict on PostgreSQL: its old form, which writes through the view, ran only on H2. That form is back as `norDoesOneOfWhatWasWrittenThroughTheView`, an expected failure on PostgreSQL and a demand on H2. Nobody else has checked that mend |
| `H2SavesTest` (`2d74bd9f`) | Stricter |
| `WatchedRows` and the views' `LayeringTest` (`2d74bd9f`) | As strict |
| `SickDiskTest.ifTheLaggardHasRebootedTheOthersGoOn…` (`6a2879e8`) | Stricter in its assertion, though its wait grew from 4.5 s to the suite's usual 60 s. The wait for the vote has an expected failure again, `…TheOthersElectALeader` |
| The node's tests, which claim their ports (`e3d80ced`) | As strict |
| `EventTypesTest.aDoubleStaysOneHoweverItWasPrinted`, now `…AlsoAsJava17PrintsIt` | As strict, by reading. It demanded that 0.10000000000000001 be read as 0.1, which [changes amounts](bugs/records-lose-digits.md#review). The test beside it now demands every digit of that number |
| `SickDiskTest.alsoIfTheLaggardStartsWhileItStillLeads` | It has the old steps, but keeps its seals and runs only on Linux. Accepted, since a rebooted laggard and one other [rightly wait](../docs/guarantees.md#where-the-cluster-waits) |
| `UnfitLeaderTest` and `DigestComparisonTest` (`3626781b`) | As strict, by reading |
| `norDoesOneOfWhatWasWrittenThroughTheView` (`707441ae`) | As strict as it once was on PostgreSQL, and stricter on H2, by reading |
| `PlantedBugTest`, whose late election [now runs alone](bugs/planted-pause-is-excused.md) | As strict, by reading |

## Since `f102b2f5`

Each verdict is that of a review by someone who did not write the change, and comes from reading unless it gives figures.
Nobody else has checked the mends of the first five rows.

| Test | What changed | Verdict |
|---|---|---|
| `MutualTlsTest` | 120 s for a case replaced 20 s for a read | **Looser, mended.** Each old case has 20 s in all |
| The log's `SickDiskTest` | One event of format 3 could cost 920 bytes, not 400 | **Looser, partly mended.** The event has its old 388 bytes. Its offsets take 520, not 12, in either format, so the old total no longer holds |
| Torture's `Forgery` | A forged batch could have another length | **Looser, mended.** If no other data gives the same length, it keeps the data, and only time and hash differ. In `ForgeryTest` all of 500 batches keep their length, and none its data |
| `ReadCostTest`, tags | It waits for the directory to load | **Looser, partly mended.** A new case asks before loading. A tag then costs two reads of each run, where it used to cost one in all. The other cases still wait |
| `ReadCostTest`, new keys | After a failure, 19 of 999 could read a file, not 0 | **Looser, partly mended.** The failure was not chance: the filter had yet to grow after the burst of writes. In 30 fresh indexes, 98 to 848 keys read a file, and in 30 whose filter had caught up, none did. It now waits for that and allows two. Until then, new time-ordered keys do read files |
| `CompressionTest`, first case | Held to format 3 | **Narrower.** It does not repair or copy a compressed segment of format 4 |
| `PlantedRaces` | After a failure, it runs only by name again | Left out of the suite, as documented. That failure was not examined in the review |
| `DIRECTORY_MISSES_TAGS`, `SUMMARY_IS_APPLIED_TWICE`, `FILTER_MISSES_KEYS` | New. They switch off the node's own checks. The first was sometimes missed, and moved from the filter to every search | They add checks. But the first is now a grosser bug: nothing shows that a short run always catches a wrong filter of tags |
| The fault run's last look-ups of keys and counts of tags | New | Stricter, and they take none of the round's dice. They come before the damage that nobody reads |
| Edition `v6` and its two bugs; `DECLINE_IS_NOT_RECORDED` | New; planted in the method's new class | Stricter; as strict. Older editions keep their faults |
| `RejoinTest` | It awaits the final message, not the first | As strict in outcome and limits. A passing "no majority says which is right" is now allowed |
| `BenchCommandTest` | It sums the bytes sent to all voters | As strict: the same limit |
| `ForkTest`, `AppendTest`, `ReadTest` | The client's home is chosen | As strict. Two cases of `ForkTest` had come to meet their fault one time in three, and again always do |
| `DecideCrowdTest`, `ConcurrencyLimitTest` | Sizes are eightfold, like the first limit | As strict relative to that limit |
| `HomeTest` (was `SlowReadsTest`), `ClientScenarios`, `LaneTest`, `ShortcutTest`, `PackedPagesTest` | Homes replace the leader; new names | As strict. The new `leavesAHomeThatIsFrozenOrCutOff` asserts no time |
| `IntakeTest` (was `ForwarderTest`), `LimitsAndRulesTest`, `LineTest`, the sequencer's simulations | Ported to fronts | As strict. One case moved to `FrontsTest`, and `LineTest`'s steady rate is a range |
| `EveryNodeTest`, `FindingsTest`, `LongLogTest` | Assertions on deleted behaviour went | As strict for what remains |
| `Wires`, `SeverableSockets`, `StarvingSockets`, `StrangerFloodTest`, `FrameCompressionTest`, `TlsTest`, `FloodTest` | Ported to `PeerSocket` | As strict |
| The tests that now write `Noise` | Zeros would compress | As strict. They left small nodes without a compressible load, which [hid a bug](bugs/compressible-events-fill-a-replicas-heap.md) and has been added |
| `DamageTrial`, `DamagedCluster`, `DamageMatrixTest`, `FileKind` | More kinds of file. A cut between records need leave no evidence | As strict: such a cut leaves no wrong byte |
| The log's tests of both layouts, `ForgettingTest`, `SegmentImage` | They know blocks | As strict |
| `CopiedIndexFilesTest` | Larger events restore its premise, which it asserts | As strict |
| `HandOverSimulation`, `PeerFuzzTest` | Summaries are audited and lost; bundles are fuzzed | Stricter |
| `SummaryCacheTest`, `SimulatedFiles`, `WrongIndex`, `LargeBatchTest`, `BatchesAheadTest`, `MemtableTest`, `CompressedSegmentTest`, `ArchiveSourceTest`, `LargeAppendsTest`, `UnfinishedChecksTest` | Ported | As strict |
| `ArchiveCatchUpTest`, `RightDiskTest`, `PeerNetworkTest`, the index's `FullDiskTest`, `ScheduleTest`, `StallEpisodesTest` | New cases | Stricter |
| `ShortOfSpaceTest`, `FailedWriteTest`, `RestartAfterCopyTest`, `LargestEntries`, `OldStore`, the bulk load of `lab/blackbox` | Other data keeps their premises in format 4 | As strict: the same assertions |
| `FrontsTest` | It waits for the leader's index, and has new cases | As strict. The new case whose leader's index is behind now claims a used key, not a sold seat, since that Conflict was held for 60 s |

Two later changes have had no second reader. `ExpensiveQueryTest` takes its expected answers from a plain read, since a stream's page may now end after 10 ms.
`FILTER_MISSES_KEYS` is planted in `BloomPage.add`: growing the filter had mended it before the last look-ups, though that run still caught it by a key that committed twice.

## Since `adb63f2d`

The middle column is the author's account. A verdict is that of a review which did not write the change.

| Test | What changed | Verdict |
|---|---|---|
| The fault run's `Workload` | Edition `v7` gains gift cards, so its seeds draw other calls, in `ShortTortureTest` too. Earlier editions get none. | As strict: the additions are only in `v7` |
| `Cap`, `DeclineCheck`, `ReadCheck`, `RuleHistory`, `FinalLog` | They also judge sums and deadlines. `wasLate` has no upper bound for a key that was never sent. `FinalLog.timestampAt` returns extremes outside the log. | As strict: counts are judged as before. The new `FollowUpCheck` would excuse a wrong drop if `unless` matches later. |
| `Bug`, `CheckerTest` | Two more planted bugs and 18 more lies; none removed | As strict |
| The fault run's `Rig` | In `v7`, even-numbered replicas are small. From `v3` on, replicas get the bucket's credentials, which they [had lacked](bugs/fault-run-replicas-lack-the-buckets-credentials.md). | As strict or stricter |
| The fault run's `PROMOTION` | New in `v7`, only with replicas. It draws nothing from the dice. | As strict or stricter |
| `ForkTest.amongTheEventsThatNoDiskProvesCommitted…` | It expected a subscription to stop over identical events. It now expects it to carry on, and a bare checkpoint there to be refused. A new case of `HistoryScenarios` covers differing events in every client. | It expects the newly documented behaviour, as exactly. So does `VouchTest`. |
| `RightDiskTest.rollBack` | It stops the leader last, since [a hand-over got archived](bugs/right-disk-lacked-an-archived-election.md). No assertion or limit changed. | Sound. The cause was another: the wait for a voter that is down is promised. |
| `TokensTest` | `Health/Check` without a token must now succeed. | As strict: only that check, and `Top` for readers, are opened |
| `LifelineTest`, `FramingFuzzTest`, `TlsTest`, `MutualTlsTest`, `Http2Test` | Signatures only; the last one's builder splits long blocks | As strict |
| `NamesTest`, `test_names.py`, `names.test.ts` | New, and corrected after failing: the hosts file lists each case of the name, and stand-in nodes list their members. | `NamesTest` is as strict. **`test_names.py` is weaker than its first form, and not restored:** it avoids the open case of an unready node behind a shared name. `names.test.ts` was not read. |
| `TimesTest` (was `TimestampsTest`), `ReleaseTest`, `TestCredentials`, `S3StoreTest` | The same seed and more cases; a build from a clone that types the README's sale; no look-up of machine metadata | Not reviewed |
| `SickDiskTest.ifTheLaggardHasRebootedTheOthersElectALeader` | The expected failure is now an assertion, with the same limit. | Stricter |
| `ShortTortureTest` | It draws from `v5`, a superset of `v4`, which is the new default. | Not reviewed |
| `ConsumersScenario` (a benchmark) | It measures the sale alone at both ends, and takes the lower p99. Workers must catch up in 30 s under load, not five idle minutes. Its audit covers holds up to the end of the phase with the kill. | As strict, though holds after the phase with the kill are not audited |
| `OwnAuthorityTest`, `PackedEventsTest`, `ClientScenarios`, `OperatorsGuidesTest` | The first is new, and was corrected twice. The others gained checks. | As strict |
| `ForkSimulation`, and `N1` of `lab/blackbox` | They follow the new rule for `sharedThrough`. | As strict or stricter |
| `P149` of `lab/blackbox` | `sharedThrough` may be 3 s short of the fork point. | **Looser,** like the promise |
| `lab/blackbox`'s least counts | Four were lowered from 100 to 20 during a failing run, though only one fell short. | **Looser.** Three are restored. `summaryFiles` stays at 20; at 100, `B2x3` would fail with 69 and 71 files. |
| `CompressedBatchTest`, the import's hash | Pinned anew twice, each time with a change of format 4 | As strict. The case that packs while it gathers had become **looser, and is mended.** |
| `FrameCompressionTest`, `CompressionTest` | The first had lost its threshold of 128 KiB, and the second a case of format 4. | **Looser, and mended** |
| `ExpensiveQueryTest` | See the section before. | As strict in what it compares |
| `FILTER_MISSES_KEYS`, `DIRECTORY_MISSES_TAGS` | The planted bugs are grosser. | **Not mended.** Nothing shows that a passing miss, or a wrong tag filter alone, is caught. |
| The views' `LayeringTest` | It allows the driver's subpackages. | As strict: the driver stays confined to one class |
| The log's `SickDiskTest` | 908 bytes, where it had 400 | **Still looser** |
| The independent check's balances, and `lost` in `check.py` | Both were mended; balances are now folded by append. | Right, and as strict |
| `FrontsTest`, a front whose reads hang | Once the front answered rightly, but by itself. By reading, the page had come back into memory during the set-up. That step is now last. | Same assertions and limits. Not reviewed |
| The fault run's `Forgery` | It [skips a futile search](bugs/forgery-searched-in-vain.md), in which a run of seed 288602644 had stuck. | As strict up to `v6`. In `v7` most forged batches change their length, which is easier to notice. |

No second reader has checked those mends, or the reviews' own new cases.

Seed 90139103 of `v7` broke `ANSWERED_IN_TIME` once, at a load average of 294, where a thread waited 2.8 s for a core. No test was
changed for it, and it was not run again.

## Since `1bd8f769`

These changes were made against intermittent failures. A review that wrote none of them judged each by reading alone.

| Test | What changed | Verdict |
|---|---|---|
| `ReadCostTest`, new keys | It builds its own index, whose filter grows only after the burst. | As strict: the same limit of two. The filter's last page is now always two fifths full, so no fuller one is tried. |
| `FrontsTest`, a front whose reads hang | The front has no memory for its directory and no scrubber. | As strict. It now asserts that the page is cold. |
| `SequencerTest`, a wide clause | The least of 100 calls replaces the second call. | The same ratio, against a baseline that is no slower. It no longer bounds a call that is still interpreted, which nothing promises. |
| `CostlyClauseTest`, `AgainstPlainScanTest`, `ScriptedNode`, `Toolchain`, `SuiteTest`, `ShortTortureTest`, `PromotionTortureTest` | Shared code, and clearer failures | As strict |
| `HttpOverloadTest` | The last request waits for the other loops' appends. | As strict: its own loop serves nothing during that wait. |
| `DisputedIndexTest` | It waits until the front has the seat in memory. | As strict: that is its premise. |
| `FairPoolTest` | 150 calls replace 1.5 s of them. | As strict |
| `HistoryTest`, `LaggardTest`, `SealTest`, `TestCluster` | A hand-over or an addition in the set-up is asked for again. | As strict in what they examine. They no longer notice a first attempt that fails. |
| `SickDiskTest.alsoIfTheLaggardStartsWhileItStillLeads` | The laggard starts once the probe has hung, not before. | The same assertions, but **a little narrower:** nothing asserts that the hung node still leads by then. |
| `PlantedBugTest`, the two bugs of the window | `FOLLOWER_LAGS` replaces `SLOW_DISK`, and the sum overlooks only charges. | As strict on the checker. They no longer show that a slow disk brings these bugs out. |
| `PlantedBugTest`, the three bugs of the index | Their nodes keep no flushed memtable, and the filter's pass every audit. | As strict on the checker, but **easier for the load.** Seed 496997647 showed that a short run of ordinary nodes can miss the promise that a broken filter is meant to break. |
| The fleet's audit | It waits for the voters' commit index, not only the head. | As strict. It would still compare different entries if a call committed after that index was read. |
| TypeScript's scripted tests | Their clock stands still while the process stalls. | As strict: the same limits. They no longer see a client that blocks its own event loop. |
| `NamesTest`, `test_names.py`, `names.test.ts` | Three expected failures became demands. | Stricter, and `test_names.py` has its first form's case back. The refusal of two clusters needs both to answer within a second of each other, so a stall can fail it in Java and Python. |
| `test_names.py`, two slow clusters | The same delays on a played clock, and a case on real servers for when replies came | As strict in its two halves. No case now joins them in the asynchronous client. |
| `ViewHistoryTest`, a plain vouch | Both survivors have the sales before the kill. | Narrower, but only to what [is promised](../docs/recovery.md#histories) |
| `Browser`, `ConsoleTest`, `TicketsAppTest` | Clicks wait for their element; a case without a leader, and one with an empty name | As strict or stricter. The browser's log is judged as before. |
| `BenchHostsTest`, `ClaimedPorts`, `PostgresServer`, `NodeClassCache`, the suite's `Planner` | Claims of ports, cached classes, fewer threads | No assertion or limit changed. |

### Older changes that had no second reader

| Change | Verdict |
|---|---|
| `lab/blackbox/load.py` since `2f8ca06c` | As strict or stricter. Deadlines and the old clients' rates are unchanged. Digests, reasons and final logs cover more. Bulk events are larger, to keep their size once compressed. The rush and the checkout are additions. Only L2 settles unknown appends early. |
| `wire.py` | As strict: it only gains fields, and still never retries. A block's events are compared without their writers. |
| `schedules.py`: F5, R, X1, XF and D9 may vouch | **Looser, like [the promise](../docs/guarantees.md#where-the-cluster-waits).** The first four vouch only after a sound voter's reboot, 20 s without service, and a status that asks for it. Those 20 s then do not count. |
| `schedules.py`: XV, `vouch_if_asked` | XV no longer adds a removed id again, and demands its refusal. The second is stricter. |
| E4's tripled checkout | Accepted. The run had failed only its own guard of 20 pending follow-ups, which stands, and no limit on the store moved. The first form was never committed, so the rest of its load could not be compared. |
| `summaryFiles` | **Restored** to 100 in B1, B3 and B4, whose recorded runs under the present load have 149 or more. B2 keeps 20, since it ends with about 70. Nobody else has checked this mend. |
| `P149` | Right for the documented rule. The fork point itself is held as before. |
| The log's `SickDiskTest`; `ReadCostTest`, tags | Still looser, and not restored. They state what today's design reads, so only a change to the store can bring the old limits back. |
| `FILTER_MISSES_KEYS`, `DIRECTORY_MISSES_TAGS` | Still grosser, and not restored: a subtler bug is sometimes missed by a short run. |

## Since `d09e3105`

Each verdict is that of a reader who did not write the change. The latest reader ran nothing.

| Test | What changed | Verdict |
|---|---|---|
| `UnheardTest`, `WholeOrRefusedTest`, `test_histories.py`, `HistoryScenarios`, `BarePositionTest`, `CutOffSubscriptionTest`, `RejoinRulesTest` | More cases, and expected failures became demands | Stricter |
| `FrontsTest.aFrontThatAgrees…` | After the leader shed part of its burst on starved cores, it resent what was refused as overloaded | Restored, with [a fix](bugs/commits-rested-on-one-index.md) |
| `FrontsTest`, `DisputedIndexTest` | They had lost their assertions on the status | Mended |
| `Groups.throughAFront` | A front's counts are compared, and no longer adopted | Mended: each count is held against the model's, not against a second run of the same code |
| `CheckProgressTest`'s expected failure | Replaced by `CostlyAppendsSettleTest`, since [the fix](bugs/resent-check-shrinks-to-nothing.md) lies outside its model | Shown wrong. The new bound, 40 resends in 80 s, is not relative to the count's cost. The old case's demand that the append settles was lost, and is back. |
| `ReadCostTest`, the log's `SickDiskTest` | Their old limits are back, as expected failures | The old numbers, and the newer limits are still demanded |
| The fault run's `recoversWithin` | After 10 s it mends the bucket for voters that wait for it | Shown wrong: that wait [is documented](../docs/guarantees.md#where-the-cluster-waits). It also did so where a majority could carry on without them, which was **looser, and is mended.** |
| `NewHistoryTest` | It forges its uncommitted sale, since a leader with no follower writes nothing | **Narrower** |
| `EarlierReleasesTest` | It makes the archive's `.kestrel` first | It covers more, but needs the new manual step |
| `RightDiskTest` | The assertion that there is no alarm became an expected failure, and then a demand for the alarm | Stricter, and in three orders of terms |
| `ConnectionOwnerTest` | A revoked token's request stays open for 5 s, not 60 | Looser, as the fix demands. A new test bounds it. |
| `DispatcherSimulation`; `P32` and `load.py` of `lab/blackbox` | The heap's bound goes by the largest share; an ended receipt leaves its key open, so the load does not expect its reuse to be refused | Relaxed with reason. Every other Declined key is tried as before. |
| `PeerFuzzTest` | Moved to bundles | As strict, and it now fuzzes `CONFIRM_FINDINGS` |
| The benchmarks and the shop | They use `inAnyOrder()` | They no longer exercise the client's default |
| `ViewHistoryTest` | It kills the voters without waiting for the survivors again | Restored |
| `IdleConnectionsTest` | After a failure, its floor fell from 250 subscribers to 200, and its append got 60 s | **Looser, and not restored.** `SmallNodeCapacityTest` demands 450 of a real replica. |
| `DispatcherSimulation.feed` | It fires due timers before it measures the heap | Accepted: the dealer's loop does too, and one call no longer fires them all. The heap just before them is not bounded. |
| `HistoryViewTest`, `SilentDuringALossTest` | After an accepted loss a voter stops only for a commit that it saw. It used to stop always. | Reversed with [the fix](bugs/HANG3-silent-during-an-accepted-loss.md). Both sides are asserted, and `RightDiskTest` demands the copy and the alarm. |
| `SickLeaderScenariosTest` | Its second starved leader gets a tenth of a core, and the expected failure is a demand | Stricter. The leader that is slow on a whole core keeps its own case. |
| `ForkSimulation` | Real pledges, leaders that go on selling, and disks from an earlier history. A base runs one vouch at a time, as the real one does. | Stricter, with four more planted bugs |
| `WrongIndexTest`, `DisputedIndexTest`, `TagDirectoryTest`, `WrongIndex` | Forged files are recorded as checked | As strict: a start would now find them before the check under test. New cases leave the record out. |
| `AxonSuiteTest` | One case gets Axon's own markers, with the positions of ours | As strict on positions. It no longer shows that our marker equals Axon's, which it no longer does. |
| `WholeOrRefusedTest` | Its list with an offset no longer has one | Reversed with [the fix](bugs/record-loses-a-subclasss-private-field.md), which refuses such a list |
| `AppendTest`, `AppendOrderTest`, `TurnsTest`, `PromotedRulesTest`, `ReplicaCertificateTest`, the clients' tables of unheard addresses | They demand an order or a refusal that they did not | Stricter |
| `KafkaRelayTest` | Its reader drops repeats by key and history | As strict: the old case has one history |
| `AnyMatchTest`; two scripts of `lab/known-bugs` | Deleted, with its class; with their bugs | Sound. `SmallNodeCapacityTest` and `RestoreDefaultsTest` have the scripts' cases. |
| `ClientGuideTest` | Three cases moved to `ModellingGuideTest`, with the guide's new checkout | Stricter: each old demand has a counterpart |
| `LEADER_SKIPS_THE_CHECK_OF_A_FRONTS_HEAD` | Replaced by `WRONG_INDEX_IS_LEFT_ALONE` | Sound: the leader judges only its own findings, so the old bug changes no answer by itself. The new one tries another promise's checker. |
| `RULE_APPLIES_LATE`, `DIRECTORY_MISSES_TAGS` | Each switches off a new guard that would notice it | As strict on the checker |
| The fault run's last calls, and three more turns of `STALLED_ROUND` | New, with dice of their own | Stricter. Five planted bugs may now be caught by those calls, so nothing shows that the random load catches them. |
| U1 and U2 of `lab/blackbox` | They start on `d09e3105` in format 4, not on `2f8ca06c` in format 3 | Right, since this build does not talk to that one. But **narrower:** they no longer anchor an earlier log under faults. |
| The tests of exports, promotions, clocks and tokens; `DamageTest`, `PowerLossTest`, `HelmPodsTest`, `ListenerTest`, `MemoryStore` | New fields, flags and names | As strict |

### The tests that were loosened before `d09e3105`

| Test | Cause | Today |
|---|---|---|
| Five bugs of `PlantedBugTest` | Short runs missed them | [Restored](bugs/planted-bugs-hid-themselves.md#back-to-their-first-form) |
| `PlantedRaces` | It could not be started, and one scene missed its bug | Restored, with a new scene |
| `ViewHistoryTest` | It avoided a bug | Restored |
| `SickDiskTest.alsoIfTheLaggardStarts…` | A probe could reach the laggard before one hung | Restored: it starts under a sitting leader, cut off until the probe hangs |
| `OutgrownDiskTest` | Its cases went with their guard | [Three are restored](bugs/LOSS11-forked-founder-serves-its-fork.md), with the guard |
| The log's `SickDiskTest`; `ReadCostTest`, tags and keys | Blocks, summaries and a growing filter read more | Expected failures, at the old limits |
| `RightDiskTest`, two cases | Those disks look as they would after a power cut | Replaced: a copy and the alarm are demanded. A new id after an unnoticed rollback is an expected failure. |
| `NoMajorityTest`, `SequencerTest`, TypeScript's scripted tests, `CopiedSegmentsTest`, `RejoinTest`'s message | They timed cold code or stalls, or raced their scene | Shown wrong, and replaced |
| `FOUNDED_ONCE`, `P58`, `P149` | A vouch begins a new history | Replaced with the design. `P149`'s 3 s are **still looser.** |
| `awaitHealing`; F5, R, XR, X1, XF and D9 | A reboot beside an empty disk needs a vouch | **Still looser,** like the promise. Up to 60 and 20 s do not count. |
| `RandomFaults`, both `RejoinTest`s, `HealingTest` and the others that had such a reboot | The same | **Still looser:** an old disk, kept seals, a vouch, or faults in turn |
| `ChangedRecordTest`, `LaggingMarkTest`, `EarlierVotersTest`, `TwoLocalClustersTest` | Cases went, or were reversed, with their guards | **Still looser.** The last one's stranger is an expected failure of `UnheardTest`. |
| `Forgery` | It copied neither writers' names nor an append's further parts | Restored, and `ForgeryTest` demands the length. No run of `v7` with it is recorded. |
| B2's `summaryFiles` | The schedule was too short for 100 | Restored: it plays its delays twice. No run of that is recorded. |
| `HistoryTest`, `LaggardTest`, `SealTest`, `TestCluster` | A step of the set-up can fail on busy cores | **Still looser** in the set-up only |
| The suite's watchdog | The analysis needs over 16 minutes | **Still looser:** 30 for every test |

### Those that failed now and then

[The runs](intermittent-tests.md) are recorded apart.

| Test | Cause | Today |
|---|---|---|
| `PlantedBugTest`'s three thin margins; `PlantedRaces` | Only chance made the calls or met the stall | Stricter: the run makes them, and has more turns. Seeds are still random. |
| `PlantedPauseTest` | One election may be soon enough, and waits for a core excuse a pause | Shown wrong, and replaced: 30 s, not 3. **Looser below eight cores,** where its rate falls. It can still miss on full ones. |
| `ShortTortureTest`, `PromotionTortureTest` | A silent bucket; none found | The first is replaced, as `recoversWithin` above. The second is unchanged. |
| `NamesTest`, `test_names.py` | A host that is a second late counts as dead | Shown wrong, and replaced |
| `BenchCommandTest`'s fleet | It compared different entries | Shown wrong, and replaced |
| `TypeScriptClientTest` | [A refusal taken for Unknown](bugs/typescript-takes-a-refusal-for-unknown.md). That of `OTHER_HISTORY` is only inferred. | Unchanged; the client was fixed |
| `ArchiveCatchUpTest`, `HttpReadTest` | [Bugs](bugs/garbled-answers-get-too-few-tries.md) of [the store](bugs/stuck-subscribers-get-a-read-refused.md) | The store was fixed |
| `RightDiskTest`, `FrontsTest` | A leftover entry, and a page back in memory. Both are inferred. | Set-ups replaced, with the same assertions |
| `ReadCostTest` | The filter's growth | An expected failure |
| `HttpOverloadTest`, `DisputedIndexTest`, `FairPoolTest`, `ConsoleTest`, `TicketsAppTest` | Races in the tests | Shown wrong, and replaced, as judged in the section before |

## Since `01579143`

Each change was read by someone who had not written it. Tests that only gained cases, moved helpers or were formatted are left out.

| Test | Change | Verdict |
|---|---|---|
| `ModellingGuideTest` | A follower is killed before the last booking | Stricter: that commit is now one that the disks do not prove |
| `LogOwnerTest`, `VouchTest`, `OwnerlessLogTest` | A log that never had an owner lacks the new `log/owned` too | As strict, but for a foreign log that has lost only its owner. That case is restored, and passes. |
| `PledgeTest` | Repeating the command no longer gets past the refusal | Stricter |
| `RightDiskTest.assertACopyHoldsEverySale` | It passes over a kept copy of exactly the other side's sale | Shown wrong, and replaced. The copy of the four sales, and its state, are demanded as before. |
| `HelmChartTest`, `SecondRegionGuideTest` | Replicas have certificates of their own | Stricter |
| `DeliveryTest`, `DispatcherSimulation`, `RunningHandlersTest` | New cases and a new invariant; the worker echoes its confirmation | As strict or stricter |
| `FlippedMemoryTest` | More seats, fields and answers. An expected failure became an assertion. | Stricter |
| `FollowUpsTest` | The hold is 5 s, not 3, with the same second of slack, and restarts are added | As strict or stricter |
| `IdleConnectionsTest` | Its floor and timeout are back | Restored |
| `TagReservationTest`, `MemoryStore` | A tag under no rule; a store with ancestors, or no leader | As strict |
| `OverloadTest` | Its fake node answers each call when it is ready | As strict: the same assertions and limits |
| `PromoteTest`, up to `acd71a77` | Helpers moved to `PromotionFixture`, and cases were added | Stricter |
| `TicketsAppTest`, up to `acd71a77` | Standing tickets count towards a fan's six, so nobody buys 35, and the exact counts rose | No test was left with the price of several tickets. Restored: two cost €40, and leave €210. |
| `ChargedMemoryTest` | Its stall takes flat groups, and a case that stores its load does not count | At least as strict |
| `FollowUpsTest.stepBackFor` | The clocks step once every voter has the first event | The same assertions. It no longer meets a voter whose log is empty. |
| `SpringHandlersTest` | Callbacks may be heard more than once, and one `persist` is a `merge` | The guide allows both. **Looser than it could be:** no case with a batch of one demands exactly once. |

## With entry format 6

`EndedEpochTest` and one case of `CommitPathTest` held the commit loop in mid-round through `writableFormat`, which only that loop asked for there. That call went with the
checks for old formats, and readiness now asks too. So the hook stopped the test's own thread, and a full run hung. They now hook the wall clock, on the commit loop's thread alone,
and an append with a past deadline stalls the round in place of an `abandon`. Both close a key. The assertions are the same, and can hold only if the old epoch's round takes the late append.
With `Epoch.hasEnded` made false, four of the nine cases fail. The three of that scene do not, since their round has a batch of its own.

Each independent check of the other fixes has its verdicts on their changed tests.
