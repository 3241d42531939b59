# Journal

One entry for each decision: the problem, the options, why one was chosen, and the wrong guesses. Figures are those of the
day, and many are rough. [Performance](../docs/performance.md) has the ones to quote.

## Old and new names

Entries keep the words of their day. Since `4f49d9d` the folders, the packages and many classes have [other names](names.md).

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

## Appends

- [commit-path](commit-path.md): conditions are checked in a small window, and the index only follows
- [limits-and-rules](limits-and-rules.md): balances checked at the commit, and why a Declined is written down
- [hot-show](hot-show.md): 50,000 buyers on one tag, with turns, groups, a gate and waves
- [turns](turns.md): how the losers on a hot tag take turns
- [overload](overload.md): what happens when more is asked than can be done
- [tail-latency](tail-latency.md): where the slowest appends spent their time
- [gains](gains.md): ten steps timed against their parents, and which of them show
- [warm-up](warm-up.md): why a first hot show and a new leader are slow, and how every node comes by an ahead-of-time cache
- [first-version](first-version.md): the first version that sold tickets, against which later ones are measured

## Storage

- [log-format](log-format.md): one set of files as both Raft log and event store
- [index-layout](index-layout.md): a tag's history is one point look-up
- [index-stubs](index-stubs.md): an active tag's counts stay in memory, current with every flush
- [index-compaction](index-compaction.md): why the index compacts in tiers
- [thirty-billion](thirty-billion.md): random keys, open files, filters and scrubbing on a log that long
- [long-log](long-log.md): 100 million events with cold caches, and reading it all
- [compression](compression.md): old segments are replaced by one rename, and made plain again for any write
- [healing](healing.md): repair in place, entry by entry
- [importing](importing.md): an import writes the log and the index once, and keeps no bookmark
- [backup](backup.md): a backup is the committed batches, byte for byte
- [archive](archive.md): a continuous backup that any voter may write, with no lock and no manifest

## Replication

- [consensus-library](consensus-library.md): four libraries tried, and why SOFAJRaft
- [histories](histories.md): accepting a loss, noticing forks, and ignoring other clusters
- [rejoin-rules](rejoin-rules.md): coming back safely with an old or empty disk
- [seal-and-floor](seal-and-floor.md): restarts and laggards that stop nothing
- [versions](versions.md): agreeing on a protocol and a format
- [failover](failover.md): changing leader quickly, and only when needed
- [consensus-core](consensus-core.md): elections and fitness to lead as state machines, their simulation and mutation tests
- [sequencer-mutants](sequencer-mutants.md): what the simulations of the sequencer missed, and why the remaining mutants are harmless
- [catching-up](catching-up.md): feeding a voter that is far behind, without slowing commits
- [subscriptions](subscriptions.md): one pass over each batch, for all who wait
- [views](views.md): read views in the user's database, and why one row makes them exactly-once
- [costly-queries](costly-queries.md): a long walk keeps its thread, and takes turns
- [copying-files](copying-files.md): taking segments and an index from another voter, and whom to believe
- [read-replicas](read-replicas.md): a tree that arranges itself
- [small-nodes](small-nodes.md): staying within 200 MiB, and refusing work rather than dying of it

## Clients and operators

- [memory-account](memory-account.md): one account for what requests hold, and our own HTTP/2 server
- [front-door](front-door.md): a batched gRPC stream, and HTTP beside it
- [client](client.md): failing over without a storm
- [client-path](client-path.md): a final "no", one limit on calls in flight, and less garbage
- [client-cost](client-cost.md): what a call costs the client, and its own gRPC transport
- [python-client](python-client.md): one copy of the logic for two APIs, and the scenarios that all clients share
- [typescript-client](typescript-client.md): the same answers from a small client, and three things that a new user met
- [example-application](example-application.md): a seat map that a newcomer can open and copy
- [shading](shading.md): a client and a test node that clash with nothing, records, and Spring Boot
- [umadb-layer](umadb-layer.md): serving UmaDB's clients, which send no key
- [security](security.md): where tokens live, revoking them on open streams, web pages, private files and the audit log
- [monitoring](monitoring.md): metrics and a console that fit a small node, and how it explains an append
- [forgetting](forgetting.md): why forgetting a fan is a recipe and not a feature

## Evidence

- [torture](torture.md): judging every answer against the final log
- [fault-runs](fault-runs.md): the seeds, counts and failures of every independent check
- [late-answers](late-answers.md): where answers waited when the cores were full
- [cold-restart](cold-restart.md): why a small cluster that was restarted under load did not come back
- [page-cache-reads](page-cache-reads.md): how an event loop reads the log without waiting for the disk
- [starved-cores](starved-cores.md): who gets the few commits of a starved leader
- [bugs](bugs.md): each bug that a fault test found, and the test that keeps it away
- [benchmark-driver](benchmark-driver.md): holding a stated load on a stock that is selling out
- [earlier-runs](earlier-runs.md): the figures of earlier builds, for every scenario
- [local-cluster](local-cluster.md): real processes on one machine, with no orphans
- [names](names.md): folders that show the architecture, and the field's words for our metaphors

## Experiments and paths not taken

Nothing here is part of the build.

- [spikes](paths/spikes/README.md): the throwaway programs that chose the design
- [rejoin-extended](paths/rejoin-extended/README.md): a model of the rejoin rules
- [rejoin-seal](paths/rejoin-seal/README.md): that model with the seal and the floor
- [index-levelled-compaction](paths/index-levelled-compaction/README.md): the compaction that lost
- [io-uring-client](paths/io-uring-client/client.patch): the client on io_uring, which saved nothing
- [prepared-files](paths/prepared-files): a probe of what a sync costs
- [larger-stubs](paths/larger-stubs/index.patch): a larger cache of active tags, not yet adopted
- [segment-copy](paths/segment-copy/README.md): catching up by copying files
- [import-source](paths/import-source/Source.java): the lines that imports were timed with
- [spare-cores](paths/spare-cores/README.md): catching up at idle priority
