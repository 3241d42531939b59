package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryLink;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.Member;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the committed log from a read replica's parent, checks that it continues this one, and applies it. */
final class ReplicaFetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFetcher.class);

    /** A parent that is dead or frozen is noticed sooner, by the silence of its connection. */
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);

    private static final String NO_CONTINUATION = "its entries do not continue this log";

    private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long AWAIT_LEAVE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long RETRY_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Often enough to keep its place in the tree. */
    private static final long TRICKLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final PeerNetwork network;
    private final ReplicaLog tail;
    private final TreePosition treePosition;
    private final Feeder feeder;
    private final CommitListener listener;
    private final BooleanSupplier mayFetch;
    private final long paceNanos;
    private final Path folder;
    private final Loop loop;
    private volatile @Nullable IncomingEntry incoming;
    private volatile boolean closed;
    private boolean hasReportedDisk;
    private volatile @Nullable FreshHead freshHead;
    private final AtomicBoolean askingForHead = new AtomicBoolean();
    private volatile CompletableFuture<FeedResponse> awaited = new CompletableFuture<>();
    private volatile @Nullable ChainHead verified;
    private volatile long fullSpeedNanos = System.nanoTime();
    private long reportedNanos = System.nanoTime() - REPORT_NANOS;

    ReplicaFetcher(
            PeerNetwork network,
            ReplicaLog tail,
            TreePosition treePosition,
            Feeder feeder,
            CommitListener listener,
            BooleanSupplier mayFetch,
            NodeConfig config) {
        this.mayFetch = mayFetch;
        this.network = network;
        this.tail = tail;
        this.treePosition = treePosition;
        this.feeder = feeder;
        this.listener = listener;
        this.paceNanos = config.tree().pace().toNanos();
        this.folder = config.folder();
        this.loop = new Loop("follower", this::turn, config.onFatal());
    }

    void start() {
        loop.start();
    }

    /** Whether a parent has vouched for all of this log, and it reaches a fresh head obtained since this node started. */
    boolean hasCaughtUp() {
        return freshHead instanceof FreshHead fresh
                && verified instanceof ChainHead head
                && !head.isBefore(fresh.position(), fresh.timestampMillis());
    }

    void slowDownFor(Duration time) {
        fullSpeedNanos = System.nanoTime() + time.toNanos();
    }

    void onPlaceChanged() {
        awaited.cancel(false);
        loop.wake();
    }

    private long turn() {
        Member parent = treePosition.parent();
        if (parent == null || treePosition.disputedIndex() != TreePosition.UNDISPUTED) return Loop.UNTIL_SIGNALLED;
        if (!mayFetch.getAsBoolean()) return AWAIT_LEAVE_NANOS;

        // A small heap cannot hold the last large entry beside the next.
        listener.onDurable();
        try {
            return incoming instanceof IncomingEntry large && large.isComplete()
                    ? applyLarge(parent, large)
                    : fetch(parent);
        } catch (IOException failure) {
            if (!hasReportedDisk)
                LOG.warn(
                        "A large entry cannot be gathered in {}, and is fetched again. Check this node's disk: {}",
                        folder,
                        failure.toString());
            hasReportedDisk = true;
            dropIncoming();
            return RETRY_DISK_NANOS;
        }
    }

    private long fetch(Member parent) throws IOException {
        askForFreshHead(parent);
        long askedNanos = System.nanoTime();
        FeedResponse answer;
        try {
            awaited = request(askedNanos).send(network, parent.peerAddress(), ANSWER_LIMIT);
            answer = awaited.join();
            awaited = new CompletableFuture<>();
        } catch (CancellationException moved) {
            return Loop.AGAIN;
        } catch (CompletionException failure) {
            treePosition.leave(
                    parent,
                    String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                            .getMessage()));
            return Loop.AGAIN;
        }
        if (!take(parent, answer)) return Loop.AGAIN;
        tail.learnFormat(network.formatInUseAt(parent.peerAddress()));
        treePosition.hear(answer);
        feeder.onApplied(tail.tip().index());
        if (System.nanoTime() - fullSpeedNanos < 0) return TRICKLE_NANOS;
        // Only the top of the tree waits. Lower down, waiting would add lag and save nothing.
        boolean paced = parent.voter() && tail.tip().index() >= answer.tip().index();
        return paced ? Math.max(Loop.AGAIN, askedNanos + paceNanos - System.nanoTime()) : Loop.AGAIN;
    }

    private FeedRequest request(long nowNanos) {
        boolean report = nowNanos - reportedNanos >= REPORT_NANOS;
        if (report) reportedNanos = nowNanos;
        var pieces = new FeedRequest.Pieces(
                FeedResponse.MOST_WHOLE_BYTES, incoming instanceof IncomingEntry large ? large.receivedBytes() : 0);
        return new FeedRequest(
                FeedRequest.Wish.ENTRIES, network.self(), tail.tip(), report ? feeder.subtree() : null, pieces);
    }

    /** Returns whether to stay with this parent. */
    private boolean take(Member parent, FeedResponse answer) throws IOException {
        String objection = !answer.sender().equals(parent)
                ? "another node has its address"
                : switch (answer.verdict()) {
                    case SAME -> accept(answer) ? null : NO_CONTINUATION;
                    case BEHIND ->
                        holds(answer.tip()) ? null : dispute(answer.tip().index());
                    case DIFFERENT -> dispute(tail.tip().index());
                    case FULL -> "it has no room";
                    case UNFIT -> "it is not ready";
                };
        if (objection != null) treePosition.leave(parent, objection);
        return objection == null;
    }

    private String dispute(long index) {
        treePosition.dispute(index);
        return "its log differs from this one by entry " + index;
    }

    private boolean holds(Fingerprint theirs) {
        try {
            return theirs.index() > tail.tip().index()
                    || theirs.index() < tail.startIndex()
                    || tail.fingerprintAt(theirs.index()).equals(theirs);
        } catch (DamagedLogException beingRepaired) {
            return true;
        }
    }

    private boolean accept(FeedResponse answer) throws IOException {
        if (answer.piece() instanceof EntryPiece piece) return gather(answer, piece);
        // A larger parent than the last may send whole what had begun to come in pieces.
        if (!answer.entries().isEmpty()) dropIncoming();
        return apply(answer.entries(), answer.through());
    }

    private boolean gather(FeedResponse answer, EntryPiece piece) throws IOException {
        if (piece.offset() == 0) {
            dropIncoming();
            incoming = new IncomingEntry(folder, answer, piece.payloadBytes());
        }
        if (incoming instanceof IncomingEntry large && large.add(piece)) return true;
        dropIncoming();
        return false;
    }

    /** The turn lasts until the entry has left the heap for the disk. */
    private long applyLarge(Member parent, IncomingEntry large) throws IOException {
        try (var _ = LargeEntryLock.forEntryOf(large.payloadBytes())) {
            if (!apply(large.entries(), large.fingerprint())) treePosition.leave(parent, NO_CONTINUATION);
            dropIncoming();

            listener.onDurable();
        }
        hasReportedDisk = false;
        feeder.onApplied(tail.tip().index());
        return Loop.AGAIN;
    }

    private void dropIncoming() {
        if (incoming instanceof IncomingEntry large) large.close();
        incoming = null;
    }

    /** Nothing is applied unless all of it leads from this log's hash to the parent's. */
    private boolean apply(List<LogEntry> entries, Fingerprint through) {
        List<ReplicaLog.Received> received = new ArrayList<>(entries.size());
        Queue<Runnable> applies = new ArrayDeque<>(entries.size());
        Fingerprint last = tail.tip();
        try {
            for (LogEntry entry : entries) {
                if (entry.index() != last.index() + 1) return false;
                ChainHead chain = last.chain();
                if (entry.kind() == LogEntry.Kind.BATCH) {
                    Batch batch = Batch.parse(entry.payload());
                    chain = chain.after(batch);
                    applies.add(() -> listener.onApplyChecked(entry.index(), entry.term(), batch));
                }
                last = EntryLink.fingerprintOf(entry, last, chain);
                received.add(new ReplicaLog.Received(entry, last));
            }
        } catch (MalformedBatchException _) {
            return false;
        }
        if (!last.equals(through)) return false;
        if (!received.isEmpty() && !tail.add(received, () -> closed)) return true;
        // Each is let go of at once, since a batch grows as its blocks are unpacked.
        while (applies.poll() instanceof Runnable next) next.run();
        verified = last.chain();
        return true;
    }

    private void askForFreshHead(Member parent) {
        if (freshHead != null || !askingForHead.compareAndSet(false, true)) return;
        ReadIndex.askParent(network, parent).whenComplete((head, failure) -> {
            if (failure == null) freshHead = head;
            askingForHead.set(false);
        });
    }

    @Override
    public void close() {
        closed = true;
        if (treePosition.parent() instanceof Member parent) treePosition.leave(parent, "this node is stopping");
        awaited.cancel(false);
        loop.close();
        dropIncoming();
    }
}
