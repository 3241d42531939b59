package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three whole nodes, of which one is wiped, copies segments, and is stopped to put them in place. */
@Tag("slow")
class RestartAfterCopyTest {
    private static final int BACKLOG = 150;

    @AutoClose
    private final ClaimedPorts ports = new ClaimedPorts();

    private final StarvingSockets sockets = new StarvingSockets();
    private final Map<String, String> voters = new TreeMap<>();
    private final Map<String, KestrelNode> nodes = new TreeMap<>();
    private final Map<String, PeerNetwork> networks = new ConcurrentHashMap<>();
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private LogOptions.Compression compression = LogOptions.Compression.NEVER;
    /** Hears of the node and the method of each call to a founder's consensus. */
    private volatile BiConsumer<String, String> beforeCall = (_, _) -> {};

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        nodes.values().forEach(KestrelNode::close);
        assertThat(fatal).isEmpty();
    }

    /** The leader dies at the worst moment: during that stop. */
    @Test
    void theTwoSurvivorsCommitAndTheWipedOneIsConfirmed() throws IOException {
        String laggard = wipedFollower();
        var starts = new AtomicInteger();
        start(laggard, (options, log, network, onFatal) -> {
            Consensus consensus = Consensus.open(options, log, network, onFatal);
            if (starts.get() == 1) {
                Objects.requireNonNull(networks.remove(awaitOne(NodeStatus.Role.LEADER)))
                        .close();
                sockets.mend();
            }
            return starts.getAndIncrement() == 0 ? copyingOnlyOnceItCounts(consensus) : consensus;
        });
        await(() -> starts.get() == 2);

        sellThrough(laggard, "seat:last");
        await(() -> status(laggard).ready() && status(laggard).head().value() == BACKLOG + 1);
        assertThat(status(laggard).details()).containsEntry("standing", "confirmed");
    }

    @Test
    void aCopyOutlastsAnswersThatComeLate() throws IOException {
        String laggard = wipedFollower();
        String slow = awaitOne(NodeStatus.Role.LEADER);
        var questions = new AtomicInteger();
        beforeCall = (id, method) -> {
            boolean isAsked = id.equals(slow) && method.equals("waitingFor") && isWithin("servesWith");
            if (isAsked && questions.incrementAndGet() % 2 == 0) stall(Duration.ofMillis(1_300));
        };

        startAndAwaitCopy(laggard);
    }

    /** The copier fetches nothing while it waits for the verdict on a segment. */
    @Test
    void aSourceCompressesNothingUnderACopyThatIsSlow() throws IOException {
        compression = LogOptions.Compression.olderThan(Duration.ZERO);
        var asked = new CompletableFuture<Void>();
        var answered = new CompletableFuture<Void>();
        List<String> sources = new CopyOnWriteArrayList<>();
        beforeCall = (id, _) -> {
            if (runsOn("kestrel-log-compression")) asked.join();
            if (isWithin("listSegments")) sources.add(id);
            if (sources.isEmpty() || !isWithin("outlineDigest")) return;
            asked.complete(null);
            answered.join();
        };
        try {
            start(wipedFollower(), Consensus::open);
            await(asked::isDone);
            Path log = folder.resolve(sources.getLast()).resolve("log");
            stall(Duration.ofSeconds(14));

            try (var file = SegmentFile.open(new Segment(1, 1).file(log))) {
                assertThat(file.isCompressed()).isFalse();
            }
        } finally {
            asked.complete(null);
            answered.complete(null);
        }
    }

    private void startAndAwaitCopy(String laggard) {
        var starts = new AtomicInteger();
        start(laggard, (options, log, network, onFatal) -> {
            if (starts.incrementAndGet() == 2) sockets.mend();
            return Consensus.open(options, log, network, onFatal);
        });
        await(() -> starts.get() == 2);
        await(() -> status(laggard).ready() && status(laggard).head().value() == BACKLOG);
    }

    private String wipedFollower() throws IOException {
        found();
        for (int i = 0; i < BACKLOG; i++) sellThrough("n1", "seat:" + i);
        String laggard = awaitOne(NodeStatus.Role.FOLLOWER);
        node(laggard).close();
        Disk.deleteTree(folder.resolve(laggard));
        // The leader's entries do not reach it. Files do, since it asks for those itself.
        sockets.starve(address(laggard));
        return laggard;
    }

    private static boolean runsOn(String thread) {
        return Thread.currentThread().getName().startsWith(thread);
    }

    private static boolean isWithin(String method) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(method)));
    }

    private static void stall(Duration time) {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, time.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private Consensus watched(String id, Consensus real) {
        return (Consensus) Proxy.newProxyInstance(
                Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, (_, method, arguments) -> {
                    beforeCall.accept(id, method.getName());
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                });
    }

    /** A copy of segments begins by pausing the fetching of entries. */
    private static Consensus copyingOnlyOnceItCounts(Consensus real) {
        return (Consensus) Proxy.newProxyInstance(
                Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, (_, method, arguments) -> {
                    if (method.getName().equals("pauseFetching"))
                        await(() -> "catching_up".equals(real.details().get("standing")));
                    return method.invoke(real, arguments);
                });
    }

    private void found() throws IOException {
        while (voters.size() < 3) voters.put("n" + (voters.size() + 1), ports.freeAddress());
        for (String id : voters.keySet()) {
            start(id, (options, log, network, onFatal) -> {
                networks.put(id, network);
                return watched(id, Consensus.open(options, log, network, onFatal));
            });
        }
        Founding.through(node("n1"));
        await(() -> voters.keySet().stream().allMatch(id -> status(id).ready()));
    }

    private void start(String id, KestrelNode.Ordering ordering) {
        var peer = PeerOptions.of("test", new Member(id, address(id), "", "", true), address(id));
        var config = NodeConfig.of(peer.withSockets(sockets), ConsensusOptions.of(folder.resolve(id), voters))
                .withSize(NodeSize.tiny()
                        .withLog(LogOptions.tiny().withSegmentBytes(64 << 10).withCompression(compression)))
                .withOnFatal(fatal::add);
        nodes.put(id, KestrelNode.start(config, ordering));
    }

    private String awaitOne(NodeStatus.Role role) {
        List<String> found = new ArrayList<>();
        await(() -> found.addAll(
                voters.keySet().stream().filter(id -> status(id).role() == role).toList()));
        return found.getFirst();
    }

    /** The data is random, so that no entry shrinks to one packet on its way, and always the same, so that a segment would shrink. */
    private void sellThrough(String id, String seat) {
        byte[] data = new byte[12 << 10];
        new Random(0).nextBytes(data);
        Group sale = Group.of(
                Append.of(Event.of("Sold", seat).withData(Data.wrap(data))).withKey(seat));
        await(() -> node(id).store()
                        .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    private NodeStatus status(String id) {
        return node(id).store().status();
    }

    private KestrelNode node(String id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    private String address(String id) {
        return Objects.requireNonNull(voters.get(id));
    }
}
