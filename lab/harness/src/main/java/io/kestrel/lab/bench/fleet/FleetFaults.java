package io.kestrel.lab.bench.fleet;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.model.TreeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One machine's share of the faults: of a tenth of all nodes, half are killed and half cut off. Inner nodes go first. */
final class FleetFaults {
    private static final Duration CALM = Duration.ofSeconds(2);
    private static final Duration TROUBLE = Duration.ofSeconds(8);
    private static final Duration RECOVERY = Duration.ofSeconds(8);
    static final Duration LENGTH = CALM.plus(TROUBLE).plus(RECOVERY);

    /** @param healSeconds from the end of the faults until the last victim was ready and no longer behind */
    record Outcome(int killed, int cutOff, int inner, double healSeconds) {
        static final Outcome NONE = new Outcome(0, 0, 0, 0);

        Outcome plus(Outcome other) {
            return new Outcome(
                    killed + other.killed,
                    cutOff + other.cutOff,
                    inner + other.inner,
                    Math.max(healSeconds, other.healSeconds));
        }
    }

    private final List<FleetNode> killed = new ArrayList<>();
    private final List<FleetNode> cutOff = new ArrayList<>();
    private final int inner;

    /**
     * @param earlier how many victims the machines before this one have, so that the two faults take turns across all
     * @param voters those on this machine that are to be killed too
     */
    FleetFaults(List<FleetNode> replicas, int earlier, int victims, List<FleetNode> voters, RandomGenerator random) {
        List<FleetNode> others = new ArrayList<>(replicas);
        Collections.shuffle(others, random);
        List<FleetNode> chosen = new ArrayList<>(others.stream()
                .filter(FleetFaults::isInner)
                .limit((victims + 1) / 2)
                .toList());
        others.removeAll(chosen);
        chosen.addAll(others.subList(0, victims - chosen.size()));
        for (int i = 0; i < chosen.size(); i++) ((earlier + i) % 2 == 0 ? cutOff : killed).add(chosen.get(i));
        killed.addAll(voters);
        inner = (int) Stream.concat(killed.stream(), cutOff.stream())
                .filter(FleetFaults::isInner)
                .count();
    }

    Outcome wreak(LongSupplier freshHead) {
        Pacer.sleep(CALM);
        cutOff.forEach(node -> node.cutOff(true));
        killed.forEach(FleetNode::kill);
        Pacer.sleep(TROUBLE);
        long head = freshHead.getAsLong();
        for (FleetNode node : cutOff) {
            if (node.status().head().value() >= head)
                throw new ClusterException(node.id + " kept up although it was cut off");
        }
        long mendedNanos = System.nanoTime();
        cutOff.forEach(node -> node.cutOff(false));
        killed.forEach(FleetNode::start);
        Stream.concat(killed.stream(), cutOff.stream())
                .forEach(node -> node.await(
                        "healed",
                        status -> status.ready()
                                && status.waitingFor() == null
                                && status.head().value() >= head));
        return new Outcome(killed.size(), cutOff.size(), inner, (System.nanoTime() - mendedNanos) / 1e9);
    }

    private static boolean isInner(FleetNode node) {
        return !TreeStatus.of(node.status()).children().isEmpty();
    }
}
