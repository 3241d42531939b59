# Reviews of the fixes since `2f8ca06c`

Each fix had a review that wrote none of it. The review read the code, tried to break it on real processes, and judged each fault test that had been changed or
deleted. No review lost an acknowledged event. They found one handler that took effect twice, two commands that could reach another cluster, one wedge, and several
outages; each has its file in [bugs/](bugs). Several tests had become weaker, and were restored. Those that are still weaker are in bold.

The machine's load was 100 to 200 throughout, on 32 cores, so nothing here says anything about time.

## Who may vote

### What changed in the tests

Because a cluster of one or two no longer grows, nor three shrink. Same faults and checks, set up another way:
| Test | Change |
|---|---|
| OutgrownDiskTest, EarlierVotersTest, HistoryTest.aFounderThatOnceVotedAlone..., MembershipTest.aFounderThatWasOnceAlone..., LaggardTest.aLaggardDoesNotClaim..., LostSaleScenariosTest.afterAnAcceptedLoss... | Grown around the limits, as the earlier release did. Two expected failures are now assertions. |
| blackbox M1, O3x1, O6 | Grown by the real earlier release, then upgraded. In O3x1 "first after a power cut" the other two keep their seals. |
| MembershipScenariosTest (6 cases), HungDiskScenariosTest.besideASickDisk..., LeaderTest, MembershipTest (4 cases), SilentNodeTest, UpAndDownTest, FitnessToLeadTest, BootstrapTest | Four or five voters (or three for one), so that the removal or addition is allowed. The same refusal is asserted. |
| MembershipTest.oneVoterGrowsToThree... (both) | Three grow to five, and two founders die. `GrowthTest` has the refusal and the restore. |
| DamageAtStartTest.onAFounderThatWasOnceAlone | Both other founders are replaced, so its command line still names nobody that runs. |
| HistoryTest.anotherClusterOnRetiredMachines..., MembershipTest.aDeadVoterIsReplaced, torture's Operator.replace | `replaceVoter`. Torture still changes in two steps 40% of the time, through four voters. |
| blackbox XV; MembershipScenariosTest and MembershipTest "added again" cases | A new id for the third addition. The old id is asserted to be refused; the two scenarios about a newcomer's backlog use one that was called off. |

Because an empty disk adds nothing. **These are weaker on availability, by design, and no weaker on safety:**
| Test | Change |
|---|---|
| RandomFaults, rejoin/Simulation, torture's awaitHealing, blackbox R, XR, X1, D9, process RejoinTest (wiped witness after a reboot), OwnerlessLogTest | After the faults, the operator vouches for sound disks, only if a voter has lost data and the rest are no quorum (or a status says so). Seeds, faults and limits are unchanged. |
| torture COLD_START_WITH_LAGGARDS, blackbox G2, LaggardTest (aColdStartCommits..., alsoIfVotersThatWereAddedLaterLead; new orWhileOneOnAnOldDisk...), SealAndFloorTest, CampaignTest | The laggard whose floor completes an unsealed quorum has an old disk, not an empty one. The empty case has a vouch, or the others' seals. Torture draws one more die there. |
| consensus RejoinTest (2 cases), StorageBugsOfOtherStoresTest, HealingTest.spoilAnUncommittedEntry... | The sound voters keep their seals. RejoinTest now asserts the wait and its advice. |
| BackupTest.aBackupTakenUnderLoad... | Its power cut and its emptied disk now come one after the other. |
| EarlierReleasesTest, OwnerlessLogTest, LogOwnerTest | They adopt the folders. OwnerlessLogTest adopts the foreign log too, so the other guards are still tested. |

Deleted with what they tested: SoleVoterTest, RecentCallersTest, RefillWithinAStepTest, EarlierVotersScenariosTest, five sole-voter and pair cases of LostSaleScenariosTest, four of OutgrownDiskTest and two of
EarlierVotersTest (a node that has led on an old disk, or heard a caller), two of SparesTest, MembershipTest.butNotASecondFounder..., lab/known-bugs/vote-removed-founder-is-refused.py.
Their replacement is `OldMembershipsTest`: random changes, old disks from any earlier membership, no word from any later voter and no command line, which is stricter than each of them; and `ClusterSizeScenariosTest`.
SparesTest's two expected failures are now assertions.

### The verdicts

| Test | Verdict |
|---|---|
| UpAndDownTest.aClusterThatHasLostAMember... | **Weaker, and hid a bug.** Its case of three is back in `UpAfterAnUpgradeTest`. |
| SealerTest, EarlierSeals | **Weaker:** the annex of a process that died between its renames lost its test, though the code stays. Restored. The layout agrees with `2f8ca06c`'s source. The other deletion went with its feature. |
| RandomFaults | **3 s longer to heal.** The wait now counts against the limit. |
| torture COLD_START_WITH_LAGGARDS | **Up to 60 s longer,** also with old disks, where no operator is needed. Restored for those. |
| torture awaitHealing; blackbox R, XR, X1, D9 | The wait for a status to ask comes on top of the limit: up to 60 s in torture, 20 s in the black box. **Not restored.** The safety checks are unchanged. |
| HealingTest.spoilAnUncommittedEntry, StorageBugsOfOtherStoresTest, LaggardTest, both RejoinTests, OwnerlessLogTest, rejoin/Simulation, CampaignTest, SealAndFloorTest, blackbox G2, O3x1 | Weaker on availability only, as the rule on lost data demands. |
| OutgrownDiskTest, EarlierVotersTest | Stricter on who leads. The deleted cases also showed that a sole voter's old disk which *has* led stops on meeting the others. Nothing tests that now: see below. |
| MembershipTest (both), MembershipScenariosTest, HungDiskScenariosTest, LeaderTest, SilentNodeTest, FitnessToLeadTest, BootstrapTest, DamageAtStartTest, EarlierReleasesTest, torture's Operator, blackbox M1, O6, XV | As strict, at a size that is allowed |
| EarlierVotersScenariosTest, cases of LostSaleScenariosTest, SparesTest and HistoryTest | Checked by their names only, against `OldMembershipsTest`, which was read whole: it covers them. |
| SoleVoterTest, RecentCallersTest, RefillWithinAStepTest | Not read. They went with their code. |
| ChainProbeTest, PreviousReleaseTest | Stricter |
| FeederTest, FeedAnswerFuzzTest, MessagesTest | As strict. Only layouts of protocol 2 went. |

A second reading of the restorations found each stricter than what it replaced.

### What was tried

- Real processes, under a light load, auditing acknowledged keys: a dead voter replaced by a new id at the same address, then the leader replaced, a repeat, a power cut, and the old id refused (1,162 acknowledged, none lost); replacements in a mixed cluster,
  with reboots in the upgrade (1,923, none); seven voters of `2f8ca06c` rolled, one replaced, two removed (4,063, none); two voters upgraded with a reboot, adopted, and one wiped (19, none; the wipe needs an accepted loss, as the earlier arithmetic did).
- New `RandomFaultsTest.norWhileVotersAreReplaced...`: joint replacements amid elections and partitions, with disks from every earlier membership; 400 seeds each for three and five voters. No random schedule of the simulation had made a replacement during faults.
- A refilled voter of a grown cluster, killed before its next checkpoint, might be refused as outgrown. It could not be reproduced (probably its floor protects it), so nothing was changed.
- The fifth voter under a change of leader was read, not run: the joint entry is written only after the barrier, so a later leader needs no rule.
- The JUnit node and compose.yml were read, not run. The first always founds afresh. The second has no seals, so recreating all three on the new image needs `member adopt` in each.

### Left open

- A cluster of one or two, run by hand with a stale `--voters`, stops at the upgrade until that is corrected. Overlooking removed founders would let an old folder lead after growth by a restore.
- By reading: a sole voter's old disk that is adopted wrongly, or that still has the earlier release's seal on a former machine, leads alone if its `--voters` names nobody else. `2f8ca06c` made it listen first, and stop on meeting the others; that code is deleted.
- By reading: `member adopt`, run while the earlier release still runs, leaves its request in `log/` until the upgrade, so snapshots from that time count as adopted.
- By reading: an id that `2f8ca06c` added and removed can be added again at the same address, since its checkpoints name no retired ids. No harm was found.

## Histories, the archive and cut suffixes

### What changed in the tests

| Test | Change, and why it is as strict |
|---|---|
| ProvenOldDiskTest: the expected failure | Now passes: new id, the sale's buyer may not follow, the witness stops. |
| ProvenOldDiskTest: oneSeal… | The plain vouch is now refused, where it was taken and had no effect. |
| ProvenOldDiskTest (witness, emptied), HistoryTest.aFollowerOnAnotherFork | They need a fork within one history, which a vouch no longer makes. `TestCluster.trustWithinTheHistory` does what the old vouch did; assertions unchanged. |
| HistoryTest.theOthersBeginNoHistory… | Waits for another wording. |
| EarlyVouchTest; SupersededProcessTest.anOperatorsWordCovers… (deleted) | The second vouch is gone: the same setup must now commit after one. |
| RejoinTest (consensus), SickDiskTest | Follow into the new history before the same assertions. |
| RejoinTest (processes), starting voter | Expects the new history's message, not one line a voter. |
| HistoryViewTest: two cases on who begins | Moved to VouchSurveyTest, with more. |
| simulation NodeProcess.vouch | Raises the standing itself, since Rejoin.vouch is gone; same seeds and faults. |
| Axon EngineTest: reset after a restore | A real restore, with the lost events later by the clock. |
| HttpReadTest; blackbox doors.py | The new id. |
| torture FOUNDED_ONCE; blackbox P58 | The id may change, but only along one chain of plain vouches, with no more forks than vouches. Two new lies in CheckerTest. |

| Test | Change | Why it is as strict |
|---|---|---|
| BehindTheArchiveTest.aVoterThatCannotReachItsArchiveDoesNotSellTheSeatAgain | Expected failure -> assertion | Same setup. Now also: the sale is refused, the status names the cause and the command, and the verdict follows. |
| RightDiskTest.alsoIfItsOwnLeaderWasTheLaterOne, alsoIfItHasRebootedSince | Expected failures -> ifItsOwnLeaderWasTheLaterOneItGivesWay..., ifItHasRebootedSinceItKeepsACopyOfThem | They asked that the disk not give way, which cannot be had. They now ask what the design promises: every sale is in the copy; the first also the alarm, through a reboot, until cleared. |
| RightDiskTest.goOnWithoutN1, BehindTheArchiveTest.goOnWithoutTheOnlyVoterThatReachesTheArchive (setup) | Three snapshots elect a leader and one then leaves, in place of two that were vouched for | A vouch now begins a history, which would fence the right disk and skip the case. The same wrong majority in the same history results. Assertions unchanged. |
| RightDiskTest.goOnUntilTheVerdict, BehindTheArchiveTest.sellAndGoBackToSnapshots (setup) | The wrong disks first run once without `--archive` | With it they now elect nobody. They gain the same later barriers as before. Assertions unchanged. |
| RightDiskTest.aReadReplicaKeepsItsLogAndAnswersNothingFresh... | The archive is moved away, in place of a proxy that held back the judge under an elected leader | That leader can no longer exist. The same assertions, before and after the verdict. |
| RightDiskTest.aWrongDiskThatMissedTheVerdictDoesNotLeadTheRightOnes, BehindTheArchiveTest.twoRightDisksOfThreeAreEnough... | A plain vouch was added; the second expects a child history by vouch in place of the same id | A voter that lost data now adds nothing to a quorum, so two unsealed disks need a vouch. Every sale must still be kept on every voter. |
| ArchiveTest.anArchiveThatHasVanishedIsReportedAndNotBegunAgainUnasked | Its last step takes a new place, in place of deleting `archive-seen` | The feature went. It still restores all 300 events, and now also requires the old place to stay empty. |
| lab/known-bugs/hang-sealed-voter-waits-to-stand.py | Deleted for ArchiveTest.anOrdinaryRestartDoesNotWaitForABucketThatStalls | The script passed wrongly on busy cores. The test uses no clock: a restarted majority must serve with a stalled bucket, and never say that it waits for the archive. |

### The verdicts

| Test | Verdict |
|---|---|
| ProvenOldDiskTest (4 cases), HistoryTest, EarlyVouchTest, SickDiskTest, RejoinTest (vouch parts of both), SupersededProcessTest | As strict. `trustWithinTheHistory` gives the same fork within one history; the vouch for one voter at a time, which `oneSeal…` dropped, is in NewHistoryTest. |
| simulation NodeProcess.vouch | As strict: the same standing, with no id to fence anyone. |
| Axon EngineTest, HttpReadTest, doors.py | Stricter, or only the id's form. |
| torture FOUNDED_ONCE | As strict as the design allows: one chain of plain vouches, no longer than the vouches injected. |
| BehindTheArchiveTest (all listed), RightDiskTest (setups, replica case), ArchiveTest.anArchiveThatHasVanished… | As strict. The setups reach the same wrong majority, and the assertions stand. |
| RightDiskTest, the two expected failures | They ask less than the skipped wish (the disk gives way), but what V4 asks, and they now assert. |
| hang-sealed-voter-waits-to-stand.py -> ArchiveTest.anOrdinaryRestart… | Accepted. It has no bound of 4 s, but fails on any status that names the archive, which that wait always does. |
| Not checked | blackbox P58, HistoryViewTest's cases that moved to VouchSurveyTest |

### What was tried

1. Seed 41, INVALID_IS_TRUE. No event was lost (DURABLE and ONE_ORDER held), the fork point was right, and so was the checker. The client took a position of the NEW
   history, which its caller had from another client, for one of the old. That was first fixed for running clients. The same fault remained, and for good, in a client
   that had been idle; fixed in Java, Python and TypeScript.
2. A false plain vouch whose base ends with uncommitted events CANNOT be closed on the server. Take a base whose last events are on no other running disk. In one world the
   missing leader committed them and a reader saw them; in the other they were replaced, and the reader saw the replacements. The disks, the word and the reader's checkpoint
   (history, position) are the same in both. Stopping both would stop nearly every client after a true vouch under load. Closing it needs a term or hash with every position
   in answers, view checkpoints, Axon tokens and event ids. That belongs in the rebuild of the request path. Keep it as a known limit.

| What | Result |
|---|---|
| About 20 true vouches in a row on two real voters, under load and with an archive, with a kill or reboot of one or both 0 to 1.5 s after the command | At most one more vouch each time. One client carried on throughout, every answer matched the log, the archive caught up, and the third voter followed across all forks. |
| The same with a leader that still leads | Not reached: it steps down before a JVM has restarted. |
| A voter with a stale event reboots after the base has entered the history | WEDGED, with no advice; only emptying it and accepting a loss helped. Fixed. |
| An idle client, then a true vouch | Refused every `after` beyond the fork point for good. Fixed. |
| A voter follows a vouch on `2f8ca06c`, and is upgraded later | It published the fork as an accepted loss, unlike the others, for good. Fixed. |
| `torture --minutes 4 --seed 41`, once, after the fixes to the clients | No promise broken; two vouches hit. Its faults fell at other times than in the run that failed. |
| An `EventSource` that resumes after a restore | It is refused |
| By reading only: a commit in the old history after the pledges; orphan and sibling histories; the archive across two forks and rollbacks to either side; `--parent-dead` on only some voters; a stop during a cut on a full disk; `salvage` | Nothing found |

### Left open, by reading

- Healing's copy in `cut/` is uncompressed, about four times the segments. A fork or a failed anchor early in a large log may never find room; the node then waits, with one line in its log,
  until it is emptied. The others serve.
- A voter that cuts its end to follow a vouch counts as having lost data. If another voter dies before it has caught up, only `--accept-loss` helps, though nothing is lost.
- After a true vouch, a former leader that rebooted with one uncommitted event exits, and its folder must be moved by hand. Documented, and the likeliest new chore.
- A read replica that learns its lineage from a voter of `2f8ca06c` after a vouch keeps that abridged one, and stops readers of the parent history.
- An `EventSource` that reconnects while no node is ready gets 503 and closes (E2), so "carries on" holds only if the page reopens it.

## The entry chain

### What changed in the tests

| Test | Change | Why it is as strict |
|---|---|---|
| lab/known-bugs/hang-changed-membership-stops-elections.py | Deleted | `ChangedEntryTest.theOnlyVoterThatCanBeElectedIsRepairedByOneThatLags` has its case, also for a barrier and with a forged link, and requires the right entry on all three. |
| ChangedRecordTest | Rewritten | Still changes every entry in turn, now in three ways (checksums; its link too; and with no offsets or seals), linked and anchored. The expected failure `norIfNothingOnTheDiskShowsIt` is now among the cases that must pass. The tests of suspects went with them. |
| ChangedEntryTest | Rewritten | The cases of disputes demanded that a voter keep a changed entry and not stand; now it must be repaired, also between two voters. "A change on every voter stops nothing" went: that entry now has no intact copy, and waits like any such. |
| StaleDigestsTest | Replaced by EntryDigestsTest | The same foreign, stale, damaged and missing digests. Its case of two logs with no events withheld entries; such digests are now never used. |
| DigestComparisonTest | Deleted with its class | |
| ForkedFollowerTest.oneThatDiffersOnlyInABarrier... | Replaced by `norDoesOneThatDiffersOnlyInABarrier` | It showed that such a follower counts. Now it must not. |
| LaggingMarkTest.anotherLogsMarkIsNoLoss | Replaced by two tests | **Less available, on purpose.** Only the digests told such a mark from one whose file is gone. It now counts as a loss, and the test requires that no entry is dropped. An older mark is still no loss. |
| LaggingMarkTest.alsoIfTheDigestsAreGone, ForgedHeaderTest | No longer restore the digests; the first deletes the offsets instead | Nothing there reads them. ForgedHeaderTest has one more case. |
| CopiedSegmentsTest.forgeMemberships | Forges the memberships from before the chain only | Those are the ones that need the voters' word. `ChangedRecordTest.aCopiedSegmentWithAChangedLinkedEntryIsRejected` has the others. |
| GuttedFolderTest, FileKind, blackbox G3 | `log/outline` in place of `log/digests`; no `disputed-entries` | The file that took its place, now OPTIONAL (must be reported and healed), where the digests were NONE. |
| ArchiveCheckTest, PeerFuzzTest, torture's SegmentImage | The new lengths of fingerprints and headers | The same bytes are changed. torture's Forgery and Fork are untouched: they write through the log, so they forge every link too. |
| LogSimulationTest | One more test, with links | The old ones draw what they drew. |
| DamageMatrixTest (Damage, DamageTrial) | Its layout of a record has the two links, and "payload" flips the payload's first byte at its new offset | It flipped byte 72 and expected a payload's outcome; that byte is now the header's. Every old case is kept, and the link is one more typical one. `log/digests` stays a kind, seen until the anchor. |

Also in PeerFuzzTest: its sound feed request now has the link, and the pieces that protocol 3 always sends.

### The verdicts

| Test | Verdict |
|---|---|
| hang-changed-membership-stops-elections.py | As strict for linked entries. The replacement's CONFIGURATION case changes the term, not the voters; `membershipsThatLeaveAVoterOutArePutRight` changes the voters, but not on the only electable one. |
| ChangedRecordTest | Stricter for an anchored log. **Had lost** the check of a folder that is not anchored, and falling terms: restored in EntryDigestsTest. **Still weaker**, with the design: an open log that is neither anchored nor has digests no longer withholds an entry by its offsets or by falling terms, and copied segments get no digests. docs/healing.md#limits now says so. |
| StaleDigestsTest -> EntryDigestsTest | **Had lost** "the check of the folder finds nothing" in every case: restored. |
| ChangedEntryTest | As strict. "Old segment replaced where it lies" is the 15-sales case. |
| DigestComparisonTest | Went with its class. |
| ForkedFollowerTest | Stricter in what it demands. It no longer shows that the forked follower is running when nothing commits. |
| LaggingMarkTest | Less available on purpose, no entry dropped. |
| ForgedHeaderTest | Same cases, but only on unlinked records and with a real header after the forgery. New ForgedLinkTest has the rest, and found the second defect. |
| CopiedSegmentsTest, GuttedFolderTest, FileKind, G3, ArchiveCheckTest, PeerFuzzTest, SegmentImage, LogSimulationTest, DamageMatrixTest | As strict, by reading the diffs. |

### What was tried

- Real processes under load, with an archive and compression, from the real `2f8ca06c`: a trial at format 3, a wiped voter refilled and taken back to `2f8ca06c`, the upgrade for good,
  the leader killed as the format moved, a replica left on `2f8ca06c` (names the cause, catches up once upgraded). Four equal outlines; all 3,698 events on every node; the archive restores.
- A second cluster: a follower frozen for 12 s from just after the move, a voter put back to before the move, an empty voter that copies 78 segments, the two segments around the move deleted on one voter
  and damaged on another, then deleted on all three with `outline` and `seals` (repaired from the archive). All 8,574 events on every voter; `verify` clean, running and stopped.
- The log's and the archive's fault tests with every entry linked (a scratch copy): 135 pass; 10 fail because they assume 72-byte headers or link a backup, which never is.
- By reading only: a truncation of the first linked barrier, import, backups, folders before `2f8ca06c` (EarlierReleasesTest has them; not run here).

### Left open

- `2f8ca06c`'s `restore` and `backup --check` refuse an archive of format 4, and write nothing, but say "damaged ... delete that segment". Putting the links last in the names was tried, and failed:
  that release rebuilds a name before it opens it. docs/upgrading.md now says so.
- "Two hours for a billion entries" was measured on plain segments. On compressed ones each header costs a 16 KiB block, and with digests a file open. Not measured.
- A cluster that is held at format 3, or mixed, no longer compares terms, memberships and barriers between voters in `verify`.

## Views, clients, settings and the runner of the tests

### What changed in the tests

- Deleted with H2: H2SavesTest, H2FileTest, BusyH2FileTest, H2CommitsTest, H2RecoveryTest. They tested our patches of H2. In their place: `ViewFaultsTest.onSqliteEachOfManyCrashes...` (150 crash images under load, each
  equal to the log up to its checkpoints), `onSqliteWhileTwoInstancesShareTheFile...`, and `SqliteViewTest.OnlyOnSqlite` (SQLite's own rollback, a full disk, a hung handler). FailuresTest is rewritten for SQLite's result codes.
- `ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled`: same kills and load, on SQLite; stricter, as it checks after each kill that what `await` confirmed is there. `onPostgres...`: unchanged, and now also behind PgBouncer.
- The tests of transactions that end under a handler moved from ViewFailureBehaviour to ViewTransactionBehaviour. They roll back or commit on the pool's real connection, since a statement through `sql` is now refused before it runs.
  The two expected failures have no `abort` any more. `aCommitAfterARollbackIsRefused...` now writes to a table with no trigger, so that it still tests the guard.
- Only on PostgreSQL now: `anotherInstanceTakesOverFromAHandlerThatHangs` (it needs two writers at once; SQLite has `aHandlerThatHangsKeepsOut...`), `aReaderWhoseSnapshotTheSwitchCannotSee...` (SQLite has
  `aReaderWhoseSnapshotIsOlderThanASwitch...`), `aHandlerMayVisitAnotherSchema`. The savepoint cases with nested comments and `$$` are in SqlScriptTest, no longer on a database.
- `aViewWhoseDatabaseHasGoneBack...` deletes its row inside a marked transaction, since the trigger refuses any other. ViewFixture's `MERGE` became `INSERT ... ON CONFLICT`.
- lab/blackbox: Y2 no longer puts H2 on its class path. PROMISES.md: P145 is reworded, and the exception to P93 is gone.
- TwoLocalClustersTest.aCommandThatReachesOnlyAStrangerDoesNotGoThere tested the counting. Now aCommandThatNamesItsClusterAndReachesOnlyAStrangerDoesNotGoThere: same
  faults, the list has its id; more commands, and also a list with only the stranger. It asks for any non-zero exit (2, or 4 beside an empty voter) where it asked for 4 and a
  message; it still checks that the stranger's log is empty, and now its rules too.
- TwoLocalClustersTest.aCommandThatIsGivenAStrangerAndOneSilentAddressDoesNotGoThere (an expected failure) is deleted; the test above has that case, and must pass.
- TwoLocalClustersTest, three others: only the message's words changed ("different clusters"), and `append` prints it as its answer on standard output.
- RestoreTest.aNewClientPinsNothingThatANodeSaysWhichIsNotReady: the node left behind is now a read replica of the restored history's parent, not a voter of an unrelated
  one, which is now another cluster (DiscoveryTest). Same assertions.
- test_retries.py's scripted node and write.test.ts "Invalid does not undo an unanswered attempt": a node that answers OTHER_HISTORY now also shows another history in its
  status, as a real one does, since clients ask it. Same assertions; the TypeScript one also runs with BEYOND_HEAD. FakeNode publishes ancestors, and ends streams at a fork.
- EventTypesTest.aSqlTimestampKeepsItsNanoseconds (an expected failure) moved to WholeOrRefusedTest, and must pass.
- BusyFollowerTest: no longer @Isolated. Its only reason was ports, which consensus `Ports` now claims across JVMs.
- DamagedCluster (DamageMatrixTest): ports from ClaimedPorts, in place of its own copy of that logic.
- Terminal passes RUNTIME_DIRECTORY on; ReleaseTest drops it, and does not copy other tests' build output.
- PreviousRelease, PythonScenarios: prepared once, under a file lock.
- SkipsTest: asserts the reason on the abort, not in a file. The file is gone; the summary prints each skip's reason.
- ShortTortureTest, PlantedPauseTest: run on a quarter of the cores (at least four) of their own, not alone on the machine. The disk is shared.
- Classes run in separate JVMs. In lab/cli, a class's methods overlap only if it takes over 240 s; the overlap now comes from other classes.

### The verdicts

- TwoLocalClustersTest.aCommandThatNamesItsCluster...: WAS WEAKER (any non-zero exit, no message), and hid an exit of 5 from `rule set`. It now asks for 2 or 4 and the message; `verify` beside an empty voter must give 1.
  Its other changes: as strict. The deleted expected failure is covered only for a list with an id, which is A8's design.
- RestoreTest, test_retries.py, write.test.ts: same assertions; the fakes now act as real nodes do. The Timestamp test now must pass: stricter.
- ViewFaultsTest: stricter. Every test name that left the views module was compared: all are of H2, or of its errors in FailuresTest. One has no successor though its code has:
  aPoolWhoseConnectionsCannotBeUnwrappedIsRefused (now PostgresSessions.driverOf). ViewTransactionBehaviour: as strict. The views' LayeringTest: stricter.
- UmaDbTest: stricter (exact heads, and their absence). One deletion: the expected failure of a resend beside `a69ddc4f`, which is right, since that build is refused.
- UmaDbCostTest: as strict; the fields are refused, and the charge must end.
- LayeringTest's exemption for lab.bench.aged: a real loosening, of one package that is in no release (ReleaseTest checks). Acceptable. Its cost is that the index's rebuild must also rewrite that package.
- BusyFollowerTest, DamagedCluster, Terminal, ReleaseTest, SkipsTest: no limit, load or assertion lost. ShortTortureTest and PlantedPauseTest have no diff, but now share the disk. PreviousRelease and PythonScenarios: not read.
- Changed by this review, and stricter by a second reading (but SqlScriptTest, which had none): TwoLocalClustersTest (above); NodeOptionsTest (one case now expects "backslash" for "second '='"; three more cases); SqlScriptTest (runs for each database; the trigger's body is now a case of SQLite only).
- `NoMajorityTest` runs one command before its fault, since each class now has a cold JVM. As strict. It had failed twice at a load of over 120, with Unknown where it asks for Refused.

### What was tried

- UmaDB: 728 reads through PyPI's umadb 0.7.8 on a real node (start x direction x limit x query, with markers, batches of 2): right events, and every head safe. No 0.8 client was to be had, so `after` rests on UmaDbTest.
- Trace context: a new `traceparent` is a duplicate on /v1 and on /dcb with a key. gRPC, the explainer and Java's decide use the same `sameAs` (read).
- Settings: 27 variants of a file; 18 same, 6 refused with their cause, 3 are other cluster names taken as typed.
- EventTypes: some fifty values (maps with odd keys, times, beans, surrogates). Finds are above.
- Runner: the full run at 5b1755c3 found all 430 classes that match Surefire's patterns or hold a test. By reading, a class that dies, runs nothing or fails to load fails the run.
- By reading only, nothing found: PgBouncer, two processes on one SQLite file, the triggers, Python's and TypeScript's discovery, the TypeScript and Python encoders.

## The reviews' own fixes, and the rewriting of index files

A last review read eleven of the fixes above. One gave a wrong answer: `/dcb/append` took two buyers with different `Idempotency-Key`s, equal events and any trace
context for one. That is fixed. It drove the index through a full disk, a failed sync and a kill at each sync of a rewrite, closes, checkpoints, an audit, and a
return to `2f8ca06c`; the index was whole each time. No power loss that drops unsynced bytes was tried there.

Left open, by reading:

- Behind a leftover entry, a right disk still gives way if the rolled-back majority reuses its term and no archive objects. It keeps a copy.
- `kestrel up` goes by the last checkpoint, so an earlier release's cluster that was killed within a second of a removal does not resume.

## Found by the whole suite

| Test | What happened | Change |
|---|---|---|
| `CopiedSegmentsTest.aMembershipThatOnlyTheSourceHasIsNotCopied` | It deleted the source's offsets to hide its forgery. That now makes the source scan the segment, find the forgery by its outline, and repair it before the copy, in three runs of seven. | It keeps the offsets. If the source has repaired itself first, and only then, it sets the scene again. The assertions are the same. |
| `PlantedBugTest`, `REJOIN_RULES_OFF`, seed 192558960 | `Quorum` skipped an empty disk before it asked `trusted()`, which is where the bug is planted. So with a wiped voter there was no bug to catch. | `Quorum` asks in the earlier order, with the same result. The test is unchanged. |
