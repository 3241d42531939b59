package io.kestrel.node.archive;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.BackgroundDeletions;
import io.kestrel.archive.ForkedArchiveException;
import io.kestrel.archive.LogUploader;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CancellationException;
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

    /** @param reached the entry up to which the archive has no gap */
    private record Sighting(Fingerprint reached, ArchiveEnd end) {}

    private final NodeConfig config;
    private final ArchiveOptions options;
    private final ObjectStore store;
    private final LocalState state;
    private final Consensus consensus;
    private final LossGuard guard;
    private final ArchiveHealth health;
    private final ArchivePresence presence;
    private final UploadDuty duty;
    private final BackgroundDeletions deletions;
    private final CheckpointUploader checkpoints;
    private final Loop loop;
    private final Loop pulse;
    private volatile boolean closed;

    /** Null until the archive has been found to be this history's. */
    private volatile @Nullable Archive archive;

    private @Nullable LogUploader uploader;
    private long listedAllNanos;
    private long nextLookAtTheEndNanos = System.nanoTime();

    public Archiver(
            NodeConfig config,
            ArchiveOptions options,
            ObjectStore store,
            LocalState state,
            Consensus consensus,
            LossGuard guard) {
        this.config = config;
        this.options = options;
        this.store = store;
        this.state = state;
        this.consensus = consensus;
        this.guard = guard;
        health = new ArchiveHealth(options, config.clock(), state.applied()::head);
        presence = Objects.requireNonNull(guard.presence);
        duty = new UploadDuty(options.interval());
        deletions = new BackgroundDeletions(
                () -> health.onSuccess(ArchiveHealth.Part.DELETIONS),
                failure -> health.onFailure(ArchiveHealth.Part.DELETIONS, failure));
        checkpoints = new CheckpointUploader(config, options, state, health, () -> archive);
        loop = new Loop("archiver", this::turn, error -> health.onFailure(ArchiveHealth.Part.LOG, error));
        pulse = new Loop("archive-pulse", this::beat, config.onFatal());
    }

    public void start() {
        guard.standstill().watch(() -> consensus.role() == NodeStatus.Role.LEADER);
        pulse.start();
        loop.start();
        checkpoints.start();
    }

    public ArchiveHealth health() {
        return health;
    }

    @Override
    public void close() {
        closed = true;
        deletions.close();
        checkpoints.close();
        pulse.closeWithin(TIME_TO_STOP);
        loop.closeWithin(TIME_TO_STOP);
    }

    private long beat() {
        if (guard.standstill().beat() && !guard.isReplaced()) loop.wake();
        return Standstill.BETWEEN_BEATS.toNanos();
    }

    private long turn() {
        long intervalNanos = options.interval().toNanos();
        long startNanos = System.nanoTime();
        if (guard.isReplaced() || !(consensus.history() instanceof UUID history)) return restWhileUnsound();
        guard.standstill().askIfDue(() -> lookAtTheEnd(history));
        boolean isALookDue = System.nanoTime() - nextLookAtTheEndNanos >= 0;
        if (isALookDue && (!state.readiness().hasSoundLog() || consensus.leader() == null)) lookAtTheEnd(history);
        // Its entries must be the cluster's. But commits count on a voter that lacks its index, so uploads must too.
        if (!state.readiness().hasSoundLog()) return restWhileUnsound();
        try {
            if (presence.objectionToTheFolder() instanceof String objection) throw vanished(objection);
            catchUp(uploaderFor(history));
            health.onSuccess(ArchiveHealth.Part.LOG);
        } catch (IOException | RuntimeException failure) {
            if (failure instanceof ForkedArchiveException fork) guard.onListed(new ArchiveEnd(fork.archived(), 0));
            health.setUploads(false);
            if (state.readiness().hasSoundLog()) health.onFailure(ArchiveHealth.Part.LOG, failure);
            return intervalNanos;
        }
        return Math.max(Loop.AGAIN, duty.nanosBetweenLooks() - (System.nanoTime() - startNanos));
    }

    private long restWhileUnsound() {
        health.setUploads(false);
        return Math.min(options.interval().toNanos() / 10, LossGuard.BETWEEN_TELLINGS.toNanos());
    }

    /** An election may wait for this, so it only looks at the end, and does not wait for the node to catch up. */
    private void lookAtTheEnd(UUID history) {
        try {
            if (presence.objectionToTheFolder() instanceof String objection) throw new IOException(objection);
            lookIntoThePlace(history);
        } catch (IOException | RuntimeException failure) {
            guard.onNoAnswer(ArchiveException.explain(failure));
        }
        nextLookAtTheEndNanos = System.nanoTime() + LossGuard.BETWEEN_TELLINGS.toNanos();
    }

    private void lookIntoThePlace(UUID history) throws IOException {
        Archive found;
        try {
            found = Archive.of(history, Archive.Kind.CLUSTER, store, Duration.ZERO);
        } catch (ArchiveException foreign) {
            stopIf(succession(history).isReplacedAccordingTo(store));
            if (presence.objectionToFindingNone(history) != null
                    || (!guard.gate().isOpen() && !holdsAnAncestors())) throw foreign;
            guard.onNothingToCompare();
            return;
        }
        stopIf(succession(history).isReplacedAccordingTo(found));
        ArchiveEnd end = found.log().end();
        if (end.index() == 0 && presence.objectionToAnEmptyPlace(succession(history)) instanceof String objection)
            throw new ArchiveException(objection);
        // The disks may be from before the first upload, and so before any note of it.
        if (end.index() == 0 && guard.needsAnAnswer()) throw new ArchiveException(ArchiveMessages.UNCLAIMED);
        guard.onListedForAll(history, end);
    }

    /** Such a look must end nobody's wait, and be followed by no upload. */
    private void stopIf(boolean isReplaced) {
        if (!isReplaced) return;
        guard.onReplaced();
        throw new ArchiveException("A restore or a promotion has replaced this cluster.");
    }

    /** Then the place is the right one, and this history has written nothing there. */
    private boolean holdsAnAncestors() throws IOException {
        return consensus.lineage() instanceof Lineage lineage
                && Archive.ofAnyHistory(Archive.Kind.CLUSTER, store, Duration.ZERO) instanceof Archive found
                && lineage.forks().stream().anyMatch(fork -> fork.parent().equals(found.history()));
    }

    private LogUploader uploaderFor(UUID history) throws IOException {
        long age = System.nanoTime() - listedAllNanos;
        if (uploader != null
                && archive instanceof Archive known
                && known.history().equals(history)
                && age < INTERVALS_PER_FULL_LISTING * options.interval().toNanos()) return uploader;
        archive = null;
        uploader = null;
        stopIf(succession(history).isReplacedAccordingTo(store));
        var committed = new CommittedLog(state.log(), consensus, this::requireWanted);
        Archive found = succession(history).toWriteIn(store, committed);
        archive = found;
        listedAllNanos = System.nanoTime();
        uploader = new LogUploader(found.log(), committed, config.size().log().segmentBytes(), deletions);
        return uploader;
    }

    /**
     * Uploads what was committed when it began, if that falls to this voter. It lists even if there is nothing new, since the
     * archive may vanish at any time.
     */
    private void catchUp(LogUploader log) throws IOException {
        long committed = consensus.durableIndex();
        Sighting seen = look(log);
        // Either this voter lags, or the cluster has lost entries. In both cases it has nothing to add.
        if (isAhead(seen)) guard.onListed(seen.end());
        while (true) {
            int rank = UploadDuty.rankOf(config.id(), consensus.members(), consensus.leader());
            health.setUploads(duty.isMine(rank, seen.reached().index(), committed, System.nanoTime()));
            if (!health.uploads() || isAhead(seen) || seen.reached().index() >= committed) break;
            report(seen.reached().chain());
            ArchivedSegment stored = log.uploadNext(committed);
            duty.onUploaded(stored.last().index());
            seen = look(log);
            if (seen.reached().index() < stored.last().index())
                throw new IOException("it does not list a segment that it has just accepted");
            // Not only at the end, since to catch up after an outage can take hours.
            health.onSuccess(ArchiveHealth.Part.LOG);
        }
        // Before the lag is shown as 0, since an archive with no mark is not restored unasked.
        if (health.uploads()
                && !isAhead(seen)
                && seen.reached().index() > seen.end().markedIndex()) {
            log.markEnd();
            if (seen.end().markedIndex() == 0) seen = look(log);
        }
        report(seen.reached().chain());
    }

    /** @throws ArchiveException if the archive has vanished */
    private Sighting look(LogUploader log) throws IOException {
        Archive known = Objects.requireNonNull(archive);
        stopIf(known.isReplaced());
        Fingerprint reached = log.findEnd();
        long marked = known.log().markedEnd();
        ArchiveSuccession succession = succession(known.history());
        // It may have vanished between the two listings, and a mark in the empty place would pass for the archive.
        if (marked == 0 && reached.index() > 0) reached = log.findEnd();
        if (presence.objectionTo(succession, reached, marked) instanceof String objection) throw vanished(objection);
        if (reached.index() == 0 && marked == 0) {
            store.allowANewBeginning();
        } else {
            // Not into an empty place, which would then pass for an archive.
            Archive named = succession.withLineage(known);
            archive = named;
            named.markFormat(consensus.writableFormat());
        }
        return new Sighting(reached, new ArchiveEnd(log.lastListed(), marked));
    }

    private ArchiveSuccession succession(UUID history) {
        return new ArchiveSuccession(history, consensus.lineage());
    }

    private boolean isAhead(Sighting seen) {
        return seen.end().index() > consensus.durableIndex();
    }

    private ArchiveException vanished(String objection) {
        // What comes back may lie under another name than an empty place suggests.
        uploader = null;
        report(ChainHead.EMPTY);
        return new ArchiveException(objection);
    }

    private void report(ChainHead archived) {
        requireWanted();
        try {
            if (new AppliedBatches(state.applied(), archived).next() instanceof Batch next)
                health.onBehind(archived, next.timestampMillis());
            else health.onCurrent(archived);
        } catch (DamagedLogException _) {
            // Its repair may be waiting for the next upload.
            health.onBehind(archived, archived.timestampMillis());
        }
    }

    private void requireWanted() {
        if (closed) throw new CancellationException("this node is stopping");
        if (!state.readiness().hasSoundLog()) throw new CancellationException("this node is not ready");
    }
}
