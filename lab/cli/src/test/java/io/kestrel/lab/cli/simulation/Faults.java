package io.kestrel.lab.cli.simulation;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Strikes the cluster while the load lasts. Each fault ends by itself, but for a wrong index, which only an audit ends. */
final class Faults {
    /** None lasts longer. */
    static final long LONGEST_MILLIS = 1500;

    enum Kind {
        HAND_OVER,
        FAILED_HAND_OVER,
        /** A batch from before a failed hand-over commits behind the back of the leader, which then gives a verdict with no batch. */
        STRAGGLER,
        RESTART,
        FREEZE,
        ISOLATION,
        CUT_LINK,
        LOSSY_NETWORK,
        SLOW_COMMITS,
        LAGGING_APPLIER,
        LAGGING_INDEX,
        STARVED_THREAD,
        /** The serial step stops in the middle of a round, and its epoch ends meanwhile. */
        STALLED_ROUND,
        SLOW_READS,
        BUSY_DISK,
        WRONG_INDEX;

        String counted() {
            return "fault: " + this;
        }
    }

    private final World world;
    private final Cluster cluster;
    private final Shoppers shoppers;
    private @Nullable Machine liar;

    Faults(World world, Cluster cluster, Shoppers shoppers) {
        this.shoppers = shoppers;
        this.world = world;
        this.cluster = cluster;
    }

    /** The one whose index has been wrong, if any. */
    @Nullable
    Machine liar() {
        return liar;
    }

    void plan() {
        for (Kind kind : world.plan.faults()) {
            for (int times = world.dice.among(1, 2, 5); times > 0; times--)
                world.time.after(Math.floorMod(world.dice.any(), world.plan.lengthNanos()), () -> {
                    if (kind == Kind.STRAGGLER || world.dice.oneIn(3)) strike(kind);
                    else cluster.log.duringNextBatch(() -> strike(kind));
                });
        }
    }

    private void strike(Kind kind) {
        if (!world.isStormy) return;
        if (kind != Kind.STRAGGLER && kind != Kind.WRONG_INDEX) shoppers.rush();
        Machine victim = world.dice.oneIn(2) && cluster.log.leader() instanceof ModelConsensus leader
                ? leader.machine
                : world.dice.pick(world.machines);
        if (!(victim.node instanceof Node node) || (kind == Kind.WRONG_INDEX && world.plan.voters() == 1)) return;
        long nanos = world.dice.millis(5, LONGEST_MILLIS);
        world.count(kind.counted());
        world.tell(() -> kind + " strikes " + victim + " for " + nanos / Timeline.MILLISECOND + " ms");
        switch (kind) {
            case HAND_OVER -> cluster.log.elect();
            case FAILED_HAND_OVER -> {
                if (cluster.log.leader() instanceof ModelConsensus leader) leader.failToHandOver(nanos / 500);
                cluster.log.stall(world.dice.millis(1, 50));
            }
            case STRAGGLER -> {
                cluster.log.duringNextBatch(this::leaveAStraggler);
                shoppers.look();
            }
            case RESTART -> cluster.restart(victim, nanos);
            case FREEZE -> node.process.freeze(nanos);
            case ISOLATION ->
                world.machines.forEach(other -> {
                    cluster.network.cut(victim, other, nanos);
                    cluster.network.cut(other, victim, nanos);
                });
            case CUT_LINK -> {
                Machine other = world.dice.pick(world.machines);
                if (world.dice.oneIn(2)) cluster.network.cut(victim, other, nanos);
                else cluster.network.cut(other, victim, nanos);
            }
            case LOSSY_NETWORK -> cluster.network.makeLossy(nanos);
            case SLOW_COMMITS -> cluster.log.slowDown(nanos);
            case LAGGING_APPLIER -> node.process.hold(ModelConsensus.APPLIER, nanos);
            case LAGGING_INDEX -> node.process.hold(ModelIndexer.THREAD, nanos);
            case STARVED_THREAD -> node.process.hold(world.dice.pick(node.process.threads()), nanos / 2);
            case STALLED_ROUND ->
                node.process.ambush(
                        "commit",
                        nanos / 4,
                        () -> strike(world.dice.oneIn(3) ? Kind.HAND_OVER : Kind.FAILED_HAND_OVER));
            case SLOW_READS -> node.indexer.disk().slowDown(nanos);
            case BUSY_DISK -> node.indexer.disk().readOneAtATime(world.dice.millis(1, 500), nanos);
            case WRONG_INDEX -> {
                // Two wrong indexes could agree.
                Machine only = Objects.requireNonNullElse(liar, victim);
                liar = only;
                if (world.dice.oneIn(3)) only.hasWrongIndex = true;
                else shoppers.sellTwice(only, () -> only.hasWrongIndex = world.isStormy);
            }
        }
    }

    private void leaveAStraggler() {
        if (!(cluster.log.leader() instanceof ModelConsensus leader)) return;
        cluster.log.stall(3 * Timeline.MILLISECOND);
        leader.failToHandOver(0);
        world.time.after(
                2 * Timeline.MILLISECOND, () -> leader.process.hold(ModelConsensus.APPLIER, 50 * Timeline.MILLISECOND));
        world.time.after(16 * Timeline.MILLISECOND, shoppers::askInVain);
    }
}
