package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Lull;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.lab.torture.machine.ThreadStall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Single threads stall while the leadership moves. The first episode searches at random. The other two aim at the moments at
 * which an epoch's state outlives it, which chance all but never finds. Each is a hit if a thread was held.
 */
record StallEpisodes(Rig rig, Victims choice, Operator operator, Workload workload, Dice dice) {
    static final String JUDGING = "sequencer.Sequencer.admit";
    static final String BEGINNING_A_ROUND = "node.commit.CommitLoop.sequence";
    static final String PROPOSING_A_LARGE_BATCH = "node.commit.Proposer.step";
    static final String WRITING = "consensus.raft.LogAdapter.appendEntries";
    static final String APPLYING = "node.Applier.onApply";

    /** Not the gateway or the deadlines: with those held, no answer could come in time. */
    static final List<String> PARTS = List.of(
            "sequencer.",
            "node.commit.",
            "node.commit.CommitLoop",
            "node.commit.Answers",
            "node.commit.Epoch",
            "node.commit.InFlight",
            "node.Applier",
            "node.state.",
            "node.read.",
            "consensus.raft.");

    private static final int TURNS = 3;
    private static final int ORDERS_IN_A_ROUND = 8;

    /** Too much for the commit loop to propose by itself. */
    private static final int LARGE_ORDER_BYTES = 32 << 10;

    private static final Duration TIME_TO_TAKE_EFFECT = Duration.ofSeconds(2);
    private static final Duration TIME_TO_BE_JUDGED = Duration.ofMillis(60);
    private static final Duration TIME_TO_ARRIVE = Duration.ofMillis(150);

    /** A held thread may be one that answers, so a stall lasts well under the time by which an answer may be late. */
    void anywhere(Episode episode) {
        for (int turn = 0; turn < TURNS; turn++) {
            List<Machine> voters = choice.leaderFirst();
            List<String> parts = dice.several(voters.size(), voters.size(), () -> dice.oneOf(PARTS));
            List<CompletableFuture<Boolean>> held = new ArrayList<>();
            for (int i = 0; i < voters.size(); i++)
                held.add(stallBriefly(voters.get(i), parts.get(i), dice.below(200), dice.between(100, 1_000)));
            dice.pause(50, 300);
            moveLeadership(voters.getFirst(), voters.getLast());
            dice.pause(0, 150);
            moveLeadership(voters.getLast(), voters.getFirst());
            boolean hit = held.stream().map(CompletableFuture::join).reduce(false, Boolean::logicalOr);
            episode.heal(episode.add(Fault.STALLED_THREADS, new Strike(voters, "in " + parts, hit, () -> {})));
        }
    }

    void inMidRound(Episode episode) {
        try (Lull lull = workload.lull()) {
            for (int turn = 0; turn < TURNS; turn++) episode.heal(episode.add(Fault.STALLED_ROUND, stallARound(lull)));
            // With dice of their own, so that a seed draws the same later faults with and without these turns.
            for (int turn = 1; turn <= TURNS; turn++)
                episode.heal(episode.add(
                        Fault.STALLED_ROUND, stallBehindLostBatches(lull, choice.leaderFirst(new Dice(turn)))));
        }
    }

    void afterAFailedHandOver(Episode episode) {
        try (Lull lull = workload.lull()) {
            episode.heal(episode.add(Fault.FAILED_HAND_OVER, failAHandOver(lull, choice.leaderFirst())));
            // With dice of their own, so that a seed draws the same later faults with and without these turns.
            for (int turn = 1; turn < TURNS; turn++)
                episode.heal(
                        episode.add(Fault.FAILED_HAND_OVER, failAHandOver(lull, choice.leaderFirst(new Dice(turn)))));
        }
    }

    /** The round has orders that never commit. It then finds their resends, when the successor's events have some of their positions. */
    private Strike stallARound(Lull lull) {
        List<Machine> voters = choice.leaderFirst();
        Machine leader = voters.getFirst();
        Machine successor = voters.getLast();
        List<Lull.Order> orders =
                Stream.generate(() -> lull.order(1)).limit(ORDERS_IN_A_ROUND).toList();
        int successorsEvents = dice.between(1, ORDERS_IN_A_ROUND - 1);
        boolean held;
        boolean returned;
        try (ThreadStall round = leader.stallAThread(JUDGING, 0)) {
            orders.forEach(order -> order.sendThrough(leader.id()));
            held = Patience.within(TIME_TO_TAKE_EFFECT, round::hasHeldAThread);
            Patience.pause(TIME_TO_ARRIVE);
            moveLeadership(leader, successor);
            Patience.within(
                    TIME_TO_TAKE_EFFECT,
                    () -> lull.order(successorsEvents)
                            .sendThrough(successor.id())
                            .join());
            returned = moveLeadership(successor, leader);
            Patience.pause(TIME_TO_ARRIVE);
            orders.forEach(order -> order.sendThrough(leader.id()));
            Patience.pause(TIME_TO_ARRIVE);
        }
        lull.awaitAnswers();
        return new Strike(
                List.of(leader), returned ? "which leads again" : "which does not lead again", held, () -> {});
    }

    /**
     * The same, but the orders were in earlier rounds, whose batches never leave the leader. The stalled round then finds only
     * resends, and has no batch of its own whose loss would void its verdicts.
     */
    private Strike stallBehindLostBatches(Lull lull, List<Machine> voters) {
        Machine leader = voters.getFirst();
        Machine successor = voters.getLast();
        // The successor's events will end with the second of these. The first fills a slice of the window, so that the
        // other
        // two share one, and a look-up from there still reaches into it.
        List<Lull.Order> lost = List.of(lull.order(ORDERS_IN_A_ROUND, LARGE_ORDER_BYTES), lull.order(1), lull.order(1));
        boolean held;
        boolean returned;
        try (ThreadStall proposer = leader.stallAThread(PROPOSING_A_LARGE_BATCH, 0);
                ThreadStall round = leader.stallAThread(BEGINNING_A_ROUND, lost.size())) {
            for (Lull.Order order : lost) {
                var _ = order.sendThrough(leader.id());
                Patience.pause(TIME_TO_BE_JUDGED);
            }
            held = Patience.within(TIME_TO_TAKE_EFFECT, () -> {
                var _ = lost.getLast().sendThrough(leader.id());
                return round.hasHeldAThread() && proposer.hasHeldAThread();
            });
            moveLeadership(leader, successor);
            Lull.Order instead = lull.order(ORDERS_IN_A_ROUND + 1);
            Patience.within(
                    TIME_TO_TAKE_EFFECT,
                    () -> instead.sendThrough(successor.id()).join());
            returned = moveLeadership(successor, leader);
            Patience.pause(TIME_TO_ARRIVE);
            var _ = lost.get(1).sendThrough(leader.id());
            Patience.pause(TIME_TO_ARRIVE);
        }
        lull.awaitAnswers();
        return new Strike(
                List.of(leader),
                "behind lost batches, and " + (returned ? "it leads again" : "it does not lead again"),
                held,
                () -> {});
    }

    /** The leader goes on in the same term without its last batch. A follower shows that batch before the leader has applied it. */
    private Strike failAHandOver(Lull lull, List<Machine> voters) {
        Machine leader = voters.getFirst();
        Machine follower = voters.getLast();
        Lull.Order first = lull.order(1);
        Patience.within(
                TIME_TO_TAKE_EFFECT, () -> first.sendThrough(leader.id()).join());
        long headBefore = lull.highestSeen();
        // Or a writer would be held at that batch, and not at the next.
        Patience.within(
                TIME_TO_TAKE_EFFECT, () -> voters.stream().allMatch(voter -> lull.headOf(voter.id()) >= headBefore));
        boolean held;
        boolean failed;
        try (ThreadStall applier = leader.stallAThread(APPLYING, 0)) {
            List<ThreadStall> writers = rig.allBut(List.of(leader)).stream()
                    .map(other -> other.stallAThread(WRITING, 0))
                    .toList();
            var _ = lull.order(1).sendThrough(leader.id());
            held = Patience.within(TIME_TO_TAKE_EFFECT, () -> writers.stream().allMatch(ThreadStall::hasHeldAThread));
            failed = !operator.transferLeadership(leader, follower);
            writers.forEach(ThreadStall::close);

            Patience.within(
                    TIME_TO_TAKE_EFFECT, () -> applier.hasHeldAThread() && lull.headOf(follower.id()) > headBefore);
            var _ = lull.orderBeyondItsLimit().sendThrough(leader.id());
            Patience.pause(TIME_TO_ARRIVE);
        }
        lull.awaitAnswers();
        return new Strike(voters, failed ? "" : "but it succeeded", held, () -> {});
    }

    CompletableFuture<Boolean> stallBriefly(Machine machine, String methods, int callsSpared, int millis) {
        ThreadStall stall = machine.stallAThread(methods, callsSpared);
        return CompletableFuture.supplyAsync(
                () -> {
                    try (stall) {
                        Patience.pause(Duration.ofMillis(millis));
                        return stall.hasHeldAThread();
                    }
                },
                Thread::startVirtualThread);
    }

    /** Returns whether {@code to} leads in the end. The leadership may have moved by itself meanwhile. */
    boolean moveLeadership(Machine from, Machine to) {
        return Patience.within(
                TIME_TO_TAKE_EFFECT,
                () -> operator.transferLeadership(from, to) || rig.leader().equals(Optional.of(to)));
    }
}
