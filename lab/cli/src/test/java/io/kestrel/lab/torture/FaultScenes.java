package io.kestrel.lab.torture;

import io.kestrel.cli.local.Folders;
import io.kestrel.disks.PowerCut;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.torture.load.Cast;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.lab.torture.machine.ThreadStall;
import io.kestrel.model.Clause;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** The scenes in which a machine or the network fails. */
final class FaultScenes {
    /** More than the leader resolves again by itself when their findings are too old. */
    private static final int SEATS = 100;

    private static final Duration PROMISED_PAUSE = Duration.ofSeconds(2);

    /** One is enough, unless something kept a voter from a core during it, which the checker excuses. */
    private static final int LONG_PAUSES = 5;

    private final Stage stage;
    private final Rig rig;
    private final Cast cast;
    private final Dice dice = new Dice(0);

    FaultScenes(Stage stage) {
        this.stage = stage;
        rig = stage.rig;
        cast = stage.cast();
    }

    /** The planted store syncs a segment only when it is full, and begins no other while its disk is slow. */
    void powerCutAfterASale() {
        Machine voter = rig.machines().getFirst();
        for (int order = 0; order < 6; order++) cast.sendBulk();
        voter.afflict(Ailment.SLOW, controls -> controls.withSyncMillis(1));
        stage.reach(() -> cast.sell(voter.id()));
        voter.cutPower(PowerCut.Survivors.NONE, dice.random());
        // It may or may not have got ahead of what is left of the log.
        Folders.delete(voter.node().dataDir().resolve("index"));
        voter.cure(Ailment.SLOW);
        stage.startAll();
    }

    void freshReadFromALaggard() {
        stage.reach(() -> stage.awaitTheBug("a fresh read falls short", () -> {
            List<Machine> voters = leaderFirst();
            try (ThreadStall _ = holdTheIndex(voters.getLast(), voters.getFirst())) {
                long sold = cast.sell(voters.getFirst().id());
                return cast.freshHead(voters.getLast().id())
                        .filter(head -> head < sold)
                        .isPresent();
            }
        }));
    }

    /** The sales are in the leader's index and have left its window, while the laggard's index has yet to see them. */
    void rivalsThroughALaggard() {
        stage.reach(() -> stage.awaitTheBug("a rival gets a sold seat", () -> {
            List<Machine> voters = leaderFirst();
            String leader = voters.getFirst().id();
            List<String> seats = cast.newSeats(SEATS);
            List<CompletableFuture<Boolean>> rivals;
            try (ThreadStall _ = holdTheIndex(voters.getLast(), voters.getFirst())) {
                cast.sellAtOnce(seats, leader).forEach(CompletableFuture::join);
                stage.await(
                        "the leader's index has the sales",
                        () -> cast.freshHead(leader).isPresent());
                cast.sell(leader);
                rivals = cast.sellAtOnce(seats, voters.getLast().id());
                Patience.within(Duration.ofSeconds(10), () -> rivals.stream().allMatch(CompletableFuture::isDone));
            }
            return rivals.stream().map(CompletableFuture::join).reduce(false, Boolean::logicalOr);
        }));
    }

    /** The fault run's own episode, since the check is part of it. It says nothing if the leader changes meanwhile. */
    void frontWithAWrongIndex() {
        var choice = new Victims(rig, dice);
        var stalls = new StallEpisodes(rig, choice, new Operator(stage.workload, dice), stage.workload, dice);
        var fronts = new FrontEpisodes(
                rig, choice, new MachineFaults(stage.history, dice), stalls, stage.workload, stage.history, dice);
        stage.reach(() -> stage.await("one leader has seen the whole episode", () -> {
            stage.startAll();
            return fronts.hasAWrongIndex(new Episode(rig, stage.history, _ -> {}, _ -> {})) && stage.isReached();
        }));
        stage.startAll();
        stage.workload.settle(Stage.PATIENCE);
    }

    /** Each new leader is cut off in turn. There is no load that could keep the voters from their cores. */
    void leaderCutOff() {
        Clause unsold = Clause.noneEver(Query.tagged("seat:unsold"));
        var longPauses = new AtomicInteger();
        stage.reach(() -> stage.awaitTheBug("several elections have been late", () -> {
            stage.startAll();
            rig.machines().forEach(voter -> cast.sell(voter.id()));
            List<Machine> leader = leaderFirst().subList(0, 1);
            List<String> others = rig.allBut(leader).stream().map(Machine::id).toList();
            var episode = new Episode(rig, stage.history, _ -> {}, _ -> {});
            episode.add(Fault.LEADER_ISOLATED, new NetworkFaults(rig, dice).split(leader));
            long since = stage.history.now();
            stage.workload.probes().sellThrough(others, unsold, Stage.PATIENCE, dice.split());
            Fact.HealthyMajority span = episode.healthyMajority(since);
            stage.history.record(span);
            episode.healAll(dice);
            boolean isLong = span.until() - since > TimeUnit.MICROSECONDS.convert(PROMISED_PAUSE);
            return isLong && longPauses.incrementAndGet() == LONG_PAUSES;
        }));
        stage.startAll();
        stage.workload.settle(Stage.PATIENCE);
    }

    /** Only two voters have the sale. One of them dies, and the other forgets it. */
    void laggardMeetsAnEmptyDisk() {
        List<Machine> voters = leaderFirst();
        Machine knowing = voters.get(0);
        Machine forgetful = voters.get(1);
        Machine laggard = voters.get(2);
        cast.sell(laggard.id());
        laggard.kill();
        cast.sell(knowing.id());
        knowing.kill();
        forgetful.wipe();
        var elected = new AtomicBoolean();
        stage.reach(() -> {
            List.of(laggard, forgetful).forEach(Machine::start);
            elected.set(stage.awaitTheBug(
                    "the two have elected a leader", () -> rig.leader().isPresent()));
        });
        // Its log would be the only one with the sale.
        if (elected.get()) stage.workload.remove(knowing.id());
        else stage.startAll();
        cast.sell(laggard.id());
    }

    /** Returns once the index stands still. */
    private ThreadStall holdTheIndex(Machine laggard, Machine leader) {
        ThreadStall indexer = laggard.stallAThread(FrontEpisodes.INDEXING, 0);
        stage.await("the indexer is held", () -> {
            cast.sell(leader.id());
            return indexer.hasHeldAThread();
        });
        return indexer;
    }

    private List<Machine> leaderFirst() {
        return new Victims(rig, dice).leaderFirst();
    }
}
