package io.kestrel.lab.bench.fleet;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.audit.LogDigest;
import io.kestrel.lab.bench.audit.NodeCopy;
import io.kestrel.lab.bench.fleet.FleetPlan.Stage;
import io.kestrel.lab.bench.hosts.HostBarrier;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.ProcessUse;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.net.OwnCluster;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.TreeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** One machine's processes, and its part in each stage. */
public final class Host implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration TIME_FOR_A_STEP = Duration.ofMinutes(10);
    private static final int AUDITS_AT_ONCE = 6;

    private final Run run;
    private final FleetPlan plan;
    private final int number;
    private final Path folder;
    private final Layout layout;
    private final HostBarrier barrier;
    private final ClientRuntime runtime = ClientRuntime.start(4);
    private @Nullable KestrelClient observer;
    private final Map<Integer, FleetNode> nodes = new TreeMap<>();
    private final List<ServerProcess> servers = new ArrayList<>();

    Host(Run run, FleetPlan plan, int number) {
        this.run = run;
        this.plan = plan;
        this.number = number;
        folder = run.newFolder("host" + number);
        layout = new Layout(plan, run.options(), folder);
        barrier = new HostBarrier(plan.hosts(), plan.basePort(), number, plan.toString(), TIME_FOR_A_STEP);
        for (int node = 0; node < plan.voters() + plan.replicas(); node++) {
            if (plan.hostOfNode(node) == number) nodes.put(node, layout.node(node, run.report()::lost));
        }
    }

    /** The whole part of any machine but the first. */
    public static void takePart(Run run, FleetPlan plan, int number) {
        try (var host = new Host(run, plan, number)) {
            host.start();
            for (Stage stage : plan.stages()) host.play(stage, () -> {}, () -> {});
            host.barrier.waitForAll();
        }
    }

    void start() {
        resize(0);
        voters().forEach(FleetNode::status);
        barrier.waitForAll();
        if (number == 0) found();
        voters().forEach(voter -> voter.await("ready", NodeStatus::ready));
        // A machine with no voter gets here before the founding.
        barrier.waitForAll();
        observer = KestrelClient.builder(OwnCluster.at(layout.voterAddresses(), runtime, Credentials.none())
                        .parts())
                .runtime(runtime)
                .timeout(TIMEOUT)
                .build();
        for (int server = 0; server < plan.servers(); server++) {
            if (plan.hostOfServer(server) == number)
                servers.add(new ServerProcess(plan, server, layout.voterAddresses(), layout.log("server" + server)));
        }
        barrier.waitForAll();
    }

    /** Returns every machine's findings on the first, and none elsewhere. */
    List<HostFindings> play(Stage stage, Runnable beforeMeasuring, Runnable afterMeasuring) {
        run.say("Stage: " + stage.title());
        resize(stage.replicas());
        replicas().forEach(replica -> replica.await("ready", NodeStatus::ready));
        var lag = new Waits();
        FleetFaults.Outcome outcome = FleetFaults.Outcome.NONE;
        List<HostFindings.Use> uses;
        long start = freshHead();
        try (var probe = new LagProbe(runtime, layout.voterAddresses().get(number % plan.voters()), replicas())) {
            probe.warmUp();
            barrier.waitForAll();
            // News of who has come and gone needs a moment to reach the voters, where clients ask.
            Pacer.sleep(Duration.ofSeconds(3));
            servers.forEach(server -> server.cue(start));
            servers.forEach(ServerProcess::awaitStep);
            FleetFaults fleetFaults = stage.faults() ? chooseVictims() : null;
            barrier.waitForAll();
            servers.forEach(server -> server.cue(start));
            Pacer.sleep(plan.warmUp());
            beforeMeasuring.run();
            var use = new ProcessUse(this::pids);
            Map<String, Double> before = use.cpuSeconds();
            long beginNanos = System.nanoTime();
            if (fleetFaults != null) outcome = fleetFaults.wreak(this::freshHead);
            else lag = probe.measure(plan.length());
            afterMeasuring.run();
            uses = uses(use.coresSince(before, (System.nanoTime() - beginNanos) / 1e9));
        }
        servers.forEach(ServerProcess::awaitStep);
        barrier.waitForAll();
        long head = freshHead();
        servers.forEach(server -> server.cue(head));
        List<ServerProcess.Findings> sold =
                servers.stream().map(ServerProcess::awaitFindings).toList();
        return barrier.gather(
                new HostFindings(sold, audit(start, head), uses, lag.encode(), outcome), HostFindings.class);
    }

    long freshHead() {
        return Objects.requireNonNull(observer).read(NodeCopy.HEAD).head().value();
    }

    List<NodeCopy> voterCopies() {
        return layout.voterAddresses().stream()
                .map(address -> new NodeCopy(runtime, address))
                .toList();
    }

    Optional<NodeStatus> leader() {
        return layout.voterDoors().stream()
                .flatMap(door -> door.status().stream())
                .filter(status -> status.role() == NodeStatus.Role.LEADER)
                .max(Comparator.comparingLong(NodeStatus::term));
    }

    void dismiss() {
        barrier.waitForAll();
    }

    private void found() {
        boolean founded = Pacer.await(
                () -> {
                    try {
                        return voters().getFirst().status().history() != null
                                || voters().getFirst()
                                                .http
                                                .post("/v1/admin/init", "{}")
                                                .code()
                                        == 200;
                    } catch (IOException notYet) {
                        return false;
                    }
                },
                TIMEOUT);
        if (!founded)
            throw new ClusterException(
                    "Cannot found the cluster: " + voters().getFirst().status().waitingFor());
    }

    private void resize(int replicas) {
        nodes.forEach((index, node) -> {
            if (index < plan.voters() + replicas) node.start();
            else node.kill();
        });
    }

    private FleetFaults chooseVictims() {
        String follower = leader().map(NodeStatus::node).orElse("").equals("n2") ? "n3" : "n2";
        int earlier = plan.victimsBefore(number);
        return new FleetFaults(
                replicas(),
                earlier,
                plan.victimsBefore(number + 1) - earlier,
                voters().stream().filter(voter -> voter.id.equals(follower)).toList(),
                new SplittableRandom(plan.seed() + number));
    }

    private List<HostFindings.Node> audit(long start, long head) {
        var hashes = new HashComparison(layout.voterDoors().getFirst()::status, head, commitIndex());
        try (ExecutorService threads = Executors.newFixedThreadPool(AUDITS_AT_ONCE)) {
            return nodes.values().stream()
                    .filter(FleetNode::isUp)
                    .map(node -> CompletableFuture.supplyAsync(() -> audit(node, start, hashes), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    private long commitIndex() {
        return layout.voterDoors().stream()
                .flatMap(door -> door.status().stream())
                .mapToLong(status -> FleetNode.number(status, "commitIndex"))
                .max()
                .orElseThrow(() -> new ClusterException("No voter says how far it has committed."));
    }

    private HostFindings.Node audit(FleetNode node, long start, HashComparison hashes) {
        NodeStatus status = node.await("holding all of the log", hashes::canJudge);
        TreeStatus place = TreeStatus.of(status);
        return new HostFindings.Node(
                node.id,
                place.depth(),
                place.children().size(),
                hashes.of(status),
                LogDigest.of(new NodeCopy(runtime, node.grpc), start));
    }

    private Map<String, Long> pids() {
        Map<String, Long> pids = new HashMap<>();
        voters().forEach(node -> pids.put("voter " + node.id, node.pid()));
        replicas().forEach(node -> pids.put("replica " + node.id, node.pid()));
        servers.forEach(server -> pids.put("server " + server.pid(), server.pid()));
        return pids;
    }

    private List<HostFindings.Use> uses(Map<String, Double> cores) {
        Map<String, Long> pids = pids();
        return pids.keySet().stream()
                .map(name -> new HostFindings.Use(
                        name.substring(0, name.indexOf(' ')),
                        cores.getOrDefault(name, 0.0),
                        new ProcessUse(() -> pids).peakResidentMiB(name)))
                .toList();
    }

    private List<FleetNode> voters() {
        return nodes.values().stream()
                .filter(node -> node.isUp() && !NodeSpec.isReplica(node.id))
                .toList();
    }

    private List<FleetNode> replicas() {
        return nodes.values().stream()
                .filter(node -> node.isUp() && NodeSpec.isReplica(node.id))
                .toList();
    }

    @Override
    public void close() {
        barrier.close();
        servers.forEach(ServerProcess::close);
        nodes.values().forEach(FleetNode::kill);
        if (observer != null) observer.close();
        runtime.close();
        layout.releasePorts();
        if (Files.isDirectory(folder.resolve("logs"))) run.keepLogs(folder);
    }
}
