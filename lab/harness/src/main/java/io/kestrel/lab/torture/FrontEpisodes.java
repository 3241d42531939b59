package io.kestrel.lab.torture;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Lull;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.lab.torture.machine.ThreadStall;
import io.kestrel.lab.torture.machine.WrongIndex;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Faults of a follower that resolves appends, and of the way that its bundles take. Each episode begins with a whole cluster. */
record FrontEpisodes(
        Rig rig,
        Victims choice,
        MachineFaults machines,
        StallEpisodes threads,
        Workload workload,
        HistoryWriter history,
        Dice dice) {
    static final String INDEXING = "node.state.Indexer.follow";
    static final String BUNDLING = "node.commit.Shipment.send";
    static final String ADOPTING = "node.commit.SecondIndex.check";
    static final String PROPOSING = "node.commit.Proposer.step";
    static final String ANSWERING = "node.commit.Replies$Reply.add";
    static final String HEARING = "node.commit.Shipment.onVerdicts";

    private static final int MANY_SEATS = 100;

    private static final int FEW_SEATS = 2;

    private static final Duration TIME_TO_TAKE_EFFECT = Duration.ofSeconds(2);
    private static final Duration TIME_TO_TRY = Duration.ofSeconds(15);

    private static final Duration REST = Duration.ofMillis(400);

    /**
     * It is a hit only if the leader judged some appends from the front's head. That needs a lull: the load keeps changing the
     * rules, and the leader takes no findings from before a change.
     */
    void lags(Episode episode) {
        List<Machine> voters = choice.leaderFirst();
        Machine leader = voters.getFirst();
        Machine front = voters.getLast();

        boolean hit;
        try (Lull _ = workload.lull();
                ThreadStall indexer = front.stallAThread(INDEXING, 0)) {
            hit = Patience.within(TIME_TO_TAKE_EFFECT, () -> {
                long before = adoptedBy(leader);
                workload.probes().sellTwice("seat:", MANY_SEATS, leader.id(), () -> {}, front.id(), dice.split());
                return indexer.hasHeldAThread() && adoptedBy(leader) - before >= MANY_SEATS / 2;
            });
        }
        episode.heal(episode.add(Fault.FRONT_LAGS, new Strike(List.of(front), "", hit, () -> {})));
    }

    /** Half of the time the leadership leaves and returns meanwhile, so that the thread wakes in another epoch. */
    void stalls(Episode episode) {
        for (String step : dice.shuffled(List.of(BUNDLING, ADOPTING, PROPOSING, ANSWERING, HEARING))) {
            List<Machine> voters = choice.leaderFirst();
            Machine leader = voters.getFirst();
            Machine front = voters.getLast();
            Machine victim = step.equals(BUNDLING) || step.equals(HEARING) ? front : leader;

            CompletableFuture<Boolean> held = threads.stallBriefly(victim, step, 0, dice.between(500, 1_000));
            workload.probes().sendALargeOrder(front.id(), dice.split());
            dice.pause(100, 300);
            if (dice.percent(50) && threads.moveLeadership(leader, voters.get(1)))
                threads.moveLeadership(voters.get(1), leader);
            episode.heal(
                    episode.add(Fault.FRONT_STALLS, new Strike(voters, victim + " in " + step, held.join(), () -> {})));
        }
    }

    /** Before the bundle has been judged, or when it has committed and its verdicts have yet to leave. */
    void dies(Episode episode) {
        List<Machine> voters = choice.leaderFirst();
        Machine front = voters.getLast();
        String step = dice.oneOf(List.of(StallEpisodes.JUDGING, ANSWERING));

        try (Lull lull = workload.lull();
                ThreadStall stall = voters.getFirst().stallAThread(step, 0)) {
            dice.several(2, 8, () -> lull.order(1)).forEach(order -> order.sendThrough(front.id()));
            boolean held = Patience.within(TIME_TO_TAKE_EFFECT, stall::hasHeldAThread);
            Strike killed = machines.kill(List.of(front));
            episode.add(
                    Fault.FRONT_DIES, new Strike(killed.victims(), "with a bundle in " + step, held, killed.heal()));
        }
        dice.pause(0, 1_500);
        episode.healAll(dice);
    }

    /** Returns whether the leader was judged, which it is not if the leadership has moved meanwhile. */
    boolean hasAWrongIndex(Episode episode) {
        try (Lull _ = workload.lull()) {
            List<Machine> voters = choice.leaderFirst();
            Machine leader = voters.getFirst();
            Machine front = voters.getLast();

            front.afflict(Ailment.WRONG_INDEX, controls -> controls);
            episode.add(
                    Fault.FRONT_HAS_A_WRONG_INDEX,
                    new Strike(List.of(front), "", () -> front.met(Ailment.WRONG_INDEX), () -> {
                        front.cure(Ailment.WRONG_INDEX);
                        machines.kill(List.of(front)).heal().run();
                    }));

            Runnable awaitIndex = () -> workload.freshHead(front.id());
            Patience.within(TIME_TO_TRY, () -> {
                Patience.pause(REST);

                if (!leads(leader)) return true;
                workload.probes()
                        .sellTwice(WrongIndex.TAG_PREFIX, FEW_SEATS, leader.id(), awaitIndex, front.id(), dice.split());
                return hasFenced(leader, front);
            });
            boolean isJudged = front.met(Ailment.WRONG_INDEX) && leads(leader);
            if (isJudged)
                history.observe(
                        Promise.DAMAGE_IS_REPAIRED,
                        hasFenced(leader, front),
                        leader + " did not fence " + front + ", whose index is wrong");
            episode.healAll(dice);
            return isJudged;
        }
    }

    private boolean leads(Machine machine) {
        return rig.leader().equals(Optional.of(machine));
    }

    private static boolean hasFenced(Machine leader, Machine front) {
        return frontsOf(leader).get("fenced") instanceof List<?> fenced && fenced.contains(front.id());
    }

    private static long adoptedBy(Machine leader) {
        return frontsOf(leader).get("adopted") instanceof Number adopted ? adopted.longValue() : 0;
    }

    private static Map<?, ?> frontsOf(Machine leader) {
        return leader.node()
                                .status()
                                .map(status -> status.details().get("fronts"))
                                .orElse(null)
                        instanceof Map<?, ?> fronts
                ? fronts
                : Map.of();
    }
}
