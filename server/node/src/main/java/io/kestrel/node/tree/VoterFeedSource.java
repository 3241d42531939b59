package io.kestrel.node.tree;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.read.FreshHead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A voter as a root of the tree. It feeds only what is both committed and on its own disk. */
final class VoterFeedSource implements FeedSource {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Fresh heads are asked for twice a second, so one may be this old with nothing amiss. */
    private static final long ALLOWANCE_MILLIS = 1_000;

    private record Heard(SubtreeSummary subtree, long atNanos) {}

    private record Milestone(FreshHead head, long askedNanos) {}

    private final PeerNetwork network;
    private final SegmentLog log;
    private final Consensus consensus;
    private final Function<Caller, CompletableFuture<FreshHead>> readIndex;
    private final Map<String, Heard> otherRoots = new ConcurrentHashMap<>();
    final FleetPeak peak = new FleetPeak();
    private volatile @Nullable Milestone milestone;
    private volatile long currentAtNanos;
    private volatile long toldNanos = System.nanoTime();
    private volatile boolean measuring;
    private @Nullable Fingerprint tip;

    VoterFeedSource(
            PeerNetwork network,
            SegmentLog log,
            Consensus consensus,
            Function<Caller, CompletableFuture<FreshHead>> readIndex) {
        this.network = network;
        this.log = log;
        this.consensus = consensus;
        this.readIndex = readIndex;
    }

    /** For each status, which a node also takes by itself. While some are missing, it tells the others, who may have restarted. */
    long mostReplicasLately(SubtreeSummary own) {
        long nowNanos = System.nanoTime();
        long replicas = fleet(own).replicas();
        long most = peak.note(replicas, nowNanos);
        if (replicas < most && nowNanos - toldNanos > FORGET_NANOS / 2) tellTheOthers(own);
        return most;
    }

    /** Voters swap summaries of their branches, so that each can speak of the whole fleet. */
    void serveSummary(Supplier<SubtreeSummary> own) {
        network.serve(PeerServices.SUBTREE_SUMMARY, request -> {
            hear(request);
            return CompletableFuture.completedFuture(summary(own.get()));
        });
    }

    @Override
    public Fingerprint tip() {
        long index = consensus.durableIndex();
        if (tip == null || tip.index() != index) tip = log.fingerprintAt(index);
        return tip;
    }

    @Override
    public Fingerprint fingerprintAt(long index) {
        return log.fingerprintAt(index);
    }

    @Override
    public @Nullable LogEntry entry(long index, long mostBytes) {
        return log.entry(index, mostBytes);
    }

    @Override
    public EntryPiece piece(long index, int offset, int mostBytes) {
        return log.piece(index, offset, mostBytes);
    }

    @Override
    public long stalenessMillis() {
        if (!measuring) return consensus.leader() == null ? STALE_MILLIS : 0;
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - currentAtNanos) - ALLOWANCE_MILLIS);
    }

    @Override
    public int depth() {
        return 0;
    }

    @Override
    public SubtreeSummary fleet(SubtreeSummary own) {
        forgetSilentRoots(System.nanoTime());
        List<SubtreeSummary> roots = new ArrayList<>(List.of(own));
        otherRoots.values().forEach(heard -> roots.add(heard.subtree));
        return SubtreeSummary.merge(roots, ThreadLocalRandom.current());
    }

    @Override
    public @Nullable ClusterView clusterView(SubtreeSummary own) {
        UUID history = consensus.history();
        if (history == null) return null;
        return new ClusterView(
                history,
                consensus.term(),
                consensus.leader(),
                consensus.members(),
                List.of(network.self().id()),
                fleet(own));
    }

    @Override
    public long newsCount() {
        return 2 * consensus.term() + (consensus.leader() == null ? 0 : 1);
    }

    @Override
    public void tend(SubtreeSummary own, boolean hasChildren) {
        long nowNanos = System.nanoTime();
        if (!measuring) currentAtNanos = nowNanos;
        forgetSilentRoots(nowNanos);
        // A voter calls only if it has children, or misses some. Any of those may move here.
        measuring = hasChildren || !otherRoots.isEmpty();
        if (measuring) measureStaleness(nowNanos);
        if (hasChildren) tellTheOthers(own);
    }

    private void tellTheOthers(SubtreeSummary own) {
        toldNanos = System.nanoTime();

        byte[] summary = summary(own);
        for (Member voter : consensus.members()) {
            if (!voter.id().equals(network.self().id()))
                network.call(voter.peerAddress(), PeerServices.SUBTREE_SUMMARY, summary, CALL_TIMEOUT)
                        .thenAccept(this::hear);
        }
    }

    private void forgetSilentRoots(long nowNanos) {
        otherRoots.values().removeIf(heard -> nowNanos - heard.atNanos > FORGET_NANOS);
    }

    /** Hearing from a leader is not enough: a follower with a slow link or disk hears from one too. */
    private void measureStaleness(long nowNanos) {
        if (milestone instanceof Milestone next) {
            if (!hasReached(next.head)) return;
            currentAtNanos = Math.max(currentAtNanos, next.askedNanos);
            milestone = null;
        }
        readIndex.apply(Caller.within(0, CALL_TIMEOUT)).thenAccept(head -> milestone = new Milestone(head, nowNanos));
    }

    private boolean hasReached(FreshHead head) {
        return log.repair()
                .readableFingerprint(consensus.durableIndex())
                .filter(last -> !last.chain().isBefore(head.position(), head.timestampMillis()))
                .isPresent();
    }

    byte[] summary(SubtreeSummary own) {
        Encoder out = new Encoder().text(network.self().id());
        own.writeTo(out);
        own.writeZonesTo(out);
        peak.writeTo(out, System.nanoTime());
        return out.toBytes();
    }

    void hear(byte[] summary) {
        Decoder in = new Decoder(summary);
        String voter = in.text();
        SubtreeSummary subtree = SubtreeSummary.readFrom(in);
        otherRoots.put(voter, new Heard(in.hasMore() ? subtree.withZonesFrom(in) : subtree, System.nanoTime()));
        if (in.hasMore()) peak.learnFrom(in, System.nanoTime());
    }
}
