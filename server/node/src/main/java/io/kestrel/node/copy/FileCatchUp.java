package io.kestrel.node.copy;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Member;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.tree.ReadReplica;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node that is not ready copies files, and from whom: segments, and beside them an index. That is
 * only ever a short cut. Whenever it fails, the node goes on fetching entries and indexing them.
 */
public final class FileCatchUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileCatchUp.class);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LAST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(16);
    private static final Duration ASK_LIMIT = Duration.ofSeconds(1);

    /** A node asks no voter for segments unless it lacks enough events of this size to fill one. */
    private static final int LARGE_EVENT_BYTES = 1024;

    /** Checking an event's postings uses more cores than indexing it, and is about so much faster. But all must be checked. */
    private static final int FASTER_BY = 2;

    /** Indexing them takes ten times as long as the restart that puts them in place. */
    private static final long LEAST_EVENTS_OF_A_ROUND = 20_000_000;

    /** Segments arrive at least so many times as fast as they are indexed. */
    private static final int COPIED_PER_INDEXED = 2;

    /** The first often comes while the process is still starting, and the next source would be a voter. */
    private static final int LISTINGS_BY_A_REPLICA = 3;

    private interface Copy {
        /** Returns false if there was nothing worth copying. */
        boolean from(CopySource source, CopyAttempt attempt) throws IOException;
    }

    private interface Work {
        boolean as(CopyAttempt attempt) throws IOException;
    }

    private enum Result {
        COPIED,
        NEEDLESS,
        FAILED
    }

    private final NodeConfig config;
    private final LocalState state;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final ReadIndex readIndex;
    private final @Nullable ObjectStore archive;
    private final Incidents incidents;
    private final Consumer<VerifiedSegments> restartWith;
    private final IndexCopy indexCopy;
    private final Path segmentStaging;
    private final IncomingIndex incoming;
    private final Loop loop;
    private final List<CopyAttempt> current = new CopyOnWriteArrayList<>();
    /** Whether the files of an index are being copied, with no segments beside them. */
    private volatile boolean fetchesIndex;

    private volatile boolean stopping;
    private long retryNanos = FIRST_RETRY_NANOS;

    /** @param restartWith asks for the node's runtime to be replaced by one that installs them, and does not block */
    public FileCatchUp(
            NodeConfig config,
            LocalState state,
            Consensus consensus,
            PeerNetwork network,
            ReadIndex readIndex,
            @Nullable ObjectStore archive,
            Incidents incidents,
            IncomingIndex incoming,
            Consumer<VerifiedSegments> restartWith) {
        this.config = config;
        this.state = state;
        this.consensus = consensus;
        this.network = network;
        this.readIndex = readIndex;
        this.archive = archive;
        this.incidents = incidents;
        this.incoming = incoming;
        this.restartWith = restartWith;
        indexCopy = new IndexCopy(config.size().index(), incoming, state, incidents, () -> stopping);
        // Segments are put in place by renaming, which can cross no mount, subvolume or quota, and log/ may be any of
        // those.
        segmentStaging = config.folder().resolve("log").resolve("incoming");
        loop = new Loop("file-catch-up", this::turn, config.onFatal());
    }

    public void start() {
        loop.start();
    }

    /** A sentence for an operator; null unless a copy is under way. */
    public @Nullable String doing() {
        String sentences = current.stream()
                .map(CopyAttempt::doing)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" "));
        return sentences.isEmpty() ? null : sentences;
    }

    @Override
    public void close() {
        stopping = true;
        loop.close();
    }

    private long turn() {
        if (stopping) return Loop.UNTIL_SIGNALLED;
        if (state.readiness().isReady() || !state.log().hasRoom()) {
            incoming.drop();
            incoming.throttle.forget();
            holdIndexerForCopy();
            // The last is where earlier releases put segments.
            List.of(segmentStaging, incoming.folder, config.folder().resolve("log.incoming"))
                    .forEach(this::discard);
            retryNanos = FIRST_RETRY_NANOS;
            return 2 * LOOK_NANOS;
        }
        holdIndexerForCopy();
        boolean knowsItsIndex =
                state.indexer().index() != null || state.indexer().isDisputed();
        if (!(otherLeader() instanceof Member leader) || !knowsItsIndex) return LOOK_NANOS;
        long head = freshHead();
        boolean lacksSegments =
                head - state.log().head().position() > config.size().log().segmentBytes() / LARGE_EVENT_BYTES;
        if (!lacksSegments && !wantsAnotherIndex(head)) return LOOK_NANOS;

        // A voter's own log may still be among the voters of long ago. A read replica hears of them from its parent.
        List<Member> members = config.tree().isReadReplica()
                ? consensus.members()
                : orElse(new CopyPeer(leader, network).voters(), List.of());
        var voters = OtherVoters.among(members, leader, network);
        Result result = lacksSegments ? copySegments(voters, head) : Result.NEEDLESS;

        if (result == Result.NEEDLESS) discard(segmentStaging);
        // The copy of an index waits for its log, and no segments are copied meanwhile. So they get a few tries first.
        if (result == Result.NEEDLESS || (result == Result.FAILED && retryNanos == LAST_RETRY_NANOS))
            result = copyIndex(voters, head);
        voters.peers().forEach(CopySource::hangUp);
        if (result == Result.COPIED) return LOOK_NANOS;
        long rest = retryNanos;
        retryNanos = Math.min(2 * retryNanos, LAST_RETRY_NANOS);
        return rest;
    }

    /** Null if there is none, or if it is this node. */
    private @Nullable Member otherLeader() {
        Member leader = consensus instanceof ReadReplica replica ? replica.leaderHeardOf() : consensus.leader();
        return leader == null || leader.id().equals(config.id()) ? null : leader;
    }

    /** With no leader, this may be the node that has to lead, and for that it needs an index of its own log. */
    private void holdIndexerForCopy() {
        state.indexer().awaitCopy((fetchesIndex || incoming.current() != null) && otherLeader() != null);
    }

    private boolean wantsAnotherIndex(long head) {
        return incoming.current() != null || head >= leastUsefulIndex();
    }

    private Result copySegments(OtherVoters voters, long head) {
        var copied = new AtomicReference<VerifiedSegments>();
        long held = state.log().head().position();
        long enough = wantsAnotherIndex(head) ? Long.MAX_VALUE : endOfRoundAfter(held);
        Result result;
        try (var beside = new SideTask(
                "kestrel-index-copy",
                unwanted -> fetchIndexBeside(voters, head, unwanted),
                () -> incoming.current() != null)) {
            result = tryEach(voters, segmentStaging, _ -> onStep(voters), (source, attempt) -> {
                copied.set(new SegmentCopy(config, state.log(), consensus, incidents, attempt, beside)
                        .from(source, voters, enough));
                return copied.get() != null;
            });
        }
        if (copied.get() instanceof VerifiedSegments segments) {
            long reached = segments.segments().getLast().last().chain().position();
            incoming.throttle.pace().onRound(reached - held, freshHead() - head);
            // The files are the next runtime's from here on.
            stopping = true;
            restartWith.accept(segments);
        }
        return result;
    }

    /** A node that indexes the segments itself takes them in growing rounds, each of which arrives while it indexes those before. */
    private long endOfRoundAfter(long held) {
        return held
                + Math.max(
                        LEAST_EVENTS_OF_A_ROUND,
                        COPIED_PER_INDEXED * (held - state.indexer().reached()));
    }

    private void fetchIndexBeside(OtherVoters voters, long head, BooleanSupplier unwanted) {
        fetchIndex(voters, head, _ -> {
            onStep(voters);
            if (unwanted.getAsBoolean()) throw new CopyFailedException("this node turns to its log first");
        });
    }

    /** If it returns {@link Result#COPIED}, the incoming index has passed its check. */
    private Result fetchIndex(OtherVoters voters, long head, Consumer<CopyAttempt> onStep) {
        Work awaitCheck = attempt -> {
            indexCopy.awaitCheck(Objects.requireNonNull(incoming.current()), voters, attempt);
            return true;
        };
        if (incoming.current() instanceof IncomingIndex.Check begun)
            return attempt(begun.source(), incoming.folder, onStep, awaitCheck);
        if (head < leastUsefulIndex()) return Result.NEEDLESS;
        return tryEach(voters, incoming.folder, onStep, (source, attempt) -> {
            if (incoming.current() == null) indexCopy.fetch(source, voters, leastUsefulIndex(), attempt);
            return awaitCheck.as(attempt);
        });
    }

    private Result copyIndex(OtherVoters voters, long head) {
        Consumer<CopyAttempt> onStep = attempt -> {
            fetchesIndex = attempt.hasBegun();
            onStep(voters);
        };
        try {
            Result fetched = fetchIndex(voters, head, onStep);
            if (fetched != Result.COPIED || !(incoming.current() instanceof IncomingIndex.Check index)) return fetched;
            return attempt(index.source(), incoming.folder, onStep, attempt -> {
                indexCopy.install(index, attempt);
                return true;
            });
        } finally {
            fetchesIndex = false;
            holdIndexerForCopy();
        }
    }

    private void onStep(OtherVoters voters) {
        requireUseful();
        holdIndexerForCopy();
        incoming.throttle.reviewIfDue(voters);
    }

    /** 0 if no leader says. A read replica asks its parent, so a fleet that starts together troubles the voters only if it is far behind. */
    private long freshHead() {
        return orElse(readIndex.get(Caller.within(0, ASK_LIMIT)).thenApply(FreshHead::position), 0L);
    }

    /**
     * The position that another index must reach. A memtable's worth is indexed sooner than it is asked for. A disputed index counts
     * as none: its audit reads the whole log too, and may only show that a copy is needed.
     */
    private long leastUsefulIndex() {
        long origin = config.size().log().origin().position();
        long reached = state.indexer().isDisputed() ? origin : state.indexer().reached();
        long held = reached - origin;
        return reached + Math.max(config.size().index().memtableBytes() / 64, held / (FASTER_BY - 1));
    }

    private Result tryEach(OtherVoters voters, Path staging, Consumer<CopyAttempt> onStep, Copy copy) {
        // A second voter must confirm whatever the first gives.
        if (voters.peers().size() < 2) return Result.FAILED;
        for (CopySource source : sourcesAmong(voters)) {
            Result result = attempt(source.id(), staging, onStep, attempt -> copy.from(source, attempt));
            // The archive may lag, so only a voter can say that there is nothing to copy.
            if (result == Result.COPIED || (result == Result.NEEDLESS && source instanceof CopyPeer)) return result;
        }
        return Result.FAILED;
    }

    /**
     * A follower is usually nearer than the archive, which in turn spares the leader. Read replicas may come by the hundred, so
     * they spare all voters.
     */
    private List<CopySource> sourcesAmong(OtherVoters voters) {
        List<CopySource> sources = new ArrayList<>(voters.peers());
        if (archive != null && consensus.history() instanceof UUID history)
            sources.add(
                    config.tree().isReadReplica() ? 0 : sources.size() - 1,
                    new ArchiveSource(
                            archive, history, voters, config.tree().isReadReplica() ? LISTINGS_BY_A_REPLICA : 1));
        return sources;
    }

    private Result attempt(String source, Path staging, Consumer<CopyAttempt> onStep, Work work) {
        if (stopping) return Result.FAILED;
        var attempt = new CopyAttempt(staging, incoming.throttle, onStep);
        current.add(attempt);
        try {
            return work.as(attempt) ? Result.COPIED : Result.NEEDLESS;
        } catch (IOException | RuntimeException failure) {
            attempt.cancel(failure);
            stopIfTheDiskHasFailed(attempt);
            boolean checkGoesOn = staging.equals(incoming.folder) && incoming.current() != null;
            if (attempt.hasBegun() && !checkGoesOn)
                LOG.info("Stopped copying from {}: {}", source, failure.getMessage());
            LOG.debug("The copy from {} failed", source, failure);
            return Result.FAILED;
        } finally {
            current.remove(attempt);
        }
    }

    /** The index is copied beside the segments, and its thread is not waited for until they have arrived. */
    private void stopIfTheDiskHasFailed(CopyAttempt attempt) {
        try {
            attempt.requireSoundDisk();
        } catch (UncheckedIOException failure) {
            stopping = true;
            config.onFatal().accept(failure);
        }
    }

    private void requireUseful() {
        if (stopping) throw new CopyFailedException("this node is stopping");
        if (!state.log().hasRoom()) throw new CopyFailedException("this disk is full");
        if (state.readiness().isReady()) throw new CopyFailedException("this node has caught up without it");
    }

    private static <T> T orElse(CompletableFuture<T> answer, T otherwise) {
        return answer.exceptionally(_ -> otherwise)
                .completeOnTimeout(otherwise, ASK_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void discard(Path staging) {
        try {
            if (!stopping) Disk.deleteTree(staging);
        } catch (IOException | RuntimeException e) {
            if (Disk.hasFailed(e)) config.onFatal().accept(e);
            LOG.debug("Cannot delete {}", staging, e);
        }
    }
}
