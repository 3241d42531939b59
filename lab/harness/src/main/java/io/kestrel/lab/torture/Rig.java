package io.kestrel.lab.torture;

import static io.kestrel.model.Invariants.check;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.torture.load.Keyring;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Target;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.lab.torture.machine.StarvationMeter;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster under torture: its machines and the network between them. */
final class Rig implements AutoCloseable {
    private static final List<String> WAITS_FOR_THE_ARCHIVE = List.of(
            "comparing its log with the archive", "needs an answer from its archive", "its archive does not answer");

    private final FaultyNetwork network = new FaultyNetwork();
    private final List<Integer> proxyPorts = new ArrayList<>();
    private final List<Machine> machines = new CopyOnWriteArrayList<>();
    private final StarvationMeter starvation;
    private final List<Machine> replicas;
    private final HistoryWriter history;
    private final LocalCluster cluster;
    private final @Nullable BucketFaults bucket;
    private final int voters;

    Rig(TortureOptions options, HistoryWriter history, @Nullable BucketFaults bucket) {
        this.history = history;
        this.bucket = bucket;
        voters = options.nodes();
        ClusterOptions shape = ClusterOptions.in(options.folder().resolve("cluster"))
                .nodes(voters)
                .replicas(options.replicas())
                .secure(options.secure())
                .customise(spec -> inNarrowTree(spec, options))
                .customise(spec ->
                        bucket == null || (isSmall(spec) && spec.number() % 4 == 2) ? spec : bucket.install(spec))
                .customise(spec -> isSmall(spec)
                        ? spec.plusArguments("--keep-local", spec.number() % 4 == 2 ? "2s" : "512KiB")
                        : spec)
                .customise(spec -> spec.plusArguments(
                        "--replace-after-seconds", Long.toString(SpareEpisode.REPLACE_AFTER.toSeconds())))
                .customise(Machine::compressingIfOdd)
                .customise(Machine::withStallableThreads)
                .customise(spec -> Machine.install(behindProxy(spec), options.isLight())
                        .withMainClass(options.nodeMain())
                        .plusJvmFlags(options.nodeJvmFlags().toArray(String[]::new)))
                .customise(Rig::requireTestCredentials);
        cluster = LocalCluster.start(options.isLight() ? shape.light() : shape);
        cluster.voters().forEach(node -> machines.add(new Machine(node, history)));
        replicas = cluster.replicas().stream()
                .map(node -> new Machine(node, history))
                .toList();
        starvation = new StarvationMeter(history, this::votersAndReplicas);
    }

    String clusterName() {
        return cluster.name();
    }

    FaultyNetwork network() {
        return network;
    }

    Keyring keys() {
        return cluster.secrets().map(Keyring::of).orElseGet(Keyring::empty);
    }

    /** The voters. */
    List<Machine> machines() {
        return List.copyOf(machines);
    }

    List<Machine> replicas() {
        return replicas;
    }

    List<Machine> votersAndReplicas() {
        return Stream.concat(machines.stream(), replicas.stream()).toList();
    }

    List<Machine> allBut(Collection<Machine> some) {
        return machines.stream().filter(machine -> !some.contains(machine)).toList();
    }

    int minority() {
        return (voters - 1) / 2;
    }

    Optional<Machine> leader() {
        return cluster.findLeader()
                .flatMap(leader -> machines.stream()
                        .filter(machine -> machine.id().equals(leader.id()))
                        .findAny());
    }

    /** A running node on an empty disk, which is no member yet. */
    Machine addMachine() {
        return add(cluster.addNode());
    }

    /** It counts among the {@link #machines} from now on. The founders may all have been replaced, so it is told of today's voters. */
    Machine addSpare() {
        List<String> today = cluster.named(machines.stream()
                .map(voter -> voter.node().spec().advertisedPeer())
                .toList());
        return add(cluster.addSpare(spec -> spec.plusArguments("--replica-of", String.join(",", today))));
    }

    private Machine add(LocalNode node) {
        var machine = new Machine(node, history);
        machines.add(machine);
        // All the founders may be replaced in time, and a wiped read replica must know some member.
        String address =
                cluster.named(List.of(machine.node().spec().advertisedPeer())).getFirst();
        replicas.forEach(replica -> replica.node().reconfigure(spec -> spec.plusArguments("--replica-of", address)));
        return machine;
    }

    void discard(Machine machine) {
        machine.retire();
        machines.remove(machine);
        cluster.discard(machine.node());
    }

    /** False only if, whoever led, no majority could both hear it and sync. */
    boolean couldCommit() {
        return machines.stream()
                .filter(Machine::isRunning)
                .anyMatch(leader -> machines.stream()
                                .filter(other -> couldAcknowledge(other, leader))
                                .count()
                        > minority());
    }

    /**
     * Whether the condition came true within the limit. Voters with no seal must elect nobody until the archive answers, and
     * the bucket's faults can outlast any limit. So they are cut short while a voter says that it waits for that answer.
     */
    boolean recoversWithin(Duration limit, BooleanSupplier condition) {
        return recoversWithin(limit, condition, () -> machines.stream().anyMatch(Rig::awaitsTheArchive));
    }

    /** The same, but the bucket's faults go on while a majority of all voters is among these and does not wait for it. */
    boolean aMajorityRecoversWithin(Duration limit, List<Machine> unharmed, BooleanSupplier condition) {
        return recoversWithin(limit, condition, () -> {
            long waiting = unharmed.stream().filter(Rig::awaitsTheArchive).count();
            return waiting > 0 && unharmed.size() - waiting <= minority();
        });
    }

    private boolean recoversWithin(Duration limit, BooleanSupplier condition, BooleanSupplier needsTheArchive) {
        long since = System.nanoTime();
        return Patience.within(limit, () -> {
            if (condition.getAsBoolean()) return true;
            if (bucket != null
                    && System.nanoTime() - since > BucketFaults.TIME_WITH_A_BAD_BUCKET.toNanos()
                    && bucket.isTroubled()
                    && needsTheArchive.getAsBoolean()) bucket.endThisTurn();
            return false;
        });
    }

    String describe() {
        return cluster.describe();
    }

    static Target targetOf(Machine machine) {
        return new Target(
                machine.id(),
                machine.node().spec().grpc(),
                machine.node().spec().http());
    }

    @Override
    public void close() throws IOException {
        starvation.close();
        votersAndReplicas().forEach(Machine::retire);
        cluster.close();
        network.close();
        proxyPorts.forEach(FreePorts::release);
    }

    private static boolean awaitsTheArchive(Machine voter) {
        return voter.isRunning()
                && voter.node()
                        .status()
                        .map(NodeStatus::waitingFor)
                        .filter(reason -> WAITS_FOR_THE_ARCHIVE.stream().anyMatch(reason::contains))
                        .isPresent();
    }

    private boolean couldAcknowledge(Machine machine, Machine leader) {
        boolean stalled = machine.has(Ailment.STALLED) && machine.met(Ailment.STALLED);
        boolean linked = machine.equals(leader)
                || !(network.isCut(leader.place(), machine.place()) || network.isCut(machine.place(), leader.place()));
        return machine.isRunning() && !stalled && linked;
    }

    /** Without them the S3 library would look for real ones, on this machine and at a cloud's metadata address. */
    private static NodeSpec requireTestCredentials(NodeSpec spec) {
        check(
                !spec.arguments().contains("--archive")
                        || spec.jvmFlags().containsAll(List.of(TestCredentials.jvmFlags())),
                "a node that has the run's bucket has its credentials");
        return spec;
    }

    /** Every other read replica. By turns they keep a size and have the archive, or keep an age and have only peers. */
    private static boolean isSmall(NodeSpec spec) {
        return spec.isReplica() && spec.number() % 2 == 0;
    }

    /** So that even a few read replicas have inner nodes among them. They get a voter's memory, to bear the same load. */
    private static NodeSpec inNarrowTree(NodeSpec spec, TortureOptions options) {
        NodeSpec narrow = spec.plusArguments("--fan-out", "2");
        if (!spec.isReplica()) return narrow;
        return narrow.withJvmFlags(
                options.isLight() ? JvmFlags.light() : JvmFlags.trainedForSpeed(options.nodes() + options.replicas()));
    }

    private NodeSpec behindProxy(NodeSpec spec) {
        int place = spec.number() - 1;
        proxyPorts.add(FreePorts.claim());
        try {
            return spec.withPeerHost(FaultyNetwork.hostOf(place))
                    .withAdvertisedPeer(network.proxy(place, proxyPorts.getLast(), NodeSpec.port(spec.peer())));
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot listen on " + FaultyNetwork.hostOf(place) + "; on macOS, add it to lo0 as an alias", e);
        }
    }
}
