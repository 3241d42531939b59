package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.Noise;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.config.TreeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * Three voters that were founded on a restore and keep an archive, and a read replica. One of them, the victim, is stopped and
 * started again and again.
 */
final class DamagedCluster implements AutoCloseable {
    enum Role {
        FOUNDER,
        /** It has replaced a founder, and its command line names no other voter. */
        ADDED,
        /** Both other voters are replaced each time that it is down. */
        LAGGARD,
        REPLICA
    }

    static final String VOTER = "n3";
    static final String REPLICA = "r4";
    private static final String RETIRED = "n0";
    static final String SHOW = "show:1";
    static final int SEGMENT_BYTES = 24 << 10;

    private static final LogOptions LOG = LogOptions.tiny()
            .withSegmentBytes(SEGMENT_BYTES)
            .withCompression(LogOptions.Compression.olderThan(Duration.ZERO));

    final String victim;
    final Path root;
    final BadSectorDisk disk = new BadSectorDisk();

    private final Role role;
    private final List<String> others = new ArrayList<>(List.of("n1", "n2"));
    private final FaultyDisk victimsDisk;
    private final ClaimedPorts ports = new ClaimedPorts();
    private final Map<String, String> voters = new TreeMap<>();
    private final Map<String, String> addresses = new TreeMap<>();
    private final Map<String, KestrelNode> running = new ConcurrentHashMap<>();
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private volatile boolean countedAsLost;
    private long sold = 2;

    DamagedCluster(Path root, Role role) throws IOException {
        this.root = root;
        this.role = role;
        victim = victimIn(role);
        Files.createDirectories(root.resolve("archive"));
        victimsDisk = new FaultyDisk(root.resolve("undo"), disk, _ -> true);
        for (String id : List.of("n1", "n2", VOTER, REPLICA)) addresses.put(id, ports.freeAddress());
        voters.putAll(addresses);
        voters.remove(REPLICA);
        if (role != Role.ADDED) return;
        voters.remove(VOTER);
        voters.put(RETIRED, addresses.computeIfAbsent(RETIRED, _ -> ports.freeAddress()));
    }

    static String victimIn(Role role) {
        return role == Role.REPLICA ? REPLICA : VOTER;
    }

    void found() throws Exception {
        for (String id : voters.keySet()) {
            try (BackupRestorer restorer = BackupRestorer.begin(root.resolve(id))) {
                restorer.add(Specimens.sale(ChainHead.EMPTY, 1, SHOW));
                restorer.finish();
            }
            start(id);
        }
        Founding.through(node("n1"));
        if (role == Role.REPLICA) start(REPLICA);
        if (role == Role.ADDED) replace(RETIRED, VOTER);
        // Five segments. No batch compresses, but a segment does, since each has the same data.
        // With an odd number in each, a cut in half tears a record.
        for (int i = 0; i < 5 * 5; i++) sell(SEGMENT_BYTES / 5);
        awaitVictim();
    }

    /** What the cluster does while the victim is down. */
    void goOn() throws Exception {
        for (int i = 0; role == Role.LAGGARD && i < others.size(); i++) {
            String id = "n" + (addresses.size() + 1);
            addresses.put(id, ports.freeAddress());
            replace(others.getLast(), id);
            others.removeLast();
            others.addFirst(id);
        }
        sell(10);
    }

    private void replace(String old, String id) throws Exception {
        start(id);
        await("a new voter", () -> {
            sound().administration()
                    .replaceVoter(old, id, Objects.requireNonNull(addresses.get(id)))
                    .exceptionally(_ -> null)
                    .join();
            return status(id).ready()
                    && status(id).members().stream()
                            .noneMatch(member -> member.id().equals(old));
        });
        Objects.requireNonNull(running.remove(old)).close();
    }

    /** A voter that is never damaged. */
    KestrelNode sound() {
        return node(others.getFirst());
    }

    Path folder() {
        return root.resolve(victim);
    }

    long sold() {
        return sold;
    }

    /** Since its last start, by any of its runtimes. */
    boolean countedAsLost() {
        return countedAsLost;
    }

    KestrelNode node(String id) {
        return Objects.requireNonNull(running.get(id));
    }

    NodeStatus status(String id) {
        return node(id).store().status();
    }

    void sell(int bytes) throws Exception {
        String seat = "seat:" + ++sold;
        Group sale = Group.of(Append.of(Event.of("Sold", SHOW, seat).withData(Data.wrap(Noise.bytes(0, bytes))))
                .withKey(seat));
        await(
                "a sale",
                () -> sound().store()
                                .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                                .join()
                                .getFirst()
                        instanceof AppendResult.Committed);
    }

    /** Until it is ready, and has every sale on its disk. */
    void awaitVictim() throws Exception {
        await("it to be ready", () -> {
            NodeStatus status = status(victim);
            return status.ready()
                    && status.head().value() == sold
                    && node(victim).state().log().head().position() == sold;
        });
    }

    void stopVictim() {
        Objects.requireNonNull(running.remove(victim)).close();
    }

    void reboot() {
        SealDirectory.usual().removeSealsOf(folder());
    }

    /** A start waits for the repairs that it needs, and so may never end. */
    void startVictim() throws Exception {
        countedAsLost = false;
        var started = CompletableFuture.runAsync(
                () -> start(victim), Thread.ofPlatform().daemon()::start);
        await("it to start", started::isDone);
        started.join();
    }

    /**
     * Ends the term, and gives the stopped victim all that the others have of it, and then two sales that nobody else has.
     *
     * @return the last entry that it shares with them
     */
    long addUncommittedTail() throws Exception {
        try (var log = SegmentLog.open(folder().resolve("log"), LOG.withSegmentBytes(1 << 20))) {
            long term = log.termAt(log.lastIndex());
            await("a later term", () -> leadsAfter(others, term) || leadsAfter(others.reversed(), term));
            SegmentLog theirs = sound().state().log();
            await("an entry of that term", () -> theirs.termAt(theirs.lastIndex()) > term);
            while (theirs.termAt(log.lastIndex() + 1) == term) log.append(List.of(theirs.entry(log.lastIndex() + 1)));
            long shared = log.lastIndex();
            while (theirs.termAt(shared) != log.termAt(shared)) shared--;
            for (int i = 0; i < 2; i++) Specimens.appendSales(log, 1, term, SHOW);
            return shared;
        }
    }

    private boolean leadsAfter(List<String> pair, long term) {
        String id = pair.getFirst();
        NodeStatus status = status(id);
        if (status.role() != NodeStatus.Role.LEADER) return false;
        if (status.term() > term) return true;
        node(id).administration()
                .transferLeadership(pair.getLast())
                .exceptionally(_ -> null)
                .join();
        return false;
    }

    /** Gives up at once if a node has stopped itself. */
    void await(String what, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + ScriptedNode.PATIENCE.toNanos();
        while (!condition.call()) {
            if (!fatal.isEmpty()) throw new AssertionError("a node stopped", fatal.getFirst());
            if (System.nanoTime() - deadlineNanos > 0)
                throw new AssertionError("waited too long for " + what + ". " + describeVictim());
            LockSupport.parkNanos(5_000_000);
        }
    }

    private String describeVictim() {
        if (!running.containsKey(victim)) return "It is not running.";
        NodeStatus status = status(victim);
        return "Waiting for: %s %s"
                .formatted(status.waitingFor(), status.details().get("healing"));
    }

    private void start(String id) {
        String address = Objects.requireNonNull(addresses.get(id));
        boolean votes = !id.equals(REPLICA);
        boolean isVictim = id.equals(victim);
        Path folder = isVictim ? victimsDisk.wrap(folder()) : root.resolve(id);
        var archive = new ArchiveLocation.Folder(root.resolve("archive"));
        LogOptions log = LOG.withScrubbing(1 << 30, isVictim ? Duration.ofMillis(100) : Duration.ofHours(1));
        Map<String, String> named = isVictim && role == Role.ADDED ? Map.of(id, address) : voters;
        NodeConfig config = NodeConfig.of(
                        PeerOptions.of("test", new Member(id, address, "", "", votes), address),
                        ConsensusOptions.of(folder, votes ? named : Map.of()))
                .withSize(NodeSize.tiny().withLog(log))
                .withArchive(new ArchiveOptions(archive, Duration.ofMillis(250), Duration.ofHours(1)))
                .withTree(votes ? TreeOptions.VOTER : new TreeOptions(List.copyOf(voters.values()), 8, Duration.ZERO))
                .withOnFatal(fatal::add);
        running.put(id, KestrelNode.start(config, (options, opened, network, onFatal) -> {
            Consensus consensus = Consensus.open(options, opened, network, onFatal);
            if (isVictim && "lost_data".equals(consensus.details().get("standing"))) countedAsLost = true;
            return consensus;
        }));
    }

    void requireNoneStopped() {
        assertThat(fatal).isEmpty();
    }

    @Override
    public void close() throws IOException {
        running.values().forEach(KestrelNode::close);
        addresses.keySet().forEach(id -> SealDirectory.usual().removeSealsOf(root.resolve(id)));
        ports.close();
    }
}
