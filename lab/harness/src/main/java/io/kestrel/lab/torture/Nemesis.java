package io.kestrel.lab.torture;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Forgery;
import io.kestrel.lab.torture.machine.Fork;
import io.kestrel.lab.torture.machine.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Strikes the cluster in episodes of one to three overlapping faults, as its {@link Schedule} draws them. */
final class Nemesis {
    private static final int MOST_MISSES_MADE_UP = 10;

    private final Rig rig;
    private final Workload workload;
    private final HistoryWriter history;
    private final Dice dice;
    private final Consumer<String> narrator;
    private final Schedule schedule;
    private final NetworkFaults network;
    private final MachineFaults machines;
    private final Damage damage;
    private final Operator operator;
    private final Expectations expect;
    private final Victims choice;
    private final RejoinEpisodes rejoin;
    private final CopyEpisodes copies;
    private final StallEpisodes stalls;
    private final HangEpisodes hangs;
    private final FrontEpisodes fronts;
    private boolean healed = true;
    private Runnable promotionCheck = () -> {};
    private boolean replacementFailed;
    private int hits;
    private int misses;

    Nemesis(
            Rig rig,
            Workload workload,
            HistoryWriter history,
            Set<Fault> faults,
            RoundDice streams,
            Consumer<String> narrator) {
        this.rig = rig;
        this.workload = workload;
        this.history = history;
        this.narrator = narrator;
        dice = streams.faults();
        schedule = new Schedule(faults, dice);
        choice = new Victims(rig, dice);
        network = new NetworkFaults(rig, dice);
        machines = new MachineFaults(history, dice);
        damage = new Damage(history, dice);
        operator = new Operator(workload, streams.operator());
        expect = new Expectations(rig, workload, history, streams.expectations());
        rejoin = new RejoinEpisodes(rig, choice, machines, network, expect, operator, dice);
        copies = new CopyEpisodes(rig, choice, machines, network, damage, dice);
        stalls = new StallEpisodes(rig, choice, operator, workload, dice);
        hangs = new HangEpisodes(rig, choice, machines, network, expect, workload.probes(), dice);
        fronts = new FrontEpisodes(rig, choice, machines, stalls, workload, history, dice);
    }

    /** Returns whether the cluster is whole again at the end. It stops early if it does not heal, or a replacement fails. */
    boolean rage(Duration length) {
        long end = System.nanoTime() + length.toNanos();
        do {
            long restingSince = history.now();
            Patience.pause(schedule.restBeforeEpisode());
            if (healed) history.record(new Fact.Whole(restingSince, history.now()));
            Fault fault = schedule.firstOfEpisode();
            if (fault.reach() == Fault.Reach.SCRIPTED && !healed && !awaitHealing("earlier faults")) return false;

            var episode = newEpisode();
            switch (fault) {
                case AMNESIA -> playAmnesia(episode);
                case VOUCHED_RESTART -> playVouchedRestart(episode);
                case MEMBERSHIP_CHANGE -> playMembershipChange(episode);
                case RESTART_BESIDE_THE_DEAD -> rejoin.restartBesideTheDead(episode);
                case COLD_START_WITH_LAGGARDS -> rejoin.coldStartWithLaggards(episode);
                case LEADER_LOST_DURING_CATCH_UP -> rejoin.leaderLostDuringCatchUp(episode);
                case EXPIRED_SEAL -> rejoin.expiredSeal(episode);
                case COPY_SOURCE_DIES -> copies.sourceDies(episode);
                case COPY_SOURCE_DAMAGED -> copies.sourceIsDamaged(episode);
                case POWER_LOSS_WHILE_COMPRESSING -> new CompressionEpisodes(rig, machines, dice).powerFails(episode);
                case STALLED_THREADS -> stalls.anywhere(episode);
                case STALLED_ROUND -> stalls.inMidRound(episode);
                case FAILED_HAND_OVER -> stalls.afterAFailedHandOver(episode);
                case HUNG_DISK -> hangs.diskHangs(episode);
                case HUNG_READS -> hangs.readsHang(episode);
                case UNREACHABLE_LEADER -> hangs.leaderCannotBeCalled(episode);
                case FRONT_LAGS -> fronts.lags(episode);
                case FRONT_STALLS -> fronts.stalls(episode);
                case FRONT_DIES -> fronts.dies(episode);
                case FRONT_HAS_A_WRONG_INDEX -> fronts.hasAWrongIndex(episode);
                default -> play(fault, episode);
            }
            if (replacementFailed) return false;
            healed = false;
            // Now and then the next faults strike a cluster that is still recovering.
            boolean hurry = !choice.anyDiskIsHarmed()
                    && !damage.isOutstanding()
                    && fault.reach() != Fault.Reach.SCRIPTED
                    && dice.percent(25);
            if (!hurry && !awaitHealing(episode.toString())) return false;
        } while (System.nanoTime() - end < 0 || tooManyMissed());
        return healed || awaitHealing("the last faults");
    }

    /**
     * Returns whether the cluster is whole afterwards. It has dice of its own and is not counted among the hits, so a seed
     * and the demand for teeth mean the same with and without it.
     */
    boolean swapASegment(Dice own) {
        if (!schedule.includes(Fault.SWAPPED_SEGMENT)) return true;
        Machine victim = own.oneOf(rig.machines());
        boolean whileDown = own.percent(50);
        if (whileDown) victim.kill();
        Optional<Forgery> planted = Forgery.plant(victim.node().dataDir(), own);
        narrator.accept(planted.map(forgery -> victim + (whileDown ? " starts with " : " runs with ") + forgery)
                .orElse("no segment could be swapped"));
        victim.start();
        planted.ifPresent(forgery -> damage.awaitRepair(forgery, victim));
        return awaitHealing("a swapped segment");
    }

    /** Like {@link #swapASegment}, but the whole end of the log is another leader's. */
    boolean forkALog(Dice own) {
        if (!schedule.includes(Fault.FORKED_LOG)) return true;
        Machine victim = own.oneOf(rig.machines());
        victim.stopPolitely();
        Fork fork = Fork.plant(victim.node().dataDir(), rig.clusterName(), victim.id(), own.between(20, 500));
        narrator.accept(victim + " starts with " + fork);
        victim.start();
        damage.awaitRepair(fork, victim);
        return awaitHealing("a forked log");
    }

    /** Like {@link #swapASegment}, it has dice of its own. */
    boolean swapInASpare(Dice own) {
        if (!schedule.includes(Fault.SPARE_SWAP) || rig.minority() == 0) return true;
        var episode = new Episode(rig, history, narrator, _ -> {});
        replacementFailed = !new SpareEpisode(rig, workload, history, operator, own).play(episode);
        return !replacementFailed && awaitHealing(episode.toString());
    }

    /** Like {@link #swapASegment}, it has dice of its own. */
    boolean sickenAVoter(Dice own) {
        if (!schedule.includes(Fault.SICK_NODE) || rig.minority() == 0) return true;
        return new SickEpisodes(rig, history, narrator, own).play() && awaitHealing("a sick voter");
    }

    /** @param folder for the new cluster */
    boolean promoteTheReplicas(Path folder, @Nullable String archive) {
        if (!schedule.includes(Fault.PROMOTION)) return true;
        var loss = new RegionLoss(rig, workload, history, folder, archive);
        if (loss.sources().isEmpty()) return true;
        narrator.accept("every voter dies, and copies of the read replicas are promoted");
        long served = loss.strike();
        LocalCluster promoted = loss.promote();
        rig.votersAndReplicas().forEach(Machine::start);
        promotionCheck = () -> {
            long fork = promoted == null ? 0 : loss.check(promoted, served);
            var episode = newEpisode();
            episode.heal(episode.add(
                    Fault.PROMOTION, new Strike(loss.sources(), "at position " + fork, fork > 0, () -> {})));
        };
        return awaitHealing("a promotion");
    }

    /** Apart, so that the new cluster takes no cores from one that is held to its deadlines. */
    void checkThePromotion() {
        promotionCheck.run();
    }

    Optional<String> hashOfTheLog() {
        return rig.leader().flatMap(operator::hashOfTheLog);
    }

    Set<ArchiveCheck.IndexFile> damagedIndexFiles() {
        return damage.damagedIndexFiles();
    }

    /** Then the round has failed and the faults have ended, but nothing says that the cluster has stopped serving. */
    boolean replacementFailed() {
        return replacementFailed;
    }

    /** To be called while no client reads. */
    void damageUnread() {
        if (!schedule.includes(Fault.DAMAGE_EVERYWHERE)) return;
        var episode = newEpisode();
        episode.heal(episode.add(Fault.DAMAGE_EVERYWHERE, damage.requireRepairUnread(dice.shuffled(rig.machines()))));
    }

    void wipeAMajority() {
        if (!schedule.includes(Fault.WIPED_MAJORITY)) return;
        List<Machine> wiped = dice.shuffled(rig.machines()).subList(0, rig.minority() + 1);
        if (dice.percent(50)) rig.machines().forEach(Machine::kill);
        wiped.forEach(Machine::setDiskAside);
        rig.machines().forEach(Machine::start);
        var episode = newEpisode();
        episode.heal(episode.add(Fault.WIPED_MAJORITY, new Strike(wiped, "", true, () -> {})));
        expect.wipedMajorityStops(wiped, operator);
    }

    /** To be called last, since no recorded client can follow the cluster into its new history. */
    void acceptALoss() {
        if (!schedule.includes(Fault.ACCEPTED_LOSS)) return;
        rig.machines().forEach(Machine::takeDiskBack);
        if (!expect.everyVoterIsReady("its disks came back")) return;
        var episode = newEpisode();
        episode.heal(
                episode.add(Fault.ACCEPTED_LOSS, new AcceptedLoss(rig, history, operator).play(choice.leaderFirst())));
    }

    private Episode newEpisode() {
        return new Episode(rig, history, narrator, hit -> {
            if (hit) hits++;
            else misses++;
        });
    }

    /** A short run with bad luck goes on a little, rather than fail for want of teeth. The finale may miss once more. */
    private boolean tooManyMissed() {
        return misses > 0 && misses < MOST_MISSES_MADE_UP && hits <= 2 * (misses + 1);
    }

    private void play(Fault first, Episode episode) {
        Strike opening = episode.add(first, strike(first));
        long struckAt = history.now();
        if (first == Fault.FOLLOWER_LAGS && hasHealthyMajority(episode))
            expect.readWhileItFallsBehind(opening.victims().getFirst());
        for (int more = schedule.furtherFaults(); more > 0; more--) {
            Patience.pause(schedule.restBeforeFurtherFault());
            Fault next = schedule.furtherFault();
            boolean anyRunning = rig.machines().stream().anyMatch(Machine::isRunning);
            if (!anyRunning || next == first || clash(first, next)) continue;
            noteIfMajorityWasHealthy(episode, struckAt);
            episode.add(next, strike(next));
            struckAt = history.now();
        }
        if (!rig.replicas().isEmpty()) strikeReplicas(episode);
        episode.hold(schedule.lengthOfEpisode());
        if (hasHealthyMajority(episode)) expect.majorityCarriesOn(rig.allBut(episode.victims()), episode.toString());
        noteIfMajorityWasHealthy(episode, struckAt);
        episode.healAll(dice);
    }

    private boolean hasHealthyMajority(Episode episode) {
        return healed && rig.machines().size() - rig.allBut(episode.victims()).size() <= rig.minority();
    }

    private void noteIfMajorityWasHealthy(Episode episode, long since) {
        if (hasHealthyMajority(episode)) history.record(episode.healthyMajority(since));
    }

    /** On top of whatever the voters suffer, never in its place. */
    private void strikeReplicas(Episode episode) {
        List<Fault> possible = schedule.allBut(
                Fault.Reach.LEADER, Fault.Reach.FOLLOWER, Fault.Reach.ALL, Fault.Reach.SCRIPTED, Fault.Reach.FINALE);
        if (possible.isEmpty() || dice.percent(20)) return;
        Fault fault = dice.oneOf(possible);
        episode.add(fault, strike(fault, choice.someReplicas()));
    }

    /** A node's damage on top of every node's could leave no good copy of something. */
    private boolean clash(Fault first, Fault next) {
        boolean damagedEverywhere = first == Fault.DAMAGE_EVERYWHERE;
        return next == Fault.DAMAGE_EVERYWHERE || (damagedEverywhere && next.reach() == Fault.Reach.MINORITY_OF_DISKS);
    }

    /** Without the rejoin rules, this loses acknowledged appends. */
    private void playAmnesia(Episode episode) {
        List<Machine> order = choice.leaderFirst().reversed();
        List<Machine> lagging = order.subList(0, rig.minority());
        List<Machine> forgetful = order.subList(rig.minority(), rig.minority() + dice.between(1, rig.minority()));
        List<Machine> knowing = order.subList(lagging.size() + forgetful.size(), order.size());
        boolean rollBack = dice.percent(50);
        if (rollBack) forgetful.forEach(Machine::copyDisk);

        Strike lag = episode.add(Fault.PARTITION, network.split(lagging));
        expect.majorityCarriesOn(rig.allBut(lagging), episode.toString());
        dice.pause(500, 1_500);
        episode.add(Fault.PARTITION, network.split(knowing));
        forgetful.forEach(rollBack ? Machine::rollBack : Machine::wipe);
        episode.add(Fault.AMNESIA, new Strike(forgetful, rollBack ? "rolled back" : "wiped", true, () -> {}));
        episode.heal(lag);
        forgetful.forEach(Machine::start);
        Patience.within(
                Duration.ofSeconds(60),
                () -> forgetful.stream()
                        .allMatch(machine -> machine.node().status().isPresent()));
        episode.hold(Duration.ofSeconds(5));
        episode.healAll(dice);
    }

    /** The operator's word is true here, so nothing may be lost. */
    private void playVouchedRestart(Episode episode) {
        List<Machine> dead = choice.some(rig.minority());
        List<Machine> restarted = rig.allBut(dead);
        episode.add(Fault.KILL, machines.kill(dead));
        dice.pause(0, 1_500);
        episode.heal(episode.add(Fault.POWER_LOSS, machines.cutPower(restarted, false)));
        boolean vouched = dice.shuffled(restarted).stream().allMatch(machine -> operator.vouch(machine, false));
        episode.add(Fault.VOUCHED_RESTART, new Strike(restarted, "", vouched, () -> {}));
        expect.majorityCarriesOn(restarted, episode.toString());
        episode.healAll(dice);
    }

    private void playMembershipChange(Episode episode) {
        Machine leaving = choice.some(1).getFirst();
        List<Machine> staying = rig.allBut(List.of(leaving));
        Machine joining = rig.addMachine();
        workload.add(Rig.targetOf(joining));
        var obstacle = CompletableFuture.supplyAsync(
                () -> operator.replace(leaving, joining, staying), Thread::startVirtualThread);
        narrator.accept("replacing " + leaving + " by " + joining);

        List<Fault> others = schedule.allBut(Fault.Reach.FINALE, Fault.Reach.SCRIPTED, Fault.Reach.MINORITY_OF_DISKS);
        others.removeAll(List.of(Fault.DAMAGE_EVERYWHERE, Fault.LEADER_TRANSFER));
        if (!others.isEmpty() && dice.percent(70)) {
            dice.pause(0, 3_000);
            Fault other = dice.oneOf(others);
            episode.add(other, strike(other));
            dice.pause(500, 3_000);
            episode.healAll(dice);
        }
        while (!Patience.within(Duration.ofSeconds(1), obstacle::isDone))
            rig.machines().forEach(Machine::start);
        boolean replaced = obstacle.join().isEmpty();
        history.observe(
                Promise.HEALS_BY_ITSELF,
                replaced,
                obstacle.join()
                        .map(why -> why + " during " + episode + "\n" + rig.describe())
                        .orElse(""));
        episode.heal(
                episode.add(Fault.MEMBERSHIP_CHANGE, new Strike(List.of(leaving, joining), "", replaced, () -> {})));
        if (!replaced) {
            // Either machine may be a voter now, or become one. So neither can be discarded, and no further fault could
            // be
            // kept to a minority.
            replacementFailed = true;
            rig.votersAndReplicas().forEach(Machine::start);
            narrator.accept("  THE REPLACEMENT FAILED; " + leaving + " and " + joining + " both stay");
            return;
        }
        // Clients keep asking the removed node for a while, and what it answers must still be right.
        dice.pause(500, 2_000);
        workload.remove(leaving.id());
        rig.discard(leaving);
    }

    private Strike strike(Fault fault) {
        return strike(fault, choice.of(fault));
    }

    private Strike strike(Fault fault, List<Machine> victims) {
        return switch (fault) {
            case KILL -> machines.kill(victims);
            case REBOOT -> machines.reboot(victims);
            case POLITE_STOP -> machines.stopPolitely(victims);
            case FREEZE -> machines.freeze(victims);
            case PARTITION -> network.partition(victims);
            case LEADER_ISOLATED -> network.split(victims);
            case LEADER_AFTER_LEADER -> network.hound();
            case ONE_WAY_PARTITION -> network.oneWay(victims);
            case PARTIAL_PARTITION -> network.partial(victims);
            case DELAY -> network.delay(victims);
            case LOSS -> network.loss(victims);
            case POWER_LOSS, POWER_LOSS_EVERYWHERE -> machines.cutPower(victims, false);
            case POWER_LOSS_AFTER_A_COMMIT -> machines.cutPower(victims, false, workload::awaitNextCommit);
            case TORN_WRITES, TORN_WRITES_EVERYWHERE -> machines.cutPower(victims, true);
            case FLIPPED_BIT -> damage.flipAnywhere(victims);
            case DAMAGE_EVERYWHERE -> damage.woundColdEvents(victims);
            case WIPED_DISK -> machines.wipe(victims);
            case ROLLED_BACK_DISK -> machines.rollBack(victims);
            case FULL_DISK -> machines.fillDisk(victims);
            case STALLED_DISK, FOLLOWER_LAGS -> machines.stallDisk(victims);
            case SLOW_DISK -> machines.slowDisk(victims, dice.between(20, 600));
            case FAILED_SYNC -> machines.failSync(victims);
            case CLOCK_JUMP -> machines.jumpClock(victims);
            case LEADER_TRANSFER -> transferLeadership(victims);
            case RESTART_BESIDE_THE_DEAD,
                    COLD_START_WITH_LAGGARDS,
                    LEADER_LOST_DURING_CATCH_UP,
                    EXPIRED_SEAL,
                    COPY_SOURCE_DIES,
                    COPY_SOURCE_DAMAGED,
                    FAULTY_BUCKET,
                    STALLED_THREADS,
                    STALLED_ROUND,
                    FAILED_HAND_OVER,
                    HUNG_DISK,
                    HUNG_READS,
                    UNREACHABLE_LEADER,
                    FRONT_LAGS,
                    FRONT_STALLS,
                    FRONT_DIES,
                    FRONT_HAS_A_WRONG_INDEX,
                    POWER_LOSS_WHILE_COMPRESSING,
                    AMNESIA,
                    MEMBERSHIP_CHANGE,
                    WIPED_MAJORITY,
                    SWAPPED_SEGMENT,
                    VOUCHED_RESTART,
                    FORKED_LOG,
                    SPARE_SWAP,
                    SICK_NODE,
                    ACCEPTED_LOSS,
                    PROMOTION -> throw new IllegalArgumentException(fault + " is an episode of its own");
        };
    }

    private Strike transferLeadership(List<Machine> leader) {
        Machine successor = dice.percent(70) ? dice.oneOf(rig.allBut(leader)) : null;
        boolean done = operator.transferLeadership(dice.oneOf(rig.machines()), successor);
        return new Strike(
                List.of(), "from " + leader + " to " + (successor == null ? "anyone" : successor), done, () -> {});
    }

    private boolean awaitHealing(String after) {
        if (choice.anyDiskIsHarmed())
            rejoin.vouchIfEmptyDisksLeaveTooFew(rig.allBut(choice.harmedDisks()), newEpisode());
        healed = expect.everyNodeHeals(after);
        if (healed && damage.isOutstanding()) {
            damage.awaitRepair();
            healed = expect.everyNodeHeals(after);
        }
        choice.onHealed();
        narrator.accept(
                healed
                        ? "  whole again; %,d appends so far".formatted(workload.commits())
                        : "  THE CLUSTER DID NOT HEAL");
        return healed;
    }
}
