package io.kestrel.node.oldlog;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogStart;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.log.segment.Waypoints;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.tree.ReadReplica;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a read replica's log as short as {@link KeepLocal} asks, and the rest of it within reach. On its own thread:
 *
 * <pre>
 * CHOOSING_START -> SKIPPING  it lacks much that it would drop at once. The next runtime begins after that.
 * CHOOSING_START -> KEEPING   it lacks little, or nobody can say and it has a log to go on with
 * </pre>
 *
 * Entries are taken only while KEEPING. It then fetches any waypoints that it lacks, and otherwise drops segments.
 */
public final class LogKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogKeeper.class);
    private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long ROUTINE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A look at thousands of segments takes at most a hundredth of a core. */
    private static final int REST_FACTOR = 100;

    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** At least so many events fill a few segments, which are fetched in the time that skipping them takes. */
    private static final int SEGMENT_BYTES_PER_SKIPPED_EVENT = 16;

    private static final int HEAP_PER_CACHE = 16;

    private enum State {
        CHOOSING_START,
        SKIPPING,
        KEEPING
    }

    private final NodeConfig config;
    private final SegmentLog log;
    private final ReadReplica replica;
    private final PeerNetwork network;
    private final LongSupplier indexed;
    private final Consumer<Fingerprint> skipTo;
    private final @Nullable OldLogArchive archive;
    private final OldLogSources sources;
    private final Loop loop;
    private volatile State state;
    private volatile boolean hasHadItsWaypoints;
    private volatile long storedBytes;
    private volatile @Nullable String setback;

    /** Kept between attempts, so that a peer that lags a little comes to hold it. */
    private @Nullable Fingerprint archivedEnd;

    /** Guarded by this, as is every change to the log, which may be the next runtime's once it is set. */
    private boolean closed;

    /**
     * @param indexed the last position in the index
     * @param hasSkipped whether this runtime began with {@link #skip}
     * @param skipTo asks for a runtime that does, and does not block
     */
    public LogKeeper(
            NodeConfig config,
            SegmentLog log,
            ReadReplica replica,
            PeerNetwork network,
            @Nullable ObjectStore store,
            LongSupplier indexed,
            boolean hasSkipped,
            Consumer<Fingerprint> skipTo) {
        this.config = config;
        this.log = log;
        this.replica = replica;
        this.network = network;
        this.indexed = indexed;
        this.skipTo = skipTo;
        archive = store == null ? null : new OldLogArchive(store, log);
        sources = new OldLogSources(replica, network, archive);
        log.prefix().entries().fetchFrom(sources, Runtime.getRuntime().maxMemory() / HEAP_PER_CACHE);
        state = hasSkipped || config.tree().keepLocal() == null ? State.KEEPING : State.CHOOSING_START;
        hasHadItsWaypoints = log.prefix().hasItsWaypoints();
        // It stops short of a full disk, since dropping segments takes a little room too.
        if (config.tree().keepLocal() != null) replica.fetchOnlyWhile(() -> state == State.KEEPING && log.hasRoom());
        loop = new Loop("log-keeper", this::turn, config.onFatal());
    }

    /** Also without the option, if the node once had it. */
    public static boolean isNeeded(NodeConfig config, SegmentLog log) {
        return config.tree().keepLocal() != null || log.start().index() > 0;
    }

    /** @throws StartupException if this is a voter, and its log may lack its oldest part */
    public static void requireWholeLogOfAVoter(NodeConfig config) {
        Path folder = config.folder().resolve("log");
        if (config.tree().mayVote() && LogStart.isMarkedIn(folder))
            throw new StartupException(
                    folder
                            + " is the log of a read replica with --keep-local, and a voter needs the whole log. Nothing was changed. Give the voter a new folder.");
    }

    /** Nothing else may be using the log yet. May be repeated after a failure. */
    public static void skip(NodeConfig config, SegmentLog log, Fingerprint start) {
        if (start.index() <= log.lastIndex()) return;
        FormatFile.inspect(config.folder(), config.peer().versions().newestFormat())
                .raiseTo(Cut.LEAST_FORMAT);
        log.prefix().restartAfter(start);
        LOG.info(
                "This node's log now begins after position {}. It reads older events from elsewhere.",
                start.chain().position());
    }

    public void start() {
        loop.start();
    }

    /** False until old events could first be read. */
    public boolean allowsServing() {
        return hasHadItsWaypoints;
    }

    /** Null unless it keeps the node from serving. */
    public @Nullable String waitingFor() {
        if (replica.upstream() == null) return null;
        String why = setback instanceof String last ? " (" + last + ")." : ".";
        if (state != State.KEEPING) return "it is finding out where its log is to begin" + why;
        return hasHadItsWaypoints
                ? null
                : "it has the hashes of its old log through position %d of %d, and is fetching the rest%s"
                        .formatted(
                                log.prefix().waypoints().last().position(),
                                log.start().chain().position(),
                                why);
    }

    public List<String> warnings() {
        List<String> warnings = new ArrayList<>(sources.warnings());
        if (waitingFor() == null && setback instanceof String why)
            warnings.add((log.prefix().hasItsWaypoints()
                            ? "it keeps more of its log than --keep-local says: "
                            : "it cannot fetch the hashes of its old log again: ")
                    + why);
        return warnings;
    }

    public Map<String, Object> details() {
        Map<String, Object> details = new TreeMap<>(sources.details());
        details.put("firstPosition", log.start().chain().position() + 1);
        details.put("bytes", storedBytes);
        details.put("cachedBytes", log.prefix().entries().cachedBytes());
        return details;
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        sources.close();
        loop.closeWithin(Duration.ZERO);
    }

    private long turn() {
        try {
            long restNanos = switch (state) {
                case CHOOSING_START -> chooseStart();
                case SKIPPING -> Loop.UNTIL_SIGNALLED;
                case KEEPING -> keep();
            };
            setback = null;
            return restNanos;
        } catch (IOException | UncheckedIOException | DamagedLogException failure) {
            if (Disk.hasFailed(failure))
                throw new UncheckedIOException(
                        "cannot shorten the log in " + config.folder(), new IOException(failure));
            setback = String.valueOf(failure.getMessage());
            if (state == State.CHOOSING_START && log.lastIndex() > 0) state = State.KEEPING;
            return state == State.KEEPING && log.prefix().hasItsWaypoints() ? ROUTINE_NANOS : RETRY_NANOS;
        }
    }

    private long chooseStart() throws IOException {
        if (!(replica.upstream() instanceof Member parent)) return SOON_NANOS;
        Fingerprint tip = log.fingerprintAt(log.lastIndex());
        Fingerprint start = tip;
        if (network.versionsAt(parent.peerAddress()) instanceof Versions versions
                && versions.newestFormat() >= Cut.LEAST_FORMAT)
            start = sources.askPeers(peer -> peer.startFor(tip, cut(), null));
        if (archive != null && isWorthSkipping(tip, start)) {
            if (archivedEnd == null) archivedEnd = ofTheArchive(OldLogArchive::end);
            start = sources.askPeers(peer -> peer.startFor(tip, cut(), archivedEnd));
        }
        state = isWorthSkipping(tip, start) ? State.SKIPPING : State.KEEPING;
        Fingerprint chosen = start;
        if (state == State.SKIPPING) unlessClosed(() -> skipTo.accept(chosen));
        return Loop.AGAIN;
    }

    private boolean isWorthSkipping(Fingerprint tip, Fingerprint start) {
        long least = tip.index() == 0 ? 0 : config.size().log().segmentBytes() / SEGMENT_BYTES_PER_SKIPPED_EVENT;
        return start.chain().position() - tip.chain().position() > least;
    }

    private long keep() throws IOException {
        if (log.prefix().waypoints().cutOffDamage())
            LOG.warn(
                    "The waypoints of the log in {} are damaged, and are fetched again. Check this disk.",
                    config.folder());
        if (!log.prefix().hasItsWaypoints()) {
            fetchWaypoints();
            return Loop.AGAIN;
        }
        hasHadItsWaypoints = true;
        long begunNanos = System.nanoTime();
        storedBytes = log.prefix().storedBytes();
        long restNanos = Math.clamp(REST_FACTOR * (System.nanoTime() - begunNanos), ROUTINE_NANOS, LONGEST_REST_NANOS);
        // A replica that is cut off may have the last copy of its events.
        if (config.tree().keepLocal() != null && replica.isFollowing() && replica.hasSavedFormat(Cut.LEAST_FORMAT))
            drop();
        return restNanos;
    }

    private void fetchWaypoints() throws IOException {
        Waypoints waypoints = log.prefix().waypoints();
        List<Waypoint> more = sources.askPeers(peer -> peer.waypointsAfter(waypoints.last(), log.start()));
        unlessClosed(more.isEmpty() ? waypoints::clear : () -> waypoints.append(more));
    }

    private void drop() throws IOException {
        Fingerprint start = log.start();
        long reached = indexed.getAsLong();
        // What the index is about to read stays. One that is being rebuilt is too far behind to wait for.
        Predicate<Fingerprint> isIndexed = end ->
                end.chain().position() <= reached || reached < start.chain().position();
        Fingerprint end = cut().lastToGo(log, isIndexed);
        if (archive != null && !end.equals(start)) {
            // Without room, this log will never reach the end of the segment that the archive has.
            long archived = ofTheArchive(source -> source.holdsThrough(!log.hasRoom()));
            end = cut().lastToGo(log, isIndexed.and(entry -> entry.index() <= archived));
        }
        Fingerprint last = end;
        if (last.equals(start)) return;
        unlessClosed(() -> log.prefix().dropThrough(last));
        storedBytes = log.prefix().storedBytes();
    }

    private <T> T ofTheArchive(OldLogSources.Question<OldLogArchive, T> question) throws IOException {
        try {
            return question.to(Objects.requireNonNull(archive));
        } catch (IOException failure) {
            throw new IOException("the archive: " + failure.getMessage(), failure);
        }
    }

    private Cut cut() {
        return Cut.of(
                Objects.requireNonNull(config.tree().keepLocal()),
                config.clock().millis());
    }

    private synchronized void unlessClosed(Disk.Action change) throws IOException {
        if (!closed) change.run();
    }
}
