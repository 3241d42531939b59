package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.KeepLocal;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.config.TreeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.TestInfo;

/** Three voters and perhaps a read replica, whole and with real consensus, in this process. */
final class WholeNodes implements AutoCloseable {
    static final List<String> VOTERS = List.of("n1", "n2", "n3");

    /** The tag of tests for {@code delay.previous}, which hold their cluster at entry format 5. They go with that package. */
    static final String BY_TIMESTAMP = "by-timestamp";

    final Map<String, Duration> clockErrors = new ConcurrentHashMap<>();

    /** The newest entry format that a node reads, from its next start. */
    volatile int format = EntryFormat.NEWEST;

    private final AtomicLong skippedNanos = new AtomicLong();
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    private final Path directory;
    private final UnaryOperator<NodeConfig> customise;
    private final Map<String, String> addresses = new TreeMap<>();
    private final Map<String, Path> folders = new TreeMap<>();
    private final Map<String, KestrelNode> running = new TreeMap<>();
    private final ClaimedPorts ports = new ClaimedPorts();
    private final List<Path> everyFolder = new ArrayList<>();

    WholeNodes(Path directory) {
        this(directory, UnaryOperator.identity());
    }

    WholeNodes(Path directory, UnaryOperator<NodeConfig> customise) {
        this.directory = directory;
        this.customise = customise;
        VOTERS.forEach(this::moveToNewMachine);
    }

    /** Heeds {@link #BY_TIMESTAMP}. */
    WholeNodes(Path directory, TestInfo test) {
        this(directory);
        if (test.getTags().contains(BY_TIMESTAMP)) format = EntryFormat.EXTENDED_RECORDS;
    }

    void found() {
        VOTERS.forEach(this::start);
        Founding.through(node("n1"));
        await(() -> VOTERS.stream().allMatch(id -> status(id).ready()));
    }

    /** It gets an empty disk and another address. */
    void moveToNewMachine(String id) {
        addresses.put(id, ports.freeAddress());
        folders.put(id, newFolder());
    }

    /** It gets an empty disk, and that node's address. */
    void moveToMachineOf(String id, String former) {
        addresses.put(id, address(former));
        folders.put(id, newFolder());
    }

    void start(String id) {
        start(id, Consensus::open);
    }

    void start(String id, KestrelNode.Ordering ordering) {
        Map<String, String> founders = new TreeMap<>(addresses);
        founders.keySet().retainAll(VOTERS);
        running.put(id, KestrelNode.start(config(id, address(id), true, disk(id), founders), ordering));
    }

    /** As with no {@code --voters}. */
    void startAlone(String id) {
        running.put(id, KestrelNode.start(config(id, address(id), true, disk(id), Map.of(id, address(id)))));
    }

    /** No command line names it. */
    void addVoter(String id) {
        moveToNewMachine(id);
        start(id);
        await(() -> node(leader())
                .administration()
                .addVoter(id, address(id))
                .handle((_, failure) -> failure == null)
                .join());
    }

    /** Of a node that is stopped. It has no seal. */
    Path copyDisk(String id) throws IOException {
        Path copy = newFolder();
        try (Stream<Path> paths = Files.walk(disk(id))) {
            for (Path path : paths.toList()) Files.copy(path, copy.resolve(disk(id).relativize(path)));
        }
        return copy;
    }

    Path disk(String id) {
        return Objects.requireNonNull(folders.get(id));
    }

    /** For its next start. */
    void mount(String id, Path disk) {
        folders.put(id, disk);
    }

    void startReplica(String id) {
        startReplica(id, null);
    }

    void startReplica(String id, @Nullable KeepLocal keep) {
        Path folder = folders.computeIfAbsent(id, _ -> newFolder());
        running.put(
                id,
                KestrelNode.start(config(id, ports.freeAddress(), false, folder, Map.of())
                        .withTree(new TreeOptions(List.copyOf(addresses.values()), null, 8, Duration.ZERO, keep))));
    }

    /** It keeps its address and its disk from one start to the next. */
    void startSpare(String id) {
        if (!addresses.containsKey(id)) moveToNewMachine(id);
        Map<String, String> founders = new TreeMap<>(addresses);
        founders.keySet().retainAll(VOTERS);
        var tree = new TreeOptions(List.copyOf(founders.values()), null, 8, Duration.ZERO, null, true);
        running.put(
                id,
                KestrelNode.start(
                        config(id, address(id), false, disk(id), founders).withTree(tree)));
    }

    /** At this voter's address, with its id and the cluster's name. */
    void foundAnotherClusterAt(String id) {
        foundAlone(id, newFolder());
    }

    /** The same, from a backup. */
    void restoreAt(String id, List<Batch> backup) throws IOException {
        foundAlone(id, restored(backup));
    }

    /** Every voter, at its own address. */
    void restoreAll(List<Batch> backup) throws IOException {
        for (String id : VOTERS) mount(id, restored(backup));
        found();
    }

    private Path restored(List<Batch> backup) throws IOException {
        Path folder = newFolder();
        try (BackupRestorer restorer = BackupRestorer.begin(folder)) {
            backup.forEach(restorer::add);
            restorer.finish();
        }
        return folder;
    }

    private void foundAlone(String id, Path folder) {
        running.put(id, KestrelNode.start(config(id, address(id), true, folder, Map.of(id, address(id)))));
        Founding.through(node(id));
        await(() -> status(id).ready());
    }

    void stop(String id) {
        Objects.requireNonNull(running.remove(id)).close();
    }

    KestrelNode node(String id) {
        return Objects.requireNonNull(running.get(id));
    }

    NodeStatus status(String id) {
        return node(id).store().status();
    }

    String leader() {
        List<String> found = new ArrayList<>();
        await(() -> found.addAll(running.keySet().stream()
                .filter(id -> status(id).role() == NodeStatus.Role.LEADER)
                .toList()));
        return found.getFirst();
    }

    void sellThrough(String id, String seat) {
        Group sale = Group.of(Append.of(Event.of("Sold", seat)).withKey(seat));
        await(() -> node(id).store()
                        .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    private NodeConfig config(String id, String address, boolean votes, Path folder, Map<String, String> voters) {
        return customise.apply(NodeConfig.of(
                        PeerOptions.of("test", new Member(id, address, "", "", votes), address)
                                .withVersions(Versions.CURRENT.readingUpTo(format)),
                        ConsensusOptions.of(folder, Map.copyOf(voters)))
                .withSize(NodeSize.tiny())
                .withClock(() -> Instant.now().plus(clockErrors.getOrDefault(id, Duration.ZERO)))
                .withDelayNanos(() -> System.nanoTime() + skippedNanos.get())
                .withOnFatal(fatal::add));
    }

    /** To the clocks that measure delays, on every node that is running. */
    void letPass(Duration time) {
        skippedNanos.addAndGet(time.toNanos());
    }

    String address(String id) {
        return Objects.requireNonNull(addresses.get(id));
    }

    private Path newFolder() {
        everyFolder.add(directory.resolve("machine" + everyFolder.size()));
        return everyFolder.getLast();
    }

    @Override
    public void close() {
        running.values().forEach(KestrelNode::close);
        everyFolder.forEach(SealDirectory.usual()::removeSealsOf);
        ports.close();
        assertThat(fatal).isEmpty();
    }
}
