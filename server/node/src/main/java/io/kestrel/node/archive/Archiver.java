package io.kestrel.node.archive;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.CommittedEntries;
import io.kestrel.archive.LogUploader;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A voter's part in keeping the archive current. It reads the committed log like any reader, on a thread of its own, and
 * nothing waits for it or is queued for it. So an archive that is slow or absent costs only its own lag.
 */
public final class Archiver implements AutoCloseable {
    /** So often all of the archive is listed again, to find a segment that has been deleted. */
    private static final int INTERVALS_PER_FULL_LISTING = 720;

    /** Enough for a read of the log to end. A call to the archive is not waited for, and does no harm if it ends later. */
    static final Duration TIME_TO_STOP = Duration.ofMillis(100);

    private static final Duration TIME_FOR_A_FRESH_HEAD = Duration.ofSeconds(1);

    private final NodeConfig config;
    private final ArchiveOptions options;
    private final ObjectStore store;
    private final LocalState state;
    private final Consensus consensus;
    private final ReadIndex readIndex;
    private final ArchiveHealth health;
    private final ArchivePresence presence;
    private final UploadDuty duty;
    private final CheckpointUploader checkpoints;
    private final Loop loop;
    private volatile boolean closed;

    /** Null until the archive has been found to be this history's. */
    private volatile @Nullable Archive archive;

    private @Nullable LogUploader uploader;
    private long listedAllNanos;
    /** Null unless the last turn ended well. */
    private @Nullable Fingerprint end;

    public Archiver(
            NodeConfig config,
            ArchiveOptions options,
            ObjectStore store,
            LocalState state,
            Consensus consensus,
            ReadIndex readIndex) {
        this.config = config;
        this.options = options;
        this.store = store;
        this.state = state;
        this.consensus = consensus;
        this.readIndex = readIndex;
        health = new ArchiveHealth(options, config.clock(), state.applied()::head);
        presence = new ArchivePresence(config.folder(), options.location(), config.onFatal());
        duty = new UploadDuty(options.interval());
        checkpoints = new CheckpointUploader(config, options, state, health, () -> archive);
        loop = new Loop("archiver", this::turn, error -> health.onFailure(ArchiveHealth.Part.LOG, error));
    }

    public void start() {
        loop.start();
        checkpoints.start();
    }

    public ArchiveHealth health() {
        return health;
    }

    @Override
    public void close() {
        closed = true;
        checkpoints.close();
        loop.closeWithin(TIME_TO_STOP);
    }

    private long turn() {
        long intervalNanos = options.interval().toNanos();
        long startNanos = System.nanoTime();
        // A node that is not ready may hold entries that the others have not confirmed as the cluster's.
        if (!state.readiness().isReady() || !(consensus.history() instanceof UUID history)) {
            health.setUploads(false);
            return intervalNanos / 10;
        }
        try {
            presence.requireFolder();
            catchUp(uploaderFor(history));
            health.onSuccess(ArchiveHealth.Part.LOG);
        } catch (IOException | RuntimeException failure) {
            end = null;
            health.setUploads(false);
            if (state.readiness().isReady()) health.onFailure(ArchiveHealth.Part.LOG, failure);
            return intervalNanos;
        }
        return Math.max(Loop.AGAIN, intervalNanos - (System.nanoTime() - startNanos));
    }

    private LogUploader uploaderFor(UUID history) throws IOException {
        long age = System.nanoTime() - listedAllNanos;
        if (uploader != null
                && archive instanceof Archive known
                && known.history().equals(history)
                && age < INTERVALS_PER_FULL_LISTING * options.interval().toNanos()) return uploader;
        archive = null;
        uploader = null;
        end = null;
        Archive found = Archive.of(history, Archive.Kind.CLUSTER, store, Duration.ZERO);
        archive = found;
        listedAllNanos = System.nanoTime();
        uploader = new LogUploader(
                found.log(), new Committed(), config.size().log().segmentBytes());
        return uploader;
    }

    /** Uploads what was committed when it began, if that falls to this voter. With nothing new, it does not even list. */
    private void catchUp(LogUploader log) throws IOException {
        long committed = consensus.durableIndex();
        Fingerprint reached = end == null || end.index() < committed ? findEnd(log) : end;
        long found = reached.index();
        while (true) {
            report(reached.chain());
            int rank = UploadDuty.rankOf(config.id(), consensus.members(), consensus.leader());
            health.setUploads(duty.isMine(rank, reached.index(), committed, System.nanoTime()));
            if (!health.uploads() || reached.index() >= committed) break;
            ArchivedSegment stored = log.uploadNext(committed);
            duty.onUploaded(stored.last().index());
            Fingerprint listed = findEnd(log);
            if (listed.index() < stored.last().index())
                throw new IOException("it does not list a segment that it has just accepted");
            reached = listed;
        }
        if (reached.index() > found) {
            log.markEnd();
            presence.require(Objects.requireNonNull(archive), reached);
        }
        if (reached.index() > consensus.durableIndex()) requireNotAheadOfTheCluster(reached.chain());
        end = reached;
    }

    private Fingerprint findEnd(LogUploader log) throws IOException {
        Fingerprint found = log.findEnd();
        presence.require(Objects.requireNonNull(archive), found);
        return found;
    }

    /**
     * An archive that is ahead of this voter usually means that the voter lags. If it is ahead of a fresh head too, the cluster has
     * lost its end, and the archive would pass for current while nothing new went into it.
     */
    private void requireNotAheadOfTheCluster(ChainHead archived) {
        long head = readIndex
                .get(Caller.within(0, TIME_FOR_A_FRESH_HEAD))
                .thenApply(FreshHead::position)
                .exceptionally(_ -> Long.MAX_VALUE)
                .completeOnTimeout(Long.MAX_VALUE, TIME_FOR_A_FRESH_HEAD.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (archived.position() <= head) return;
        throw new ArchiveException(
                ("It reaches position %d, but this cluster only %d. The cluster has lost data that the archive still has. "
                                + "Restore from it, or keep it and choose another folder or prefix.")
                        .formatted(archived.position(), head));
    }

    private void report(ChainHead archived) {
        requireWanted();
        if (new AppliedBatches(state.applied(), archived).next() instanceof Batch next)
            health.onBehind(archived, next.timestampMillis());
        else health.onCurrent(archived);
    }

    private void requireWanted() {
        if (closed) throw new CancellationException("this node is stopping");
        if (!state.readiness().isReady()) throw new CancellationException("this node is not ready");
    }

    private final class Committed implements CommittedEntries {
        @Override
        public long lastIndex() {
            return consensus.durableIndex();
        }

        @Override
        public Fingerprint fingerprintAt(long index) {
            return log().fingerprintAt(index);
        }

        @Override
        public LogEntry entry(long index) {
            return log().provenEntry(index);
        }

        private SegmentLog log() {
            requireWanted();
            return state.log();
        }
    }
}
