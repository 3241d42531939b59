package io.kestrel.node.heal;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.Position;
import io.kestrel.model.StartupException;
import io.kestrel.model.Verification;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.state.Indexer;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.ReadThrottle;
import io.kestrel.node.work.Unavailable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a replica's {@link RepairService}, {@link LogRepairer}, {@link ChainVerifier}, {@link AnchorKeeper} and {@link Scrubber}. The first two need only
 * the log and the network, and begin at once, because consensus may need a repair before it can start.
 */
public final class Healing implements AutoCloseable {
    private static final long AWAIT_REPAIR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long VERIFY_BYTES_PER_SECOND = 256 << 20;

    private record Watchers(Consensus consensus, ChainVerifier chain, AnchorKeeper anchor, Scrubber scrubber) {}

    private final NodeConfig config;
    private final SegmentLog log;
    private final Supplier<@Nullable ArchiveEnd> lostEnd;
    private final BooleanSupplier isBehindItsArchive;
    private final Incidents incidents;
    private final Resync resync;
    private final RepairPeers voters;
    private final RepairService repairService;
    private final LogRepairer repairer;
    private final List<Loop> loops = new CopyOnWriteArrayList<>();
    private final Object verifying = new Object();
    private final AtomicBoolean auditWanted = new AtomicBoolean();
    private final AtomicLong indexRejections = new AtomicLong();
    /** Those that came before the last audit that ran to its end. */
    private volatile long indexRejectionsSettled;

    private volatile @Nullable Watchers watchers;
    private volatile boolean stopping;

    /** @param lostEnd gives the archive's end, while that proves this log to be a wrong one */
    public Healing(
            NodeConfig config,
            SegmentLog log,
            PeerNetwork network,
            @Nullable ObjectStore archive,
            Supplier<@Nullable ArchiveEnd> lostEnd,
            BooleanSupplier isBehindItsArchive,
            Incidents incidents,
            Resync resync) {
        this.config = config;
        this.log = log;
        this.lostEnd = lostEnd;
        this.isBehindItsArchive = isBehindItsArchive;
        this.incidents = incidents;
        this.resync = resync;
        // A restored log is no history's until init, so it may neither judge the log of a running cluster nor be judged
        // by it.
        BooleanSupplier apart = new RestoreMark(config.folder())::exists;
        voters = new RepairPeers(config.id(), network, votersAtStart(config), apart);
        RepairArchive lastResort =
                archive == null ? null : new RepairArchive(config, log, archive, incidents, () -> stopping);
        repairer = new LogRepairer(log.repair(), voters, lastResort, incidents, this::durableIndex, resync);
        repairService = new RepairService(log, this::reportOn, apart);
        repairService.serveOn(network);
        repairService.serveOutline(
                network,
                () -> watchers instanceof Watchers started
                        ? started.anchor().outline()
                        : log.anchor().outline());
        repairService.serveReports(network, PeerServices.CHAIN_REPORT_OF_ANY_LOG, this::reportOnAnyLog);
        network.serve(PeerServices.INDEX_REJECTED, _ -> {
            onIndexRejected();
            return CompletableFuture.completedFuture(new byte[0]);
        });
        var mending = new Loop("log-repair", repairer::turn, config.onFatal());
        log.repair().onDamage(mending::signal);
        start(mending);
        if (log.recovery().mayHaveLostAcknowledgedData()) {
            incidents.report(
                    "This node's log lost entries that it had synced. It fetches them again before it counts.");
        }
    }

    /** The command line may name the voters of long ago, or none. The folder knows of the founders, and of those added since. */
    private static Map<String, String> votersAtStart(NodeConfig config) {
        DataFolder folder = DataFolder.inspect(config.folder(), config.peer().cluster(), config.id());
        Checkpoint checkpoint = folder.lastCheckpoint();
        Map<String, String> stored = new TreeMap<>(checkpoint.addresses());
        if (folder.identity() instanceof Identity identity) identity.founders().forEach(stored::putIfAbsent);
        Map<String, String> voters = new TreeMap<>(config.consensus().voters());
        stored.forEach((id, address) -> {
            if (checkpoint.voters().contains(id)) voters.putIfAbsent(id, address);
        });
        return voters;
    }

    /**
     * Repeats a step of the node's start until the damage that it runs into has been repaired.
     *
     * @throws StartupException if there is no other voter to repair it from, and the archive cannot
     */
    public <T> T onceReadable(Supplier<T> step) {
        while (true) {
            long repairedBefore = incidents.repairedEntries.get();
            try {
                return step.get();
            } catch (DamagedLogException damage) {
                if (voters.roll().others().isEmpty()) {
                    repairer.mendAll(true);
                    if (incidents.repairedEntries.get() > repairedBefore) continue;
                    throw new StartupException(
                            damage.getMessage() + ". No other voter has a copy: restore a backup.", damage);
                }
                incidents.report(damage.getMessage() + ". This node starts once another voter has supplied it.");
                LockSupport.parkNanos(AWAIT_REPAIR_NANOS);
            }
        }
    }

    /**
     * @param archivedEnd see {@link LostCommits}
     * @param awaitsAVerdict meanwhile no majority has this log set aside. It may block.
     */
    public void watch(
            Consensus consensus,
            Indexer indexer,
            Supplier<@Nullable Fingerprint> archivedEnd,
            BooleanSupplier awaitsAVerdict) {
        voters.follow(consensus::members);
        var lostCommits = new LostCommits(log, voters, archivedEnd);
        var chain = new ChainVerifier(
                log, consensus, voters, lostEnd, isBehindItsArchive, awaitsAVerdict, lostCommits, incidents, resync);
        var anchor = new AnchorKeeper(log, consensus, voters, incidents, resync);
        var scrubber = new Scrubber(log, consensus, indexer, incidents);
        var pace = new ScrubRate(
                config.size().log().scrubbing().bytesPerSecond(),
                () -> log.head().position(),
                System::nanoTime);
        var bookmark = new ScrubBookmark(config.folder(), System::nanoTime);
        watchers = new Watchers(consensus, chain, anchor, scrubber);
        start(new Loop("log-anchor", anchor::turn, config.onFatal()));
        start(new Loop("chain-watch", chain::turn, config.onFatal()));
        start(new Loop("scrubber", () -> scrub(scrubber, pace, bookmark), config.onFatal()));
    }

    /** Blocks. Before it begins a history, a log that lacks the archive's end gives way to a better one, if a voter has that. */
    public boolean keepsItsLog(@Nullable ArchiveEnd lacked) {
        return watchers instanceof Watchers started && started.chain().keepsItsLog(lacked);
    }

    /** Blocks. For an archived entry that this log lacks. */
    public EndSurvey survey(ArchiveEnd end) {
        return watchers instanceof Watchers started
                ? new EndSurveyor(log, started.consensus(), voters).survey(end)
                : EndSurvey.UNKNOWN;
    }

    /** Whether this replica's chain is known to be the majority's. Until it is, the node serves nothing. */
    public boolean isAgreed() {
        return watchers instanceof Watchers started && started.chain().isAgreed();
    }

    /** Blocks. For a node that has no vote: whether a majority of the voters says now that it holds this log's last entry. */
    public boolean isBackedByAMajority() {
        return watchers instanceof Watchers started && started.chain().isBackedByAMajority();
    }

    /** Whether another voter's log may contradict this one, and this one has not been found to be the majority's. */
    public boolean isDisputed() {
        return watchers instanceof Watchers started && started.chain().isDisputed();
    }

    public @Nullable String waitingFor() {
        return waitingFor(isAgreed());
    }

    /** Null unless it keeps a log that the majority contradicts. No other reason for waiting matters then. */
    public @Nullable String whyItKeepsItsLog() {
        return watchers instanceof Watchers started ? started.chain().whyKept() : null;
    }

    private @Nullable String waitingFor(boolean agreed) {
        if (whyItKeepsItsLog() instanceof String reason) return reason;
        if (repairer.firstUnreadableIndex() != 0) {
            return "it needs a voter with an intact copy of entry %d, which is damaged here; start the other voters, or restore a backup"
                    .formatted(repairer.firstUnreadableIndex());
        }
        return agreed ? null : "it needs a majority of the voters to confirm that its log is the same as theirs";
    }

    public Map<String, Object> details() {
        Map<String, Object> details = new LinkedHashMap<>();
        if (watchers instanceof Watchers started && started.chain().agreedAt() instanceof Fingerprint agreed) {
            details.put("agreedIndex", agreed.index());
            details.put("agreedPosition", agreed.chain().position());
            details.put("agreedHash", agreed.chain().hash().toString());
        }
        details.put("anchored", log.anchor().outline() != null || log.start().isLinked());
        details.put("damagedSegments", log.repair().damagedSegments().size());
        details.put("repairedEntries", incidents.repairedEntries.get());
        details.put("rebuiltSidecars", log.repair().rebuiltOffsetIndexes());
        details.put("suffixesSetAside", incidents.suffixesSetAside.get());
        details.put("segmentsCopied", incidents.segmentsCopied.get());
        details.put("indexesCopied", incidents.indexesCopied.get());
        details.put("scrubPasses", incidents.scrubPasses.get());
        details.put("scrubbedBytes", incidents.scrubbedBytes.get());
        if (watchers instanceof Watchers started && started.scrubber().auditProgress() instanceof String doing)
            details.put("backgroundAudit", doing);
        details.put("reports", incidents.reports());
        return details;
    }

    /** Scrubs everything now, repairs what can be repaired, and compares the chain. */
    public CompletableFuture<Verification> verify() {
        return CompletableFuture.supplyAsync(
                this::verifyAlone, Thread.ofPlatform().name("kestrel-verify").daemon()::start);
    }

    @Override
    public void close() {
        stopping = true;
        loops.forEach(Loop::close);
        // A verification ends at its next read, and must not outlive the log.
        synchronized (verifying) {
            repairService.close();
        }
    }

    /** The fault may as well be the other node's, or the network's. So only this node's own audit condemns its index. */
    public void onIndexRejected() {
        incidents.report("A comparison with another node's index has failed. This node is checking its own.");
        indexRejections.incrementAndGet();
        if (auditWanted.compareAndSet(false, true))
            Thread.ofPlatform().name("kestrel-index-audit").daemon().start(this::auditIndex);
    }

    /** From a failed comparison until an audit has passed or condemned the index. */
    public boolean isIndexDisputed() {
        return indexRejections.get() > indexRejectionsSettled;
    }

    private boolean auditIndex(Scrubber scrubber, ReadThrottle throttle, List<String> found) {
        long rejections = indexRejections.get();
        boolean audited = scrubber.auditIndex(throttle, found);
        if (audited) indexRejectionsSettled = rejections;
        return audited;
    }

    private void auditIndex() {
        synchronized (verifying) {
            auditWanted.set(false);
            if (stopping || !(watchers instanceof Watchers started)) return;
            try {
                auditIndex(started.scrubber(), atFullSpeed(), new ArrayList<>());
            } catch (CancellationException stopped) {
                // The scrubber audits it after the next start.
            }
        }
    }

    private ReadThrottle atFullSpeed() {
        return new ReadThrottle(() -> VERIFY_BYTES_PER_SECOND, () -> 0, () -> stopping);
    }

    private Verification verifyAlone() {
        synchronized (verifying) {
            return verifyNow();
        }
    }

    private Verification verifyNow() {
        try {
            if (stopping || !(watchers instanceof Watchers started)) throw Unavailable.notReady();
            ReadThrottle throttle = atFullSpeed();
            List<String> found = started.scrubber().pass(throttle);
            boolean whole = repairer.mendAll(true);
            // After the repairs, since it needs every batch.
            boolean audited = !whole || auditIndex(started.scrubber(), throttle, found);
            Fingerprint agreed = started.chain().agreeNow();
            ChainHead head = agreed == null ? log.head() : agreed.chain();
            List<String> problems = new ArrayList<>();
            if (started.anchor().problem() instanceof String problem) problems.add(problem);
            if (waitingFor(agreed != null) instanceof String reason) problems.addFirst("waiting for " + reason);
            if (!audited) problems.add("its index could not be compared with its log; verify again");
            return new Verification(
                    config.id(),
                    Position.of(head.position()),
                    head.hash().toString(),
                    agreed != null,
                    throttle.bytes(),
                    whole ? found : List.of(),
                    problems);
        } catch (CancellationException stopped) {
            throw Unavailable.stopping();
        } catch (UncheckedIOException failure) {
            stopIfTheDiskHasFailed(failure);
            throw failure;
        }
    }

    private long scrub(Scrubber scrubber, ScrubRate pace, ScrubBookmark bookmark) {
        try {
            scrubber.pass(new ReadThrottle(pace, pace::restFactor, () -> stopping), bookmark, pace::isRush);
            pace.onPassEnded();
        } catch (CancellationException stopped) {
            return Loop.UNTIL_SIGNALLED;
        } catch (UncheckedIOException failure) {
            stopIfTheDiskHasFailed(failure);
            incidents.report(
                    "The scrubber cannot read or repair a file. Check this node's disk, and replace it if this goes on: "
                            + failure.getCause());
        }
        return config.size().log().scrubbing().rest().toNanos();
    }

    private void stopIfTheDiskHasFailed(UncheckedIOException failure) {
        if (Disk.hasFailed(failure)) config.onFatal().accept(failure);
    }

    private ChainReport reportOn(long index) {
        // A log that is known to be wrong backs no other, and must not make a majority against the right one.
        if (lostEnd.get() != null) throw Unavailable.notReady();
        return reportOnAnyLog(index);
    }

    private ChainReport reportOnAnyLog(long index) {
        Consensus consensus = watchers instanceof Watchers started ? started.consensus() : null;
        // Both before the log is read, so that they hold for what is read.
        long committed = consensus == null ? 0 : consensus.durableIndex();
        boolean holdsEveryCommit = consensus != null && consensus.holdsEveryCommit();
        Fingerprint fingerprint = log.repair()
                .readableFingerprint(Math.min(index, log.lastIndex()))
                .orElse(null);
        return new ChainReport(isAgreed(), holdsEveryCommit, committed, fingerprint);
    }

    /** Before consensus has started, nothing may be given up. */
    private long durableIndex() {
        return watchers instanceof Watchers started ? started.consensus().durableIndex() : Long.MAX_VALUE;
    }

    private void start(Loop loop) {
        loops.add(loop);
        loop.start();
    }
}
