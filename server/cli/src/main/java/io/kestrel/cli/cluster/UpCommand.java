package io.kestrel.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.PortCheck;
import io.kestrel.cli.common.Progress;
import io.kestrel.cli.common.Table;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.RunningNodes;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.model.AddressList;
import io.kestrel.model.ClusterId;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        sortOptions = false,
        description = {
            "Start a cluster on this machine, one process a node.",
            "It is founded in an empty folder, and otherwise resumed. DIR/cluster.json tells scripts each node's pid, addresses and command."
        },
        footer = """

        Examples:
          kestrel up                         runs until Ctrl-C
          kestrel up --nodes 5 --detach      runs until 'kestrel down'""")
public final class UpCommand implements Callable<Integer> {
    public static final String DEFAULT_DIR = "data";
    public static final int DEFAULT_BASE_PORT = 50_051;
    private static final int DEFAULT_NODES = 3;
    private static final int MOST_REPLICAS = 1_000;
    private static final int MOST_SPARES = 10;
    private static final String REPLACE_AFTER = "--replace-after-seconds";
    private static final Duration STARTUP_LIMIT = Duration.ofMinutes(5);
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(500);

    @Option(names = "--nodes", paramLabel = "N", description = "The number of voters, usually 1, 3 or 5. Default: 3.")
    @Nullable
    Integer nodes;

    @Option(names = "--replicas", paramLabel = "N", description = "The number of read replicas. Default: 0.")
    @Nullable
    Integer replicas;

    @Option(
            names = "--spares",
            paramLabel = "N",
            description = "The number of spares, each of which can take a voter's place. Default: 0.")
    @Nullable
    Integer spares;

    @Option(
            names = REPLACE_AFTER,
            paramLabel = "SECONDS",
            description =
                    "How long a voter may be silent before a spare takes its place. 0 for never. Default: as before, or else 300.")
    @Nullable
    Integer replaceAfterSeconds;

    @Option(names = "--dir", paramLabel = "DIR", description = "Holds the nodes' data and logs. Default: ./data.")
    Path dir = Path.of(DEFAULT_DIR);

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "Each node takes three ports from here on: gRPC, HTTP and peers. Default: 50051. 0 picks free ones.")
    @Nullable
    Integer basePort;

    // Frees the terminal; that gain has no figure. Off so that no nodes are left running by accident. Turn it on in
    // scripts, and end them with 'down'. No journal entry covers the flag; journal/local-cluster.md says how nodes
    // otherwise end with their parent.
    @Option(
            names = {"-d", "--detach"},
            description = "Return when the cluster is ready, and leave it running.")
    boolean detach;

    // Gains a cluster that is locked like a real one; that gain has no figure. Off because these nodes listen only on
    // loopback, and every client would need the secrets. Turn it on to try those, or on a machine that you share. TLS
    // and tokens took 13% more processor time: see "The cost of TLS" in journal/earlier-runs.md, and
    // journal/security.md.
    @Option(
            names = "--secure",
            description = "Use TLS and tokens, made in DIR/secrets. Commands on this machine find them by themselves.")
    boolean secure;

    // Gains shorter pauses: at 20,000 appends a second the p99 was 13.3 ms with its collector, and 37.6 with G1. Off
    // because a first try then took 16 GiB and 14 to 26 s on two cores, against 1 GiB and 7 to 9 s. Turn it on to put
    // load on the cluster or to time it. See "The nodes' size" in journal/local-cluster.md, and
    // journal/tail-latency.md.
    @Option(
            names = "--full-speed",
            description =
                    "Run the voters as benchmarks do. They take up to 6.25 GiB each as they start, and pause less.")
    boolean fullSpeed;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() {
        ClusterOptions options = options();
        ClusterFile.readFrom(dir).ifPresentOrElse(this::requireResumable, () -> requireNoNodesIn(dir));
        LocalCluster cluster = LocalCluster.prepare(options);
        boolean resuming = Files.exists(dir.resolve(ClusterFile.NAME));
        output.note((resuming ? "Resuming" : "Founding") + " a cluster of "
                + cluster.nodes().size() + " in " + cluster.dir() + " ...");
        start(cluster, resuming);
        cluster.voters().stream()
                .filter(cluster::isRemoved)
                .forEach(node -> output.note(node + " is not a voter, and serves nothing."));
        cluster.secrets()
                .ifPresent(secrets ->
                        output.note("Clients need " + secrets.authority() + " and one of the tokens beside it."));
        output.result(() -> describe(cluster), () -> toJson(cluster));
        return detach ? ExitCode.OK : runInForeground(cluster);
    }

    private ClusterOptions options() {
        // A folder that is resumed keeps its voters, and an earlier release may have given it more than a new one gets.
        boolean resuming = Files.exists(dir.resolve(ClusterFile.NAME));
        ClusterOptions options = shape(
                        dir,
                        nodes == null ? DEFAULT_NODES : resuming ? Math.min(nodes, ClusterSize.MOST) : nodes,
                        Objects.requireNonNullElse(replicas, 0),
                        Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT))
                .detached(detach)
                .secure(secure)
                .inheritingSettings();
        return withSpares(options, resuming).jvmFlags(fullSpeed ? JvmFlags::trainedForSpeed : JvmFlags::forKeeping);
    }

    private ClusterOptions withSpares(ClusterOptions options, boolean resuming) {
        int count = Objects.requireNonNullElse(spares, 0);
        if (count < 0 || count > MOST_SPARES)
            throw CommandFailure.invalid("--spares must be from 0 to " + MOST_SPARES + ".");
        if (count > 0 && !resuming && ClusterSize.isFixed(options.nodes()))
            throw CommandFailure.invalid(
                    "A cluster of one or two keeps its voters. Give --spares with --nodes 3 or 5.");
        requireRoomForPorts(options.basePort(), options.nodes() + options.replicas() + count);
        if (replaceAfterSeconds != null && replaceAfterSeconds < 0)
            throw CommandFailure.invalid(REPLACE_AFTER + " must be 0 or more.");
        Optional<String> seconds =
                Optional.ofNullable(replaceAfterSeconds).map(String::valueOf).or(this::earlierReplaceAfter);
        return options.spares(count)
                .customise(spec -> spec.isReplica() || seconds.isEmpty()
                        ? spec
                        : spec.plusArguments(REPLACE_AFTER, seconds.get()));
    }

    private Optional<String> earlierReplaceAfter() {
        return ClusterFile.readFrom(dir).stream()
                .flatMap(file -> file.nodes().stream())
                .flatMap(node -> node.command().stream()
                        .dropWhile(word -> !word.equals(REPLACE_AFTER))
                        .skip(1))
                .findFirst();
    }

    private static void requireRoomForPorts(int basePort, int nodes) {
        int highestBase = 65_536 - 3 * nodes;
        if (basePort < 0 || basePort > highestBase)
            throw CommandFailure.invalid("--base-port must be from 0 to " + highestBase + ".");
    }

    /** A cluster for this command to start, once the numbers that an operator gave have been checked. */
    public static ClusterOptions shape(Path dir, int nodes, int replicas, int basePort) {
        if (nodes < 1 || nodes > ClusterSize.MOST)
            throw CommandFailure.invalid("--nodes must be from 1 to " + ClusterSize.MOST + ". Use 1, 3 or 5.");
        if (replicas < 0 || replicas > MOST_REPLICAS)
            throw CommandFailure.invalid("--replicas must be from 0 to " + MOST_REPLICAS + ".");
        requireRoomForPorts(basePort, nodes + replicas);
        return ClusterOptions.in(dir)
                .nodes(nodes)
                .replicas(replicas)
                .basePort(basePort)
                .jvmFlags(JvmFlags::forTrying);
    }

    /** For a folder that has no description of a cluster. */
    public static void requireNoNodesIn(Path dir) {
        if (!Files.exists(dir)) return;
        try (Stream<Path> entries = Files.list(dir)) {
            // Other files are harmless, but a node's folder means a cluster whose description has been lost.
            if (entries.noneMatch(entry -> entry.getFileName().toString().matches("[nrs][0-9]+"))) return;
        } catch (IOException e) {
            throw CommandFailure.invalid(dir + " is no folder that can be read. Choose another with --dir.");
        }
        throw new CommandFailure(
                ExitCode.FAILED,
                dir + " holds nodes' data but no " + ClusterFile.NAME
                        + ". Nothing was changed. Restore that file, or choose another folder with --dir.");
    }

    private void requireResumable(ClusterFile earlier) {
        if (!new RunningNodes(dir, earlier).list().isEmpty()) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "The cluster in " + dir + " is running already. Stop it first with 'kestrel down --dir " + dir
                            + "'.");
        }
        long earlierReplicas = earlier.nodes().stream()
                .filter(node -> NodeSpec.isReplica(node.id()))
                .count();
        if (replicas != null && replicas != earlierReplicas) {
            throw CommandFailure.invalid(
                    "The cluster in %s has %d read replicas. Leave out --replicas to resume it, or choose another folder with --dir."
                            .formatted(dir, earlierReplicas));
        }
        long earlierSpares = earlier.nodes().stream()
                .filter(node -> NodeSpec.isSpare(node.id()))
                .count();
        if (spares != null && spares != earlierSpares) {
            throw CommandFailure.invalid(
                    "The cluster in %s was founded with %d spares. Leave out --spares to resume it, or choose another folder with --dir."
                            .formatted(dir, earlierSpares));
        }
        long earlierVoters = earlier.nodes().size() - earlierReplicas - earlierSpares;
        if (nodes != null && nodes != earlierVoters) {
            throw CommandFailure.invalid(
                    "The cluster in %s has %d nodes. Leave out --nodes to resume it, or choose another folder with --dir."
                            .formatted(dir, earlierVoters));
        }
        int earlierPort = NodeSpec.port(earlier.nodes().getFirst().grpc());
        if (basePort != null && basePort != 0 && basePort != earlierPort) {
            throw CommandFailure.invalid(
                    "The nodes in %s know each other by their ports, which begin at %d. Leave out --base-port to resume them."
                            .formatted(dir, earlierPort));
        }
    }

    private void start(LocalCluster cluster, boolean resuming) {
        String remedy =
                resuming ? "Stop whatever uses it." : "Stop whatever uses it, or choose other ports with --base-port.";
        cluster.nodes().stream()
                .map(LocalNode::spec)
                .flatMap(node -> Stream.of(node.grpc(), node.http(), node.peer()))
                .forEach(address -> PortCheck.requireFree(Address.parse(address), remedy));
        try {
            Progress.during(
                    () -> {
                        cluster.renewCertificatesWithNoRole();
                        cluster.startAll();
                        cluster.found();
                        cluster.awaitMembers(STARTUP_LIMIT);
                    },
                    output,
                    () -> waitingFor(cluster));
        } catch (RuntimeException e) {
            cluster.killAll();
            throw e;
        }
    }

    private static String waitingFor(LocalCluster cluster) {
        for (LocalNode node : cluster.nodes()) {
            Optional<NodeStatus> status = node.status();
            if (status.isEmpty()) return node + " is starting";
            if (status.get().ready()) continue;
            String reason = String.valueOf(status.get().waitingFor());
            // A node that is not founded yet advises its operator to run init, which this command does itself.
            return node + (reason.contains("kestrel init") ? " is waiting for the others" : " is not ready: " + reason);
        }
        return "almost there";
    }

    /** Lasts while any node runs, since a script may kill some and start them again. */
    private int runInForeground(LocalCluster cluster) {
        var running = new RunningNodes(dir, ClusterFile.readFrom(dir).orElseThrow());
        var stopOnSignal = new Thread(running::stop);
        Runtime.getRuntime().addShutdownHook(stopOnSignal);
        output.note("Press Ctrl-C to stop it.");
        Set<LocalNode> alive = new LinkedHashSet<>(cluster.nodes());
        while (!alive.isEmpty() || !running.list().isEmpty()) {
            LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
            for (LocalNode node : List.copyOf(alive)) {
                if (!node.isAlive() && alive.remove(node)) output.note(node + " has ended; see " + node.logFile());
            }
        }
        return ExitCode.OK;
    }

    private static String describe(LocalCluster cluster) {
        var table = new Table("NODE", "GRPC", "HTTP", "PID", "LOG");
        for (LocalNode node : cluster.nodes())
            table.add(node.id(), node.spec().grpc(), node.spec().http(), node.pid(), node.logFile());
        return table + "\nThe console is at " + (cluster.secrets().isPresent() ? "https://" : "http://")
                + cluster.nodes().getFirst().spec().http() + "/\nConnect with " + addressList(cluster) + "\nready";
    }

    private static JsonNode toJson(LocalCluster cluster) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("ready", true)
                .put("clusterFile", cluster.dir().resolve(ClusterFile.NAME).toString())
                .put("connect", addressList(cluster).toString());
    }

    private static AddressList addressList(LocalCluster cluster) {
        ClusterId id = cluster.voters().stream()
                .flatMap(node -> node.status().stream())
                .filter(NodeStatus::ready)
                .findFirst()
                .flatMap(ClusterId::of)
                .orElse(null);
        return new AddressList(id, cluster.grpcAddresses());
    }
}
