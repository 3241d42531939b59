# Folders and names

At `4f49d9d` a reader who knew Raft and RocksDB could not search the code for "pre-vote", "ReadIndex" or "memtable". Fourteen modules
lay side by side, `index` had 60 classes in one package and `log` 51, and cycles joined the packages of `node`, and those of `cli`.
A node did not start without the benchmarks' jar, so a release carried the fault harness and a PostgreSQL driver.
[The table](#old-and-new-names) has the new names. No format on disk or on the wire changed with them.

## Choices

- **A module's root package is its top layer,** where reading starts, and shared types lie below it (`node.api`, `index.api`, `cli.common`).
  With the shared types in the root instead, fewer imports would have changed, but `SegmentLog` and `EventIndex` would be hidden in a corner.
- **The split cost visibility.** Whatever is now used across packages had to become public. The compiler's own references decided
  what, so nothing else did. Other modules can now reach more of `log` and `index` than they should, and no test forbids it.
- **The lab's commands plug in** through a `ServiceLoader`, so there is one main class and one launcher. A second main class would have
  needed the launcher, the nodes that the lab starts, and the tests to know which to call.
- **A release drops links to the journal** and the sources, and names the file instead. Shipping the journal would have brought the code of every spike with it.
- **Names that scripts can see stayed:** `rebuiltSidecars` and `waitingFor` in the status, the file `log/seals`, and every metric.
- **The quick loop leaves out a tag,** `slow`, and not whole modules, so that the tests of the layering and the documents stay in it.

## A wrong guess

`index.rocks` was meant to be the only package that knows RocksDB. A test of that failed at once: `RocksDBException` is part of
`IndexStore`'s interface, and the flusher catches it. The rule stays at the level of the module.

## Old and new names

Entries keep the words of their day. Since `4f49d9d` the folders, the packages and many classes have other names.

| Then | Now |
|---|---|
| Folders `model`, `protocol`; `client` | `api/…`; `clients/java` |
| Folders `sequencer`, `log`, `index`, `consensus`, `node`, `gateway`, `cli` | `server/…`, with the tests and the lab's commands of `cli` in `lab/cli` |
| Folders `disks`; `lab` | `lab/disks`; `lab/harness` |
| Packages `lab.cluster`; `lab.secrets`; `gateway.door` | `cli.local`; `cli.credentials`; `gateway.call` |
| Pulse, echo, canvass, door | Heartbeat, its response, pre-vote, the gRPC or HTTP server |
| Part, stub, merge, sidecar, a segment's seal | Memtable, summary in the tail cache, compaction, offset index, segment digest |

| Classes that were in | Then → now |
|---|---|
| `cli.remote` | Connection → ConnectOptions, Operator → AdminCall, Survey → ClusterProbe |
| `consensus` | AwakeClock → PauseAwareClock, Bookkeeper → Checkpointer, Canvass → PeerPoller, Chore → BackgroundTask, Context → VoterContext, Diagnosis → NotReadyMessages, Echo → HeartbeatResponse, Elector → PreVote, Founding → Bootstrap, Hindrance → NotReadyReason, LeaderWatch → ElectionTimer, Leadership → Leader, Listener → CommitListener, Outcome → AdminReply, Promptness → SlowLeaderDetector, Pulse → Heartbeat, ReadRounds → ReadIndexBatcher, Report → PeerStatus, Search → LeaderSearch, Self → LocalVoterState, Supervisor → ConsensusTicker |
| `consensus.peer` | Incoming → InboundConnection, Outbox → FrameQueue, Outgoing → OutboundConnection, Packing → FrameCompression, Strangers → PreAuthConnections |
| `consensus.raft` | Applier → RaftStateMachine, CatchUpPace → CatchUpRateLimiter, Durability → DurableIndexTracker, OpenNode → JRaftInternals, Rehearsal → LeaderClassPreloader, Services → ConsensusServices, Surroundings → RaftHost |
| `consensus.rejoin` | Credentials → Incarnation, Grants → VoteGrants |
| `gateway.access` | Entrance → AccessControl, Lobby → PreAuthLimiter, Pass → TokenState |
| `gateway.door` | Budget → MemoryAccount (in `node.admission`), DeclinedException → AdminRejectedException, Desk → AdmissionControl, Scale → SizeEstimator |
| `gateway.grpc` | Decoder → RequestParser, Envelope → RequestsReader, GrpcDoor → GrpcServer, Outbox → ReplyBuffer, Pieces → PageSplitter, Request → ExchangeRequest, Rota → FairScheduler, Ticket → PendingRequest, WireScale → WireSizeEstimator |
| `gateway.http` | Answers → HttpAnswers, Connection → HttpConnection, HttpDoor → HttpServer, JsonScale → JsonSizeEstimator, Rehearsal → HttpWarmUp |
| `index` | Buckets → BucketCache, Checkpoint → IndexCheckpoint, CompactionPace → CompactionRateLimiter, Database → RocksStore, Evaluation → QueryEvaluation, FlushPace → FlushRateLimiter, FrozenPart → ImmutableMemtable, Growth → ArrayGrowth, KeyHorizon → RecentKeyFilter, Manifest → RocksManifest, Memory → MemtableList, MemoryPart → Memtable, MemoryRun → MemtableRun, PartWriter → MemtableWriter, Run → PostingRun, Scrubber → IndexScrubber, Sealing → TailSealer, SeenTerms → TermBloomFilter, Stubs → TailCache, SweepMark → TailCompactionMark, Sweeper → TailCompactor, TableCheck → SstCheck, TableFile → SstFile, View → LayeredView |
| `lab.bench` | Absence → CatchUpPlan, Agenda → TimerWheel, Doubter → CatchUpReader, Havoc → FleetFaults, Manner → BuyingStrategy, Meeting → HostBarrier, Switchboard → NodeProxies, Till → MeteredClient, Witness → SubscriberDigest |
| `log` | Catalog → SegmentCatalog, LossNote → DataLossMarker, Patch → HolePatch, Recovery → RecoveryResult, Redo → RedoRecord, Room → DiskReserve, SealWalk → SegmentDigestResolver, Seals → SegmentDigests, Sidecar → OffsetIndexFile, TailFile → ActiveSegmentFile, Trails → SequentialReadDetector |
| `log.backup` | Manifest → BackupManifest |
| `node` | Assembly → NodeRuntime, Heap → HeapLimits, Presence → PingResponse, Restoration → BackupRestorer, Room → DiskFullRetry |
| `node.commit` | Doorman → FollowerPrecheck, Beaten → ConflictedAppend, SlowLane → LargeAppendLimiter |
| `node.heal` | ChainWatch → ChainVerifier, Mender → LogRepairer, Remedy → Resync, ScrubPace → ScrubRate, Testimony → ChainReport, Throttle → ReadThrottle, Verdict → ChainVerdict, Voters → RepairPeers, Witness → RepairService |
| `node.read` | Export → LogExport, FreshHeads → ReadIndex, LongWalk → BackgroundScan |
| `node.state` | BatchesAhead → BatchPrefetcher |
| `node.tree` | Branch → SubtreeSummary, Dispute → DivergenceResolver, FeedAnswer → FeedResponse, Fields → TreeCodec, Follower → ReplicaFetcher, Headway → SlowParentDetector, Outlook → ClusterView, Place → TreePosition, Supply → FeedSource, Tail → ReplicaLog, Tree → ReplicaTree, VoterSupply → VoterFeedSource |
| `node.watch` | Survey → StatusCollector, Traffic → CallCounters |
| `node.work` | StandIns → SpareThreads |
