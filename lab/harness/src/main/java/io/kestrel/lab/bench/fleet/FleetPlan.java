package io.kestrel.lab.bench.fleet;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which process runs where, and what they all go through.
 *
 * @param nodes processes in all: the voters, the application servers, and read replicas for the rest
 * @param hosts the machines' names; the first reports
 * @param voterHosts how many of the first machines carry voters and, if there are others, nothing else
 * @param basePort the machines meet at this port on the first, and nodes take three each after it
 * @param large whether the processes are sized for speed, and not small
 * @param nodeMain a main class that runs {@code kestrel node} behind {@link SeverableSockets}
 */
public record FleetPlan(
        int nodes,
        int voters,
        int servers,
        List<String> hosts,
        int voterHosts,
        int basePort,
        boolean large,
        double rate,
        int warmUpSeconds,
        int seconds,
        long seed,
        String nodeMain) {
    public static final int LEAST_NODES = 12;
    public static final double USUAL_RATE = 2_000;
    static final int FEW_REPLICAS = 10;

    /** Servers pick seats without knowing what the others have sold, so they need more to pick from. */
    private static final int SPARE_SEATS = 6;

    /** One on-sale, audited by itself. */
    record Stage(int replicas, boolean faults) {
        String title() {
            return (replicas == 0 ? "voters alone" : replicas + " replicas") + (faults ? ", with faults" : "");
        }
    }

    int replicas() {
        return nodes - voters - servers;
    }

    /** The yardstick comes last, when every process is warmest, so that warming up cannot flatter the fleet. */
    List<Stage> stages() {
        List<Stage> stages = new ArrayList<>();
        int few = Math.min(FEW_REPLICAS, replicas());
        stages.add(new Stage(few, false));
        if (replicas() / 4 > 4 * few) stages.add(new Stage(replicas() / 4, false));
        if (replicas() > few) stages.add(new Stage(replicas(), false));
        stages.add(new Stage(replicas(), true));
        stages.add(new Stage(0, false));
        return stages;
    }

    Duration warmUp() {
        return Duration.ofSeconds(warmUpSeconds);
    }

    Duration length() {
        return Duration.ofSeconds(seconds);
    }

    OnSalePlan onSale() {
        OnSalePlan plan = OnSalePlan.scaled(rate / OnSalePlan.FULL_RATE, seed);
        return new OnSalePlan(
                seed,
                rate,
                servers,
                plan.fans(),
                SPARE_SEATS * plan.seats(),
                plan.shows(),
                plan.crowd(),
                plan.promoUses(),
                0,
                0,
                plan.dataBytes(),
                warmUp());
    }

    /** Nodes count from 0: the voters, then the read replicas. */
    int hostOfNode(int node) {
        if (node < voters) return node % voterHosts;
        int first = Math.min(voterHosts + serverHosts(), hosts.size() - 1);
        return first + (node - voters) % (hosts.size() - first);
    }

    int hostOfServer(int server) {
        return Math.min(voterHosts + server % serverHosts(), hosts.size() - 1);
    }

    /** How many read replicas fail on the machines before {@code host}. Those on all make a tenth of the nodes. */
    int victimsBefore(int host) {
        long replicasBefore = IntStream.range(voters, voters + replicas())
                .filter(node -> hostOfNode(node) < host)
                .count();
        return (int) (replicasBefore * Math.min(replicas(), Math.max(2, nodes / 10)) / replicas());
    }

    List<String> jvmFlagsOn(int host) {
        if (!large) return JvmFlags.small();
        long sharing = IntStream.range(0, voters + replicas())
                        .filter(node -> hostOfNode(node) == host)
                        .count()
                + IntStream.range(0, servers)
                        .filter(server -> hostOfServer(server) == host)
                        .count();
        return JvmFlags.trainedForSpeed((int) sharing);
    }

    /** At the usual rate a server costs a sixth of a read replica. At the full one, the servers together need many cores. */
    private int serverHosts() {
        int others = hosts.size() - voterHosts;
        return Math.max(1, large ? (others + 1) / 3 : (others + 3) / 6);
    }
}
