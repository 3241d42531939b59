package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.kestrel.consensus.core.OutsizeBatches;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.write.KnownCommit;
import io.kestrel.model.UnavailableException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** A running JRaft node, in our terms. Methods take no lock that a disk could hold, unless they say that they block. */
public final class Raft {
    private static final Duration RETRY_AFTER = Duration.ofMillis(50);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(2);

    static {
        JRaftResources.limit();
    }

    private record KnownVoters(ConfigurationEntry source, Voters voters) {}

    final Rejoin<RaftReply> rejoin;
    final ChainProbe chainProbe;
    final ReplicatorReads replicatorReads;
    private final OutsizeBatches outsizeBatches = new OutsizeBatches();
    private final String id;
    private final SegmentLog log;
    private final RaftHost raftHost;
    private final CommitListener listener;
    private final PeerNetwork network;
    private final AddressBook addresses;
    private final Duration electionTimeout;
    private final JRaftInternals node;
    private final DurableIndexTracker durability;
    private final DamagePolicy damage;
    private final VoteAdapter votes;
    private final RaftStateMachine applier;
    private final RaftSender sender;
    private final RaftReceiver receiver;
    private final FloorExchange floors;
    private final ConfigurationEntry firstConfiguration;
    private final long sealedCommitIndex;
    private final AtomicReference<LogPoint> knownCommit = new AtomicReference<>(new LogPoint(0, 0));
    private volatile KnownVoters knownVoters;
    private volatile boolean stopping;
    private volatile long fetchesAgainNanos = System.nanoTime();

    /**
     * Blocks while it reads the log's tail, and then serves peers.
     *
     * @throws DamagedLogException if that must be repaired first. Nothing is running then.
     */
    public Raft(
            DataFolder folder,
            SegmentLog log,
            PeerNetwork network,
            AddressBook addresses,
            Rejoin<RaftReply> rejoin,
            Duration electionTimeout,
            CommitListener listener,
            RaftHost raftHost,
            Executor pool) {
        this.log = log;
        chainProbe = new ChainProbe(log);
        this.raftHost = raftHost;
        this.listener = listener;
        this.network = network;
        this.addresses = addresses;
        this.rejoin = rejoin;
        this.electionTimeout = electionTimeout;
        Identity identity = Objects.requireNonNull(folder.identity());
        Checkpoint checkpoint = folder.bootCheckpoint();
        id = identity.node();
        // Any other empty node learns who votes from the log, and cannot stand until then.
        Voters firstVoters = identity.stage() == Identity.Stage.FOUNDER
                ? Voters.of(identity.founders().keySet())
                : Voters.NONE;
        firstConfiguration = EntryCodec.configuration(0, 0, firstVoters);
        knownVoters = new KnownVoters(firstConfiguration, firstVoters);
        KnownCommit noted = folder.isLogUnproved() ? KnownCommit.NONE : log.knownCommit();
        long notedIndex =
                noted.index() > checkpoint.index() && log.termAt(noted.index()) == noted.term() ? noted.index() : 0;
        durability = new DurableIndexTracker(log, new LogPoint(checkpoint.index(), checkpoint.term()), notedIndex);
        damage = new DamagePolicy(this::isApplying, () -> stopping);
        LogAdapter storage = new LogAdapter(
                log,
                raftHost.sealer(),
                this::onBarrierStored,
                this::beforeCutAfter,
                durability,
                damage,
                this::onFlushed,
                this::onFatal);
        checkpoint.unsealedStarts().forEach(rejoin::onUnsealedStart);
        addresses.learnVoters(checkpoint.voters().all(), checkpoint.index());
        addresses.learnVoters(checkpoint.retired(), checkpoint.index());
        addresses.learnNotes(checkpoint.notes());
        storage.readAfter(checkpoint);
        if (folder.lineage() instanceof Lineage lineage) raftHost.sealer().onLineage(lineage);
        LogPoint sealedAt = raftHost.sealer().start(identity, folder.bootVote(), log, folder::recall);
        LogPoint sealedCommit = raftHost.sealer().lastCommit();
        long held = Math.min(sealedCommit.index(), log.lastIndex());
        sealedCommitIndex =
                Math.max(notedIndex, held > checkpoint.index() && log.termAt(held) == sealedCommit.term() ? held : 0);
        rejoin.onFloorRead(folder.bootVote().floor(), raftHost.sealer().forgotten() != null);
        if (sealedAt != null && identity.lostData()) rejoin.onLaggardsSealMatched(sealedAt);
        else if (sealedAt != null) rejoin.onSealMatched(sealedAt);
        if (sealedAt != null)
            listener.archiveGate().onSealMatched(raftHost.sealer().isCompared());
        rejoin.recall(folder.bootVote().forgotten());
        votes = new VoteAdapter(
                folder,
                raftHost.sealer(),
                log.termAt(log.lastIndex()),
                EntryCodec.peer(id),
                this::beginCampaign,
                this::onFatal);
        rejoin.onStart(votes.getTerm());
        rejoin.setAbstains(!departure().equals(Departure.NONE));
        applier = new RaftStateMachine(
                listener, checkpoint.index(), durability, rejoin, addresses, raftHost, this::onFatal);
        sender = new RaftSender(this, network, addresses, pool);
        node = new JRaftInternals("k" + Long.toHexString(rejoin.incarnation().boot()), EntryCodec.peer(id));
        replicatorReads = new ReplicatorReads(log, node);
        NodeOptions options = new RaftSettings(storage, votes, checkpoint, this::followApplying)
                .toOptions(sender, applier, firstVoters.current(), electionTimeout);
        check(DamagePolicy.failingOnDamage(() -> node.init(options)), "Raft did not start");
        node.avoidCopies(replicatorReads);
        voters();
        receiver = new RaftReceiver(this, node, raftHost);
        receiver.serveOn(network);
        floors = new FloorExchange(this, sender, network, addresses, pool);
        floors.serve();
        pool.execute(() -> LeaderClassPreloader.run(node));
    }

    public long term() {
        return votes.getTerm();
    }

    /** In its current term. */
    boolean hasVoted() {
        return !votes.getVotedFor().isEmpty();
    }

    public boolean isCandidate() {
        return node.getNodeState() == State.STATE_CANDIDATE;
    }

    /** Whether it leads and is not handing over. */
    public boolean isInOffice() {
        return node.getNodeState() == State.STATE_LEADER;
    }

    /** The term that this node has won and still leads, also while it hands over; otherwise 0. */
    public long leadingTerm() {
        long term = term();
        boolean stood = rejoin.campaignFor(term) != null;
        State state = node.getNodeState();
        // The term is read again, so the state belongs to this term and not to a later one.
        boolean leads = state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
        return stood && leads && term == term() ? term : 0;
    }

    /** Whether this node has led {@code term} far enough to know all that was committed before. */
    public boolean hasStarted(long term) {
        return applier.startedTerm() == term;
    }

    /** As the log's latest entry has them, committed or not. */
    public Voters voters() {
        ConfigurationEntry latest = node.logManager().checkAndSetConfiguration(firstConfiguration);
        KnownVoters known = knownVoters;
        if (!known.source.equals(latest)) {
            known = new KnownVoters(latest, EntryCodec.voters(latest));
            knownVoters = known;
        }
        return known.voters;
    }

    /** What {@link #voters()} last said, which is at most a tick ago. It takes no lock at all. */
    public Voters recentVoters() {
        return knownVoters.voters;
    }

    public LogPoint lastEntry() {
        LogId last = node.logManager().getLastLogId(false);
        return new LogPoint(last.getIndex(), last.getTerm());
    }

    /** The end of the log by which this node votes. Entries that wait for room were never acknowledged, and may never be stored. */
    public LogPoint votesBy() {
        return log.awaitsRoom() ? raftHost.sealer().lastEntry() : lastEntry();
    }

    /** Whether a write to the log waits for room. */
    boolean awaitsRoom() {
        return log.awaitsRoom();
    }

    /** As on a file system that overwrites nothing in place. */
    public boolean lacksRoomForAVote() {
        return log.awaitsRoom() && votes.lacksRoom();
    }

    /**
     * Blocks, and says whether the vote is granted and on disk. JRaft would wait for the pending writes first. It acknowledges none
     * of them once the term has risen, so the synced log holds all that this node has promised.
     */
    boolean voteBySyncedLog(PeerId candidate, long term, LogPoint candidatesLast) {
        var granted = new AtomicBoolean();
        node.lockedIf(() -> !stopping && term >= term(), () -> {
            if (term > term()) node.becomeFollower(term, "a later term has a candidate");
            if (hasVoted() || raftHost.sealer().lastEntry().isAfter(candidatesLast)) return;
            node.noteVoteFor(candidate);
            granted.set(votes.setVotedFor(candidate));
        });
        return granted.get();
    }

    public long lastIndex() {
        return node.logManager().getLastLogIndex();
    }

    /** Where the log ends on the disk. */
    public long syncedIndex() {
        return durability.syncedIndex();
    }

    public long commitIndex() {
        return node.ballotBox().getLastCommittedIndex();
    }

    /** The last entry of this log that its seal or its sync mark showed to be committed, at the start; 0 if the checkpoint knew as much. */
    public long sealedCommitIndex() {
        return sealedCommitIndex;
    }

    public long appliedIndex() {
        return applier.appliedIndex();
    }

    /** Committed entries that a leader has told of, and that are not yet applied here. */
    public long entriesBehind() {
        return Math.max(0, Objects.requireNonNull(knownCommit.get()).index() - appliedIndex());
    }

    public long appliedTerm() {
        return durability.applied().term();
    }

    public long durableIndex() {
        return durability.durable().index();
    }

    public CompletableFuture<Long> whenApplied(long index) {
        return applier.whenApplied(index);
    }

    public long hinderedByDamageNanos() {
        return damage.hinderedNanos();
    }

    public Checkpoint checkpoint() {
        LogPoint point = durability.durable();
        Voters voters = EntryCodec.voters(node.logManager().getConfiguration(point.index()));
        return new Checkpoint(
                point.index(),
                point.term(),
                voters,
                addresses.added(),
                rejoin.unsealedStarts(),
                addresses.retiredFrom(voters),
                addresses.notes());
    }

    public void propose(long term, byte[] batch, Runnable onDropped) {
        Runnable onEnded = outsizeBatches.onProposed(term, batch.length);
        submit(term, batch, status -> {
            onEnded.run();
            if (!status.isOk()) onDropped.run();
        });
    }

    public boolean hasOutsizeBatchInFlight() {
        return outsizeBatches.isOneInFlight();
    }

    public CompletableFuture<Long> propose(long term, Barrier barrier) {
        CompletableFuture<Long> applied = new CompletableFuture<>();
        // Every barrier repeats the format, for nodes that were not there when the founders agreed on it. An older log
        // rises with the first, and waits for no absent voter: whoever may talk to this node reads that format.
        int format = Math.max(raftHost.format().current(), EntryFormat.LEAST_SERVED);
        Barrier whole = listener.archiveGate().notedIn(barrier.withFormat(format));
        submit(term, whole.toBytes(), new RaftStateMachine.Awaited(applied));
        return applied;
    }

    private void submit(long term, byte[] payload, Closure done) {
        // JRaft takes a term of -1 to mean any term.
        Task task = new Task(ByteBuffer.wrap(payload), done, Math.max(0, term));
        try {
            node.apply(task);
        } catch (IllegalStateException e) {
            // It is shutting down, and has failed the task.
        } catch (NullPointerException e) {
            // Once it has shut down, it drops its queue and no longer checks. A check of ours beforehand could race.
            if (!stopping) throw e;
            ThreadPoolsFactory.runClosureInThread(
                    node.getGroupId(), done, new Status(RaftError.ENODESHUTDOWN, "this node has stopped"));
        }
    }

    /** The leader says that this entry is committed. JRaft alone would hear so only with the next entry or heartbeat. */
    public void learnCommit(LogPoint committed) {
        knownCommit.accumulateAndGet(committed, (known, told) -> told.index() > known.index() ? told : known);
        applyKnownCommit();
    }

    /** No leader can have replaced them: see {@link RaftReceiver}. */
    public void applySealedCommits() {
        if (sealedCommitIndex > commitIndex()) node.ballotBox().setLastCommittedIndex(sealedCommitIndex);
    }

    void applyKnownCommit() {
        commitIfHeld(Objects.requireNonNull(knownCommit.get()));
    }

    /** The leader of that term has committed that index. An entry that this log holds with both is the leader's own. */
    void commitIfHeld(LogPoint committed) {
        if (committed.index() > commitIndex() && node.logManager().getTerm(committed.index()) == committed.term()) {
            node.ballotBox().setLastCommittedIndex(committed.index());
        }
    }

    /** Blocks. Stands for the term after {@code highestTerm}, unless this node has meanwhile heard of a later one. */
    public void stand(long highestTerm) {
        if (awaitsRoom()) return;
        boolean follower = node.lockedIf(() -> term() <= highestTerm && leadingTerm() == 0, () -> {
            node.becomeFollower(highestTerm, "standing for election");
            node.allowStanding();
        });
        if (!follower) return;
        String self = node.getServerId().toString();
        var request = TimeoutNowRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(self)
                .setPeerId(self)
                .setTerm(highestTerm);
        node.handleTimeoutNowRequest(request.build(), new RaftReceiver.Answer(rejoin.incarnation()));
    }

    /** Blocks. */
    public void resign(long term, String reason) {
        node.lockedIf(() -> leads(term), () -> node.becomeFollower(term, reason));
    }

    public Departure departure() {
        return votes.departure();
    }

    /**
     * Blocks, for one thread at a time. Once a pledge is stored, this node helps to commit nothing beyond what its log has.
     *
     * @return false, and nothing is stored, if the log ends after {@code limit}, is still being written, or the disk is full
     */
    public boolean setDeparture(Departure next, LogPoint limit) {
        try {
            if (!next.equals(Departure.NONE)) {
                rejoin.setAbstains(true);
                receiver.awaitEntriesLetIn();
                node.lockedIf(
                        () -> isCandidate() || leadingTerm() != 0,
                        () -> node.becomeFollower(term(), "a new history is to begin"));
            }
            return !stopping && !isWriting() && !lastEntry().isAfter(limit) && votes.storeDeparture(next);
        } finally {
            rejoin.setAbstains(!departure().equals(Departure.NONE));
        }
    }

    /** @throws UnavailableException if this node {@linkplain Rejoin#abstains abstains} */
    public void requireToTakePart() {
        if (rejoin.abstains()) throw unavailable("this voter is leaving its history");
    }

    /** Blocks until the handover has begun. Proposals are dropped while it lasts. */
    public CompletableFuture<Void> handOverTo(String successor) {
        Status status = node.transferLeadershipTo(EntryCodec.peer(successor));
        return status.isOk()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(unavailable(status));
    }

    /** Blocks. Sends the log to a node that has no vote yet. A JRaft learner would not do: it cannot be promoted in place. */
    public void startFeeding(long term, String guest) {
        node.lockedIf(() -> leads(term), () -> node.replicators().addReplicator(EntryCodec.peer(guest)));
    }

    /** Blocks. Does nothing if the guest has become a voter. */
    public void stopFeeding(long term, String guest) {
        node.lockedIf(
                () -> leads(term) && !voters().contains(guest),
                () -> node.replicators().stopReplicator(EntryCodec.peer(guest)));
    }

    /** Blocks. JRaft only ever searches backwards for where a follower's log ends, so this has it start again from the end. */
    void feedAnew(long term, String follower) {
        PeerId peer = EntryCodec.peer(follower);
        node.lockedIf(() -> leads(term) && node.replicators().contains(peer), () -> {
            node.replicators().stopReplicator(peer);
            node.replicators().addReplicator(peer);
        });
    }

    /** Refuses the leader's entries for this long. */
    public void pauseFetching(Duration time) {
        fetchesAgainNanos = System.nanoTime() + time.toNanos();
    }

    /** Whether entries are on their way to the disk. */
    boolean isWriting() {
        return lastIndex() > log.lastIndex();
    }

    boolean isFetchingPaused() {
        return System.nanoTime() - fetchesAgainNanos < 0;
    }

    /** Blocks until the change has begun. */
    public CompletableFuture<Void> changeVoters(long term, List<String> next) {
        CompletableFuture<Void> changed = new CompletableFuture<>();
        Closure done = status -> {
            if (status.isOk()) changed.complete(null);
            else changed.completeExceptionally(unavailable(status));
        };
        boolean begun = node.lockedIf(
                () -> leads(term), () -> node.changePeers(new Configuration(EntryCodec.peers(next)), done));
        return begun ? changed : CompletableFuture.failedFuture(unavailable("this node no longer leads"));
    }

    /** Call it often. It lets held replies through that this node's own standing now allows, and gives up on old ones. */
    public void reviewHeldReplies() {
        sender.release(rejoin.review(voters()));
        floors.tick();
        for (RaftReply reply : rejoin.expire(System.nanoTime() - voteTimeout().toNanos())) {
            sender.fail(reply.callback(), "too few confirmed voters agree");
        }
    }

    /** Blocks until the listener will hear no more. A write that waits for the disk is left to end when the log closes. */
    public void stop() {
        stopping = true;
        RaftReceiver.stopServing(network);
        floors.stopServing();
        applier.stop();
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        Thread.ofPlatform().daemon().name(id + "-stopping").start(() -> node.shutdown(_ -> stopped.complete(null)));
        stopped.completeOnTimeout(null, STOP_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    public static UnavailableException unavailable(String reason) {
        return new UnavailableException(reason, RETRY_AFTER);
    }

    static UnavailableException unavailable(Status status) {
        return unavailable(Objects.requireNonNullElse(status.getErrorMsg(), status.toString()));
    }

    Duration voteTimeout() {
        return electionTimeout.multipliedBy(RaftSettings.TIMEOUT_FACTOR);
    }

    /**
     * Blocks, and says whether the floor is on disk.
     *
     * @param committed otherwise it is taken only in its own term, as an entry would be
     */
    boolean takeFloor(LogPoint floor, boolean committed) {
        // Under the lock, so that every vote either comes first and raises the term, or sees the floor.
        return node.lockedIf(() -> !stopping && !rejoin.abstains() && (committed || term() == floor.term()), () -> {
                    if (term() < floor.term()) node.becomeFollower(floor.term(), "a later term has entries");
                    rejoin.raiseFloor(floor);
                })
                && votes.storeFloor(floor);
    }

    /** Rule 9: that barrier has committed, and is this node's floor on disk. The seal comes first, as at a confirmation. */
    void onHeardOfOwnBarrier(LogPoint barrier) {
        if (rejoin.mayCount()) raftHost.sealer().onHeardOfBarrier(barrier);
        rejoin.raiseTo(Standing.CATCHING_UP, barrier);
    }

    private void onBarrierStored(Barrier barrier, LogPoint at) {
        // A node that went back to an older release a moment ago must not help to commit a format that it cannot read.
        raftHost.format().requireReadable(barrier.format());
        addresses.learn(barrier, at.index());
        if (barrier.notes().get(ArchiveGate.NOTE) instanceof String identity)
            listener.archiveGate().onNoted(identity);
        rejoin.onStored(barrier, at);
        // A seal that named this entry would pass for one that was made after it.
        if (rejoin.hasForfeited()) raftHost.sealer().discard();
    }

    private void beforeCutAfter(long index) {
        // A confirmed log holds every entry that was committed, so what it loses to a leader never was.
        if (rejoin.standing() != Standing.CONFIRMED) listener.beforeCutAfter(index);
    }

    boolean awaitsItsArchive() {
        return !listener.archiveGate().isOpen();
    }

    private boolean leads(long term) {
        return leadingTerm() == term;
    }

    private boolean beginCampaign(long term) {
        if (awaitsItsArchive() || listener.isLogDisputed() || !rejoin.beginCampaign(term, lastEntry(), voters()))
            return false;
        raftHost.onElection();
        return true;
    }

    private void onFlushed(LogPoint last) {
        // A follower has no campaign, and is spared the look at the voters.
        if (rejoin.campaignFor(last.term()) != null) sender.release(rejoin.onFlushed(last, voters()));
    }

    private void followApplying() {
        node.fsmCaller()
                .addLastAppliedLogIndexListener(index -> applier.onRunApplied(index, node.logManager()::getTerm));
    }

    private boolean isApplying() {
        return node.fsmCaller().isRunningOnFSMThread();
    }

    private void onFatal(Throwable failure) {
        if (!stopping) raftHost.onFatal(failure);
    }
}
