package io.kestrel.node.tree;

import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a read replica stands in the tree, and what it has heard from above. */
final class TreePosition implements FeedSource {
    private static final Logger LOG = LoggerFactory.getLogger(TreePosition.class);
    static final long UNDISPUTED = -1;

    private final String self;
    private final ReplicaLog tail;
    private final AtomicLong news = new AtomicLong();
    private volatile Runnable onChange = () -> {};
    private volatile @Nullable Member parent;
    private volatile @Nullable Member formerParent;
    private volatile @Nullable ClusterView above;
    private volatile long parentStalenessMillis;
    private volatile long parentPosition;
    private volatile boolean hasBeenCurrent;
    private volatile long currentAtNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(STALE_MILLIS);
    private volatile long disputedIndex = UNDISPUTED;
    private final AtomicLong moves = new AtomicLong();

    TreePosition(String self, ReplicaLog tail) {
        this.self = self;
        this.tail = tail;
    }

    /** {@code listener} hears of each new, lost or disputed parent, and may only signal. */
    void onChange(Runnable listener) {
        onChange = listener;
    }

    @Nullable
    Member parent() {
        return parent;
    }

    @Nullable
    Member formerParent() {
        return formerParent;
    }

    /** The last that was heard, which outlives the parent that said it. */
    @Nullable
    ClusterView above() {
        return above;
    }

    /** Null until this process has caught up once. Before that, its staleness counts only from its start. */
    @Nullable
    Duration lag() {
        return hasBeenCurrent ? Duration.ofMillis(stalenessMillis()) : null;
    }

    long parentStalenessMillis() {
        return parentStalenessMillis;
    }

    long lagEvents() {
        return Math.max(0, parentPosition - tail.tip().chain().position());
    }

    long moves() {
        return moves.get();
    }

    synchronized void moveUnder(FeedResponse adoption) {
        if (parent != null) formerParent = parent;
        parent = adoption.sender();
        moves.incrementAndGet();
        hear(adoption);
        LOG.info("Following {}, at depth {}.", adoption.sender().id(), depth());
        onChange.run();
    }

    synchronized void leave(Member lost, String why) {
        if (!lost.equals(parent)) return;
        LOG.info("Looking for another parent than {}: {}.", lost.id(), why);
        formerParent = lost;
        parent = null;
        onChange.run();
    }

    /** Call once the answer's entries have been taken in. */
    synchronized void hear(FeedResponse answer) {
        if (!answer.sender().equals(parent)) return;
        parentStalenessMillis = answer.stalenessMillis();
        parentPosition = answer.tip().chain().position();
        if (tail.tip().index() >= answer.tip().index()) {
            long atNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(answer.stalenessMillis());
            if (atNanos - currentAtNanos > 0) {
                currentAtNanos = atNanos;
                hasBeenCurrent = true;
            }
        }
        if (!(answer.clusterView() instanceof ClusterView clusterView)) return;
        if (clusterView.path().contains(self)) {
            leave(answer.sender(), "it has come to lie below this node");
        } else {
            above = clusterView;
            news.incrementAndGet();
        }
    }

    /** An entry of this log that another node says is not the cluster's, or {@link #UNDISPUTED}. */
    long disputedIndex() {
        return disputedIndex;
    }

    void dispute(long index) {
        disputedIndex = index;
        onChange.run();
    }

    @Override
    public Fingerprint tip() {
        return tail.tip();
    }

    @Override
    public Fingerprint fingerprintAt(long index) {
        return tail.fingerprintAt(index);
    }

    @Override
    public @Nullable LogEntry entry(long index, long mostBytes) {
        return tail.entry(index, mostBytes);
    }

    @Override
    public @Nullable CompletableFuture<?> fetch(long index) {
        return tail.fetch(index);
    }

    long startIndex() {
        return tail.startIndex();
    }

    @Override
    public EntryPiece piece(long index, int offset, int mostBytes) {
        return tail.piece(index, offset, mostBytes);
    }

    @Override
    public long stalenessMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - currentAtNanos);
    }

    @Override
    public int depth() {
        return above instanceof ClusterView clusterView ? clusterView.path().size() : 0;
    }

    @Override
    public SubtreeSummary fleet(SubtreeSummary own) {
        return above instanceof ClusterView clusterView ? clusterView.fleet() : own;
    }

    @Override
    public @Nullable ClusterView clusterView(SubtreeSummary own) {
        return above instanceof ClusterView clusterView ? clusterView.below(self, own) : null;
    }

    @Override
    public long newsCount() {
        return news.get();
    }
}
