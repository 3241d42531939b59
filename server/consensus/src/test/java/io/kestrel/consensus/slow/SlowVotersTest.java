package io.kestrel.consensus.slow;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.slow.PlayedVoters.Machine;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowVotersTest {
    private static final long MINUTE = 60_000;

    enum Sickness {
        LINK_OF_40_MS(SlowPart.LINK, (machine, _) -> machine.delay = () -> 40),
        LINK_OF_400_MS(SlowPart.LINK, (machine, _) -> machine.delay = () -> 400),
        /** Each way, and TCP sends a lone packet again after 200 ms. */
        LOSS_OF_5_PERCENT(
                SlowPart.LINK, (machine, voters) -> machine.delay = () -> voters.random.nextInt(10) == 0 ? 210 : 0),
        A_FIFTH_OF_THE_PROCESSOR(SlowPart.PROCESSOR, (machine, _) -> machine.stopFor(80, 100)),
        FREEZES(SlowPart.PROCESSOR, (machine, _) -> machine.stopFor(200, 1000)),
        SYNCS_OF_50_MS(SlowPart.DISK, (machine, _) -> machine.sync = () -> 50),
        SYNCS_OF_500_MS(SlowPart.DISK, (machine, _) -> machine.sync = () -> 500);

        final SlowPart part;

        @SuppressWarnings("ImmutableEnumChecker")
        final BiConsumer<Machine, PlayedVoters> strike;

        Sickness(SlowPart part, BiConsumer<Machine, PlayedVoters> strike) {
            this.part = part;
            this.strike = strike;
        }
    }

    private static PlayedVoters warm(int count, long seed) {
        var voters = new PlayedVoters(count, seed);
        voters.run(4000 + voters.random.nextInt(1000));
        return voters;
    }

    @ParameterizedTest
    @EnumSource
    void aSickLeaderIsNamedAndGivesWayOnce(Sickness sickness) {
        long late = 0;
        for (int seed = 0; seed < 20; seed++) {
            PlayedVoters voters = warm(seed % 2 == 0 ? 3 : 5, seed);
            Machine sick = voters.leader;
            sickness.strike.accept(sick, voters);

            if (voters.until(20_000, () -> !sick.leads()) > 4000) late++;
            assertThat(voters.until(10_000, () -> voters.allName(sick, sickness.part)))
                    .isLessThan(10_000);
            voters.run(10_000);
            assertThat(voters.handOvers).hasSize(1);
        }
        // By chance, a second may pass in which no probe is lost.
        assertThat(late).isLessThanOrEqualTo(sickness == Sickness.LOSS_OF_5_PERCENT ? 4 : 0);
    }

    @ParameterizedTest
    @EnumSource
    void aSickFollowerIsNamedUntilItIsQuickAgainAndTheLeaderStays(Sickness sickness) {
        PlayedVoters voters = warm(3, 1);
        Machine sick = voters.machine("n2");
        sickness.strike.accept(sick, voters);
        voters.run(5000);

        assertThat(voters.until(20_000, () -> !voters.allName(sick, sickness.part)))
                .isEqualTo(20_000);
        assertThat(voters.all).filteredOn(each -> each.turnsBalancersAway).containsExactly(sick);
        sick.cure();
        assertThat(voters.until(MINUTE, voters::noneIsNamed)).isBetween(1000L, 6000L);
        assertThat(voters.handOvers).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void whereAMajorityIsSickNobodyIsBlamed(Sickness sickness) {
        for (int sick : List.of(2, 3)) {
            PlayedVoters voters = warm(3, sick);
            voters.all.subList(0, sick).forEach(machine -> sickness.strike.accept(machine, voters));
            voters.run(MINUTE);
            // Two that each lose packets are now and then lucky with the third.
            if (sickness != Sickness.LOSS_OF_5_PERCENT) assertThat(voters.named).isFalse();
            assertThat(voters.handOvers).isEmpty();
        }
    }

    /** The leader has more to do, so it waits twice as long for everything. Beyond these its disk would not keep up. */
    @ParameterizedTest
    @ValueSource(doubles = {0.3, 1, 3, 10})
    void fullCoresAndASharedDiskNeverMoveTheLead(double medianMillis) {
        PlayedVoters voters = warm(3, 7);
        for (Machine machine : voters.all) {
            double median = machine.leads() ? 2 * medianMillis : medianMillis;
            machine.runsAt = due -> due + voters.heavyTailed(median);
            machine.sync = () -> voters.heavyTailed(median);
        }
        voters.run(10 * MINUTE);
        assertThat(voters.handOvers).isEmpty();
    }

    @Test
    void aLeaderThatFillsItsOwnCoresStaysUnlessSomethingElseIsSlowToo() {
        PlayedVoters voters = warm(3, 1);
        Machine leader = voters.leader;
        leader.busy = true;
        leader.stopFor(80, 100);
        voters.run(MINUTE);
        assertThat(voters.named).isFalse();

        leader.sync = () -> 500;
        assertThat(voters.until(MINUTE, () -> !leader.leads())).isLessThan(5000);
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 500, 1000})
    void aLeaderThatItsCollectorStopsStaysThoughSomethingElseStopsItNowAndThen(long everyMillis) {
        PlayedVoters voters = warm(3, 1);
        Machine leader = voters.leader;
        leader.stopFor(200, everyMillis);
        leader.collected = late -> voters.now % 10_000 < 1000 ? 0 : late;
        voters.run(MINUTE);
        assertThat(voters.named).isFalse();
    }

    /** A stop that falls into a collection looks like a long collection. */
    @Test
    void aCollectionNowAndThenDoesNotExcuseALeadersOtherStops() {
        for (int seed = 0; seed < 20; seed++) {
            PlayedVoters voters = warm(seed % 2 == 0 ? 3 : 5, seed);
            Machine sick = voters.leader;
            var stops = new AtomicInteger(seed);
            sick.stopFor(342, 442);
            sick.collected = late -> late > 0 && stops.incrementAndGet() % 5 == 0 ? late : 0;
            assertThat(voters.until(MINUTE, () -> !sick.leads())).isLessThan(4000);
        }
    }

    @Test
    void aBacklogCountsThoughNoSyncTakesThreeTimesTheOthers() {
        PlayedVoters voters = warm(3, 1);
        voters.all.forEach(machine -> machine.sync = () -> 150);
        voters.leader.sync = () -> 400;
        assertThat(voters.until(MINUTE, () -> !voters.handOvers.isEmpty())).isLessThan(10_000);
    }

    @Test
    void aSlowDiskShowsWithAFewAppendsASecond() {
        PlayedVoters voters = warm(3, 1);
        voters.millisAnEntry = 400;
        voters.leader.sync = () -> 100;
        assertThat(voters.until(MINUTE, () -> !voters.handOvers.isEmpty())).isLessThan(5000);
    }

    @Test
    void oneLongSyncIsNoSlowness() {
        for (int seed = 0; seed < 20; seed++) {
            PlayedVoters voters = warm(3, seed);
            long now = voters.now;
            voters.leader.sync = () -> voters.now == now ? 1500 : 1;
            voters.run(8000);
            assertThat(voters.named).isFalse();
        }
    }

    @Test
    void aPauseOfAnyLengthIsNoSlowness() {
        for (long millis = 100; millis < 6000; millis += 100) {
            PlayedVoters voters = warm(3, millis);
            long until = voters.now + millis;
            voters.leader.runsAt = due -> Math.max(due, until);
            voters.run(millis + 5000);
            assertThat(voters.named).as("after %d ms", millis).isFalse();
        }
    }

    @Test
    void besideADeadVoterOfThreeTheOtherTwoAreNotCompared() {
        PlayedVoters voters = warm(3, 1);
        voters.machine("n3").dead = true;
        voters.leader.stopFor(80, 100);
        voters.run(MINUTE);
        assertThat(voters.handOvers).isEmpty();
    }

    @Test
    void aSlownessThatComesWithTheOfficeMovesItEverMoreSeldom() {
        PlayedVoters voters = warm(3, 1);
        voters.all.forEach(machine -> machine.delay = () -> machine.leads() ? 50 : 0);
        voters.run(30 * MINUTE);
        assertThat(voters.handOvers).hasSize(3);
        assertThat(voters.handOvers.get(1) - voters.handOvers.get(0)).isGreaterThan(30_000);
        assertThat(voters.handOvers.get(2) - voters.handOvers.get(1)).isGreaterThan(4 * MINUTE);
    }

    @Test
    void evenIfItTakesAWhileToBuildUp() {
        PlayedVoters voters = warm(3, 1);
        voters.all.forEach(machine -> machine.delay = () ->
                machine.leads() && (voters.handOvers.isEmpty() || voters.now > voters.handOvers.getLast() + 10_000)
                        ? 50
                        : 0);
        voters.run(10 * MINUTE);
        assertThat(voters.handOvers).hasSizeLessThanOrEqualTo(7);
    }

    @Test
    void faultsThatOutlastTheOfficeCostNoPatience() {
        PlayedVoters voters = warm(3, 1);
        for (int round = 0; round < 10; round++) {
            Machine sick = voters.leader;
            sick.delay = () -> 50;
            assertThat(voters.until(MINUTE, () -> !sick.leads())).isLessThan(4000);
            voters.run(9000);
            sick.cure();
            voters.run(5000);
        }
    }

    @Test
    void aHandOverThatFailsIsTriedEverMoreSeldom() {
        PlayedVoters voters = warm(3, 1);
        voters.handOversWork = false;
        voters.leader.delay = () -> 50;
        voters.run(5 * MINUTE);
        assertThat(voters.handOvers).hasSizeBetween(5, 8);
    }

    @Test
    void aVoterThatRelapsesIsLeftAloneForLonger() {
        PlayedVoters voters = warm(3, 1);
        Machine weak = voters.machine("n2");
        long before = 0;
        for (int round = 0; round < 4; round++) {
            weak.stopFor(80, 100);
            voters.until(MINUTE, () -> voters.allName(weak, SlowPart.PROCESSOR));
            weak.cure();
            long away = voters.until(2 * MINUTE, voters::noneIsNamed);
            assertThat(away).isGreaterThan(before * 3 / 2);
            before = away;
        }
    }

    /** Or no rolling update would get past it. */
    @ParameterizedTest
    @EnumSource(names = {"LINK_OF_40_MS", "LINK_OF_400_MS", "SYNCS_OF_50_MS", "SYNCS_OF_500_MS"})
    void aVoterThatWasNeverQuickerIsNamedButPassesItsHealthChecks(Sickness sickness) {
        for (int count : List.of(3, 5)) {
            var voters = new PlayedVoters(count, 1);
            voters.millisAnEntry = 10;
            Machine slow = voters.machine("n2");
            sickness.strike.accept(slow, voters);

            assertThat(voters.until(MINUTE, () -> slow.turnsBalancersAway)).isEqualTo(MINUTE);
            assertThat(voters.allName(slow, sickness.part)).isTrue();
        }
    }

    /** Each is slow whenever it has clients, and so is left alone for ever longer. */
    @Test
    void aSlownessThatFollowsTheClientsLeavesAMajorityToTheBalancers() {
        PlayedVoters voters = warm(3, 1);
        long mostNamed = 0;
        for (int round = 0; round < 15; round++) {
            Machine loaded = voters.all.get(round % 3);
            loaded.stopFor(80, 100);
            voters.run(4500);
            loaded.cure();
            voters.run(500);
            mostNamed = Math.max(mostNamed, loaded.diagnosis.slow().size());
            assertThat(voters.all).filteredOn(each -> each.turnsBalancersAway).hasSizeLessThan(2);
        }
        assertThat(mostNamed).isEqualTo(3);
    }

    @Test
    void aVoterInADistantZoneKeepsItsClientsButLeadsOnlyIfTheOperatorWantsThat() {
        var voters = new PlayedVoters(3, 1);
        Machine far = voters.leader;
        far.zone = "far";
        far.delay = () -> 70;
        voters.preferred = far.id;
        voters.run(MINUTE);
        assertThat(voters.handOvers).isEmpty();

        voters.preferred = "";
        voters.run(MINUTE);
        assertThat(voters.handOvers).hasSize(1);
        assertThat(voters.named).isFalse();

        far.delay = () -> 120;
        assertThat(voters.until(MINUTE, () -> voters.allName(far, SlowPart.LINK)))
                .isLessThan(5000);
    }
}
