package io.kestrel.lab.cli.simulation;

import io.kestrel.log.batch.ChainHead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The nodes of one run, and all that have been. */
final class Cluster implements AutoCloseable {
    private static final long LOOK_NANOS = 5 * Timeline.MILLISECOND;

    /** A little less than the time after which a leader no longer waits for an index. */
    private static final long STUCK_NANOS = 700 * Timeline.MILLISECOND;

    private record Standstill(ChainHead at, long sinceNanos) {}

    final Network network;
    final ModelLog log;

    private final World world;
    private final List<Node> everyNode = new ArrayList<>();
    private final Map<Node, Standstill> standstills = new HashMap<>();
    private final Set<Machine> wereUnable = new HashSet<>();
    private final List<Consumer<Node>> mourners = new ArrayList<>();

    Cluster(World world) {
        this.world = world;
        network = new Network(world);
        log = new ModelLog(world, network);
        for (int voter = 1; voter <= world.plan.voters(); voter++)
            world.machines.add(new Machine("n" + voter, true, world.dice.oneIn(world.plan.previousOdds())));
        if (world.plan.hasReplica()) world.machines.add(new Machine("r1", false, false));
        world.machines.forEach(this::start);
    }

    List<Node> nodes() {
        return world.machines.stream()
                .flatMap(machine -> Stream.ofNullable(machine.node))
                .toList();
    }

    List<Node> everyNode() {
        return everyNode;
    }

    boolean isReady() {
        return nodes().size() == world.machines.size()
                && nodes().stream().allMatch(node -> node.state.readiness().isReady());
    }

    ChainHead head() {
        return log.head();
    }

    void onDeath(Consumer<Node> mourner) {
        mourners.add(mourner);
    }

    void restart(Machine machine, long downNanos) {
        if (!(machine.node instanceof Node node)) return;
        node.process.kill();
        machine.node = null;
        mourners.forEach(mourner -> mourner.accept(node));
        world.time.after(downNanos, () -> start(machine));
    }

    private void start(Machine machine) {
        world.tell(() -> machine + " starts");
        var node = new Node(world, network, log, machine);
        machine.node = node;
        everyNode.add(node);
    }

    /** From now on, notes which voters have had a right to say that they cannot check an append. */
    void watchIndexes() {
        world.time.every(LOOK_NANOS, () -> {
            ChainHead head = head();
            for (Node node : nodes()) {
                ChainHead end = node.state.indexed().end();
                if (!(standstills.get(node) instanceof Standstill last) || !last.at.equals(end) || end.equals(head))
                    standstills.put(node, new Standstill(end, world.time.now()));
                else if (world.time.now() - last.sinceNanos > STUCK_NANOS) wereUnable.add(node.machine);
                if (!node.state.readiness().isReady()) wereUnable.add(node.machine);
            }
        });
    }

    /** Whether it can ever have been right for this one to go on with its index alone. */
    boolean mayHaveGoneAlone(Machine leader) {
        return world.plan.voters() == 1
                || world.voters().stream().anyMatch(other -> !other.equals(leader) && wereUnable.contains(other));
    }

    @Override
    public void close() {
        world.time.close();
        everyNode.forEach(node -> node.indexer.close());
    }
}
