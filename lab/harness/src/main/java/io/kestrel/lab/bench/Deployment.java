package io.kestrel.lab.bench;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bench.hosts.HostBarrier;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.report.LostNode;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The voters that a run starts, on one machine or several. Every machine knows them all, but starts, signals and has the files
 * of only those that are {@link #here}. A method that says "together" waits for all {@link Machines}.
 */
public final class Deployment implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    /** Where other machines reach a voter. */
    record Doors(String grpc, String http, String peer) {}

    private final LocalCluster cluster;
    private final Machines machines;
    /** By id. Empty on a machine that is alone. */
    private final Map<String, Doors> doors;

    private final Map<String, NodeHttp> elsewhere = new ConcurrentHashMap<>();

    /** Null for a cluster that the caller started, and will stop. */
    private final @Nullable Run owner;

    private boolean closed;

    private Deployment(LocalCluster cluster, Machines machines, Map<String, Doors> doors, @Nullable Run owner) {
        this.owner = owner;
        this.cluster = cluster;
        this.machines = machines;
        this.doors = doors;
    }

    static Deployment of(LocalCluster cluster) {
        return new Deployment(cluster, Machines.alone(), Map.of(), null);
    }

    /** Together. Chooses the names and addresses of the cluster that the run asks for, in a new folder, but starts nothing. */
    public static Deployment prepare(Run run, UnaryOperator<NodeSpec> customiser) {
        BenchOptions options = run.options();
        Machines machines = run.machines();
        int votersHere = machines.votersHere(options.nodes());
        Path folder = run.newFolder("cluster");
        Map<String, Doors> doors = machines.areSeveral() ? agreeOnDoors(machines, options.nodes(), folder) : Map.of();
        List<String> jvmFlags = votersHere == 0 ? List.of() : options.voterJvmFlags(votersHere);
        ClusterOptions cluster = ClusterOptions.in(folder)
                .nodes(options.nodes())
                .secure(options.secure())
                .jvmFlags(_ -> jvmFlags)
                .customise(spec -> doors.get(spec.id()) instanceof Doors own ? reachableAt(own, spec) : spec)
                .customise(spec -> spec.plusArguments(options.nodeArguments().toArray(String[]::new)))
                .customise(spec -> machines.zone(machines.machineOfVoter(spec.number() - 1))
                        .map(zone -> spec.plusArguments("--zone", zone))
                        .orElse(spec))
                .customise(customiser);
        return new Deployment(LocalCluster.prepare(cluster), machines, doors, run);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public Machines machines() {
        return machines;
    }

    public List<LocalNode> here() {
        return cluster.nodes().stream().filter(this::isHere).toList();
    }

    public boolean isHere(LocalNode node) {
        return machineOf(node) == machines.own();
    }

    public int machineOf(LocalNode node) {
        return machines.machineOfVoter(node.spec().number() - 1);
    }

    /** Itself included. */
    public List<LocalNode> inZoneOf(LocalNode node) {
        return cluster.voters().stream()
                .filter(other -> machines.zone(machineOf(other)).equals(machines.zone(machineOf(node))))
                .toList();
    }

    public String grpcAddress(LocalNode node) {
        return doors.get(node.id()) instanceof Doors own
                ? own.grpc
                : node.spec().grpc();
    }

    /** Together, on empty folders. */
    void found() {
        here().forEach(LocalNode::start);
        if (machines.areSeveral()) machines.on(0, this::foundOverHttp);
        else cluster.found();
        awaitReady();
    }

    /** Together, on folders that hold a past. A machine's voters would give up waiting for those that are still writing theirs. */
    public void resume() {
        machines.waitForAll();
        here().forEach(LocalNode::start);
        awaitReady();
    }

    /** For a voter that is down. The report keeps how its last process ended. */
    public void startAgain(LocalNode node) {
        reportIfLost(node);
        node.start();
    }

    /** Together. It waits for every voter but those killed or stopped on purpose, and fails if one has ended by itself. */
    public void awaitReady() {
        cluster.awaitReady();
        machines.waitForAll();
    }

    /** Empty if it is down, frozen or not listening yet. */
    public Optional<NodeStatus> status(LocalNode node) {
        if (isHere(node)) return node.status();
        return elsewhere
                .computeIfAbsent(node.id(), id -> new NodeHttp(Objects.requireNonNull(doors.get(id)).http))
                .status();
    }

    /** Of the ready voter that claims to lead in the highest term. It waits until there is one. */
    public NodeStatus leaderStatus() {
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        while (System.nanoTime() - deadline < 0) {
            Optional<NodeStatus> leader = cluster.voters().stream()
                    .flatMap(node -> status(node).stream())
                    .filter(status -> status.ready() && status.role() == NodeStatus.Role.LEADER)
                    .max(Comparator.comparingLong(NodeStatus::term));
            if (leader.isPresent()) return leader.get();
            Pacer.sleep(BETWEEN_LOOKS);
        }
        throw new ClusterException("There is still no leader.\n" + describe());
    }

    /** Together, so that all name the same one. */
    public LocalNode agreeOnLeader() {
        return cluster.node(machines.on(0, () -> leaderStatus().node(), String.class));
    }

    /** Of the voters here, for a message about what went wrong. */
    public String describe() {
        return here().stream().map(node -> node + ": " + node.describe()).collect(Collectors.joining("\n"));
    }

    /** Ends the voters here that the run started, keeps their output and deletes their data. */
    @Override
    public void close() {
        if (owner == null || closed) return;
        closed = true;
        here().forEach(this::reportIfLost);
        // Politely, because profilers write their findings on the way out.
        if (!owner.options().jvmFlags().isEmpty()) cluster.stopAll();
        cluster.close();
        owner.keepLogs(cluster.dir());
        Folders.delete(cluster.dir());
    }

    private void reportIfLost(LocalNode node) {
        if (owner == null || node.pid() == 0 || node.isAlive()) return;
        List<String> output = node.output().lines().toList();
        owner.report().lost(new LostNode(node.id(), node.awaitExit(), !node.endedByItself(), output));
    }

    private void foundOverHttp() {
        LocalNode first = cluster.nodes().getFirst();
        first.await("founded", status -> {
            try {
                return status.history() != null
                        || first.http().post("/v1/admin/init", "{}").code() == 200;
            } catch (IOException notYet) {
                return false;
            }
        });
    }

    /** Each machine chooses its own voters' ports. All then leave the same description in the folder, for {@link LocalCluster}. */
    private static Map<String, Doors> agreeOnDoors(Machines machines, int voters, Path folder) {
        String name = machines.on(0, () -> "bench-" + UUID.randomUUID(), String.class);
        Map<String, Doors> doors = new LinkedHashMap<>();
        for (int voter = 0; voter < voters; voter++) {
            int machine = machines.machineOfVoter(voter);
            int first = 3 * voter;
            Supplier<Doors> own = () -> new Doors(
                    machines.ownAddress(first), machines.ownAddress(first + 1), machines.ownAddress(first + 2));
            doors.put("n" + (voter + 1), machines.on(machine, own, Doors.class));
        }
        String founders = doors.entrySet().stream()
                .map(voter -> voter.getKey() + "=" + voter.getValue().peer)
                .collect(Collectors.joining(","));
        List<ClusterFile.Node> nodes = new ArrayList<>();
        doors.forEach(
                (id, own) -> nodes.add(new ClusterFile.Node(id, 0, own.grpc, own.http, own.peer, "", "", List.of())));
        try {
            HostBarrier.JSON.writeValue(
                    Files.createDirectories(folder).resolve(ClusterFile.NAME).toFile(),
                    new ClusterFile(name, false, founders, nodes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return doors;
    }

    private static NodeSpec reachableAt(Doors doors, NodeSpec spec) {
        return new NodeSpec(
                        spec.id(),
                        spec.dataDir(),
                        listening(doors.grpc),
                        listening(doors.http),
                        listening(doors.peer),
                        doors.peer,
                        spec.prefix(),
                        spec.jvmFlags(),
                        spec.mainClass(),
                        spec.arguments())
                .plusArguments("--insecure", "--advertise-grpc", doors.grpc, "--advertise-http", doors.http);
    }

    /** On its own machine, a host's name may stand for an address that the others cannot reach. */
    public static String listening(String address) {
        return address.startsWith("127.") ? address : "0.0.0.0:" + NodeSpec.port(address);
    }
}
