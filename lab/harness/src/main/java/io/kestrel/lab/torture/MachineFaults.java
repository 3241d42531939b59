package io.kestrel.lab.torture;

import io.kestrel.disks.PowerCut;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Controls;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Faults of processes, power, disks and clocks. */
record MachineFaults(HistoryWriter history, Dice dice) {
    private static final Duration TIME_TO_BITE = Duration.ofSeconds(4);
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(30);

    Strike kill(List<Machine> victims) {
        return new Strike(victims, "", onAllAtOnce(victims, Machine::kill), () -> start(victims));
    }

    Strike reboot(List<Machine> victims) {
        Strike killed = kill(victims);
        victims.forEach(victim -> victim.node().loseSeal());
        return killed;
    }

    Strike stopPolitely(List<Machine> victims) {
        return new Strike(victims, "", onAllAtOnce(victims, Machine::stopPolitely), () -> start(victims));
    }

    Strike freeze(List<Machine> victims) {
        return new Strike(victims, "", onAllAtOnce(victims, Machine::freeze), () -> victims.forEach(Machine::thaw));
    }

    /** The disks turn slow first, so that the cut finds much unsynced. */
    Strike cutPower(List<Machine> victims, boolean tearing) {
        return cutPower(victims, tearing, () -> {});
    }

    /** @param awaitMoment returns at the moment at which to cut */
    Strike cutPower(List<Machine> victims, boolean tearing, Runnable awaitMoment) {
        Strike slow = slowDisk(victims, dice.between(20, 150));
        dice.pause(300, 800);
        awaitMoment.run();
        onAllAtOnce(victims, Machine::kill);
        slow.heal().run();
        int unsynced = 0;
        for (Machine victim : victims) {
            var survivors = tearing
                    ? dice.oneOf(List.of(PowerCut.Survivors.A_PREFIX, PowerCut.Survivors.RANDOM_SECTORS))
                    : PowerCut.Survivors.NONE;
            unsynced += victim.cutPower(survivors, dice.random());
        }
        return new Strike(victims, unsynced + " changes were unsynced", unsynced > 0, () -> start(victims));
    }

    Strike wipe(List<Machine> victims) {
        victims.forEach(Machine::wipe);
        return restartSoonOrLate(victims);
    }

    Strike rollBack(List<Machine> victims) {
        for (Machine victim : victims) {
            if (!victim.hasOldDisk() || dice.percent(50)) victim.copyDisk();
        }
        dice.pause(200, 1_500);
        victims.forEach(Machine::rollBack);
        return restartSoonOrLate(victims);
    }

    Strike fillDisk(List<Machine> victims) {
        return afflict(victims, Ailment.FULL, "", controls -> controls);
    }

    Strike stallDisk(List<Machine> victims) {
        return afflict(victims, Ailment.STALLED, "", controls -> controls);
    }

    Strike hangReads(List<Machine> victims) {
        return afflict(victims, Ailment.HUNG_READS, "", controls -> controls);
    }

    /** Nothing that is asked of it returns. */
    Strike hangDisk(List<Machine> victims) {
        victims.forEach(victim -> victim.afflict(Ailment.HUNG_READS, controls -> controls));
        Strike writes = stallDisk(victims);
        return new Strike(victims, "", writes.hit(), () -> {
            writes.heal().run();
            victims.forEach(victim -> victim.cure(Ailment.HUNG_READS));
        });
    }

    Strike slowDisk(List<Machine> victims, int millis) {
        return afflict(victims, Ailment.SLOW, millis + " ms a sync", controls -> controls.withSyncMillis(millis));
    }

    Strike jumpClock(List<Machine> victims) {
        Duration jump = dice.oneOf(
                List.of(Duration.ofMillis(300), Duration.ofSeconds(5), Duration.ofHours(1), Duration.ofDays(400)));
        Duration offset = dice.percent(60) ? jump.negated() : jump;
        return afflict(
                victims,
                Ailment.WRONG_CLOCK,
                offset.toString(),
                controls -> controls.withClockOffsetMillis(offset.toMillis()));
    }

    /** What the failed sync should have saved is then lost. */
    Strike failSync(List<Machine> candidates) {
        List<Machine> victims = candidates.stream()
                .filter(victim -> victim.isRunning() && !victim.has(Ailment.STALLED))
                .toList();
        Strike failing = afflict(victims, Ailment.FAILING_SYNC, "", controls -> controls);
        Patience.within(
                Duration.ofSeconds(1), () -> victims.stream().allMatch(victim -> victim.met(Ailment.FAILING_SYNC)));
        for (Machine victim : victims) {
            if (victim.met(Ailment.FAILING_SYNC)) {
                boolean stopped =
                        Patience.within(TIME_TO_STOP, () -> !victim.node().isAlive());
                history.observe(Promise.FAILED_SYNC_STOPS_THE_NODE, stopped, victim + " went on after a failed sync");
            }
            victim.cutPower(dice.oneOf(List.of(PowerCut.Survivors.values())), dice.random());
        }
        failing.heal().run();
        return new Strike(victims, "", failing.hit().getAsBoolean(), () -> start(victims));
    }

    private Strike afflict(List<Machine> victims, Ailment ailment, String detail, UnaryOperator<Controls> settings) {
        victims.forEach(victim -> victim.afflict(ailment, settings));
        BooleanSupplier met = () -> victims.stream().anyMatch(victim -> victim.met(ailment));
        if (victims.stream().anyMatch(Machine::isRunning)) Patience.within(TIME_TO_BITE, met);
        return new Strike(victims, detail, met, () -> victims.forEach(victim -> victim.cure(ailment)));
    }

    /** A node that returns at once meets whatever other faults are in effect. */
    private Strike restartSoonOrLate(List<Machine> victims) {
        if (dice.percent(70)) start(victims);
        return new Strike(victims, "", true, () -> start(victims));
    }

    private static void start(List<Machine> machines) {
        machines.forEach(Machine::start);
    }

    private static boolean onAllAtOnce(List<Machine> machines, Predicate<Machine> action) {
        List<CompletableFuture<Boolean>> done = machines.stream()
                .map(machine -> CompletableFuture.supplyAsync(() -> action.test(machine), Thread::startVirtualThread))
                .toList();
        return done.stream().map(CompletableFuture::join).reduce(false, Boolean::logicalOr);
    }
}
