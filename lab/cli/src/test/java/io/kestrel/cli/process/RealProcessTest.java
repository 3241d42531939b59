package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A scenario with node processes of its own. When it fails, it shows what each node was doing. */
@Execution(ExecutionMode.CONCURRENT)
@SuppressWarnings("NullAway.Init")
@Tag("slow")
abstract class RealProcessTest {
    /** For what must happen. Nothing waits this long unless the test is about to fail. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    /** For a call that must not succeed, and so lasts until its deadline. */
    static final Duration BRIEFLY = Duration.ofSeconds(2);

    @TempDir
    Path dir;

    LocalCluster cluster;

    @RegisterExtension
    final TestExecutionExceptionHandler showNodes = (test, failure) -> {
        if (cluster != null) failure.addSuppressed(new AssertionError(cluster.describe()));
        // Some exceptions take no suppressed ones.
        if (cluster != null && failure.getSuppressed().length == 0)
            throw new AssertionError(cluster.describe(), failure);
        throw failure;
    };

    private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
    private final Map<String, NodeHandle> handles = new ConcurrentHashMap<>();
    private final ClientRuntime runtime = closedAfterwards(ClientRuntime.start(1));

    @AfterEach
    void closeEverything() throws Exception {
        for (AutoCloseable resource : resources) resource.close();
    }

    final <T extends AutoCloseable> T closedAfterwards(T resource) {
        resources.addFirst(resource);
        return resource;
    }

    final ClusterOptions options(int nodes) {
        return ClusterOptions.in(dir.resolve("cluster")).nodes(nodes).light();
    }

    final void start(int nodes) {
        start(options(nodes));
    }

    final void start(ClusterOptions options) {
        cluster = closedAfterwards(LocalCluster.start(options));
    }

    /** A client as applications have it, which settles every call. */
    final KestrelClient client() {
        return closedAfterwards(KestrelClient.builder(cluster.addressList())
                .credentials(cluster.credentials())
                .runtime(runtime)
                .timeout(PATIENCE)
                .build());
    }

    /** One node's own answers, with no retry to hide them. */
    final Direct at(LocalNode node) {
        return new Direct(handles.computeIfAbsent(
                node.id() + "/" + node.pid(),
                _ -> closedAfterwards(NodeHandle.open(runtime, node.spec().grpc(), cluster.credentials()))));
    }

    /** Returns once they are buying. */
    final Buyers startBuyers() {
        Buyers buyers = closedAfterwards(new Buyers(client()));
        buyers.awaitMoreSales();
        return buyers;
    }

    /** Stops the buyers, and holds the log of every running node against what they were told. */
    final List<StoredEvent> audit(Buyers buyers) {
        buyers.close();
        List<StoredEvent> log = logOfEveryNode();
        buyers.checkAgainst(log);
        return log;
    }

    /** Fails unless every running node has the same log. */
    final List<StoredEvent> logOfEveryNode() {
        List<LocalNode> running =
                cluster.nodes().stream().filter(LocalNode::isAlive).toList();
        List<StoredEvent> first = at(running.getFirst()).wholeLog();
        for (LocalNode other : running.subList(1, running.size())) {
            assertThat(at(other).wholeLog()).as("the log of %s", other).isEqualTo(first);
        }
        return first;
    }

    /** Runs a {@code kestrel} command against this cluster. */
    final CommandRun kestrel(String... arguments) {
        return CommandRun.of(Stream.concat(
                        Stream.of(arguments), Stream.of("--dir", cluster.dir().toString()))
                .toArray(String[]::new));
    }

    static void await(String what, BooleanSupplier condition) {
        Awaitility.await(what)
                .atMost(PATIENCE)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(20))
                .dontCatchUncaughtExceptions()
                .until(condition::getAsBoolean);
    }

    /** Sells the seat unless it was ever sold. */
    static Append sale(String seat, String fan) {
        return Append.of(Event.of("SeatSold", "seat:" + seat, "fan:" + fan))
                .onlyIf(Clause.noneEver(Query.tagged("seat:" + seat)));
    }

    static AppendResult.Committed committed(AppendResult result) {
        assertThat(result).isInstanceOf(AppendResult.Committed.class);
        return (AppendResult.Committed) result;
    }
}
