package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.core.MembershipChange;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a leader gives way, to whom, and when it stays. Times are simulated, and so exact. */
class FitnessScenariosTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, 3);
    private final Machine leader = cluster.leader();
    private final Machine one = cluster.followers().getFirst();
    private final Machine other = cluster.followers().getLast();

    @Test
    void aLeaderThatCannotServeHandsOverAfterAMomentToOneThatCan() {
        one.cannotServe = true;
        leader.cannotServe = true;

        assertThat(cluster.awaitLeader(other)).isBetween(100L, 140L);
        assertThat(cluster.countNotes("hands leadership to " + other.id + ": it is not ready for appends"))
                .isOne();
        assertThat(leader.running().core.impairment()).isNotNull();
        assertThat(other.running().core.impairment()).isNull();
    }

    @Test
    void aColdLeaderStaysUntilAnotherVoterIsWarm() {
        cluster.machines.forEach(machine -> machine.isCold = true);
        cluster.runFor(5000);
        assertLeaderStays();

        other.isCold = false;
        assertThat(cluster.await("the warm voter to lead", 4000, other::leads)).isGreaterThan(3000L);
    }

    @Test
    void aWarmVoterWinsAnElection() {
        one.isCold = true;
        cluster.hasClients = false;
        cluster.runFor(500);
        leader.cutPower();

        assertThat(cluster.leader()).isSameAs(other);
    }

    @Test
    void aColdVoterTakesOverIfNoOtherCan() {
        one.isCold = true;
        other.cannotServe = true;
        leader.cannotServe = true;

        assertThat(cluster.awaitLeader(one)).isBetween(100L, 140L);
    }

    @Test
    void aHiccupCostsNoElection() {
        for (int i = 0; i < 5; i++) {
            leader.cannotServe = true;
            cluster.runFor(80);
            leader.cannotServe = false;
            cluster.runFor(20);
        }
        assertLeaderStays();
    }

    @Test
    void withNobodyFitterTheLeaderStays() {
        cluster.machines.forEach(machine -> machine.cannotServe = true);
        assertLeaderStays();
    }

    @Test
    void aVoterWithNoIndexLosesAColdStart() {
        cluster.hasClients = false;
        cluster.runFor(100);
        cluster.machines.forEach(Machine::cutPower);
        leader.cannotServe = true;
        leader.start();
        cluster.runFor(100);
        one.start();
        other.start();

        assertThat(cluster.leader()).isNotSameAs(leader);
    }

    @Test
    void ifOnlyItsLogCanWinAColdStartItLeadsAndThenHandsOver() {
        cluster.network.isolate(leader);
        cluster.runFor(100);
        cluster.machines.forEach(Machine::cutPower);
        cluster.network.mend();
        leader.cannotServe = true;
        cluster.machines.forEach(Machine::start);

        assertThat(cluster.leader()).isSameAs(leader);
        assertThat(cluster.await("a successor", 2000, () -> one.leads() || other.leads()))
                .isBetween(600L, 750L);
    }

    @Test
    void aFollowerThatIsFarBehindIsUnfit() {
        one.running()
                .core
                .onHeartbeat(
                        new Heartbeat(leader.id, one.id, 1, one.running().raft.appliedIndex() + 1024, false));
        assertThat(one.health()).isEqualTo(Health.FIT);
        one.running()
                .core
                .onHeartbeat(
                        new Heartbeat(leader.id, one.id, 1, one.running().raft.appliedIndex() + 1025, false));
        assertThat(one.running().core.impairment()).contains("far behind");
        assertThat(one.health()).isEqualTo(Health.IMPAIRED);
    }

    @Test
    void aSlowWriteMakesAVoterUnfitAndThenStalled() {
        one.diskStalled = true;

        assertThat(cluster.await("it to be unfit", 1000, () -> one.health() == Health.IMPAIRED))
                .isBetween(300L, 350L);
        assertThat(cluster.await("it to be stalled", 3000, () -> one.health() == Health.STALLED))
                .isEqualTo(1700);
    }

    @Test
    void aStalledLeaderHandsOverIfItsLogHasReachedTheOthers() {
        cluster.hasClients = false;
        cluster.runFor(100);
        leader.sequencerStuck = true;
        leader.running().sell();

        assertThat(cluster.await("a successor", 2000, () -> one.leads() || other.leads()))
                .isBetween(900L, 950L);
        assertThat(cluster.countNotes("hands leadership")).isOne();
    }

    @Test
    void andResignsIfNot() {
        leader.dropsLargePackets = true;

        assertThat(cluster.await("a successor", 2000, () -> one.leads() || other.leads()))
                .isBetween(900L, 1000L);
        assertThat(cluster.countNotes("hands leadership")).isZero();
    }

    @Test
    void aSecondSickLeaderInARowGivesWaySooner() {
        assertThat(termOfAStalledLeaderAfter(machine -> machine.dropsLargePackets = true, 0))
                .isBetween(650L, 750L);
    }

    @Test
    void butNotAfterAShortPauseNorAfterALongOne() {
        assertThat(termOfAStalledLeaderAfter(Machine::kill, 0)).isBetween(900L, 950L);
        assertThat(termOfAStalledLeaderAfter(Machine::kill, 3000)).isBetween(900L, 950L);
    }

    @Test
    void andNeverBeforeItHasHadOneTimeout() {
        assertThat(termOfAStalledLeaderAfter(Machine::kill, 1100)).isBetween(600L, 650L);
    }

    /** In milliseconds, among five voters. */
    private static long termOfAStalledLeaderAfter(Consumer<Machine> fault, long cutOffMillis) {
        var five = SimulatedCluster.of(1, 5);
        Machine first = five.leader();
        List<Machine> others = five.others(first);
        fault.accept(first);
        if (cutOffMillis > 0) others.forEach(five.network::isolate);
        five.runFor(cutOffMillis);
        five.network.mend();
        five.await("a second leader", 5000, () -> others.stream().anyMatch(Machine::leads));
        Machine second = five.leader();
        second.sequencerStuck = true;
        return five.await("it to give way", 5000, () -> !second.leads());
    }

    @Test
    void besideADeadVoterAStalledLeaderStillHandsOver() {
        one.kill();
        leader.sequencerStuck = true;

        assertThat(cluster.awaitLeader(other)).isLessThan(1000);
    }

    @Test
    void aHandoverThatDoesNotEndBecomesAResignation() {
        one.kill();
        leader.dropsLargePackets = true;
        cluster.await("a handover", 1000, () -> cluster.countNotes("hands leadership") > 0);

        assertThat(cluster.await("it to resign", 1000, () -> !leader.leads())).isEqualTo(600);
        assertThat(cluster.countNotes("hands leadership")).isOne();
    }

    /** As when all are short of cores: the only voter that calls itself fit lags too much to take over. */
    @Test
    void aLeaderThatGaveWayInVainStaysWhileItCommits() {
        leaveOnlyALaggardFit();
        leader.sequencerStuck = true;
        cluster.await("it to resign", 2000, () -> !leader.leads());
        leader.sequencerStuck = false;
        cluster.awaitLeader(leader);

        assertThat(cluster.longestGapMillis(10_000)).as(cluster::describe).isLessThan(100);
        assertThat(cluster.countNotes("gives up")).isOne();
    }

    @Test
    void aLeaderThatWasElectedUnfitKeepsItsTermUntilItsSuccessorHasCaughtUp() {
        leaveOnlyALaggardFit();
        leader.cannotServe = true;
        cluster.awaitLeader(other);

        assertThat(cluster.countNotes("gives up")).as(cluster::describe).isOne();
    }

    private void leaveOnlyALaggardFit() {
        one.cannotServe = true;
        other.extraDelayNanos = 450 * Scheduler.MILLISECOND;
        cluster.runFor(20_000);
        assertThat(other.health()).isEqualTo(Health.FIT);
    }

    @Test
    void givingWayInVainIsRepeatedEverMoreRarelyButAtOnceWhenItCanHelp() {
        one.kill();
        leader.dropsLargePackets = true;
        cluster.runFor(60_000);
        assertThat(cluster.countNotes("gives up")).isEqualTo(4);

        // Its log is the longest and still cannot be sent, but now the others need it no more.
        one.start();
        assertThat(cluster.await("a successor", 10_000, () -> one.leads() || other.leads()))
                .isLessThan(2000);
    }

    @Test
    void aSuccessorThatHasJustDiedIsPassedOver() {
        other.kill();
        other.start();
        cluster.awaitHealth();
        leader.cannotServe = true;
        cluster.runFor(95);
        one.kill();

        assertThat(cluster.awaitLeader(other)).isLessThan(60);
        assertThat(cluster.countNotes("gives up")).isZero();
    }

    @Test
    void whenTheFollowersDisksAreToBlameTheLeaderStays() {
        one.diskStalled = true;
        other.diskStalled = true;
        assertLeaderStays();
    }

    @Test
    void soItDoesWithOneFitFollowerOfFour() {
        var five = SimulatedCluster.of(1, 5);
        five.followers().subList(0, 3).forEach(follower -> follower.diskStalled = true);
        five.runFor(5000);
        assertThat(five.countNotes("stands") + five.countNotes("appends wait")).isOne();
    }

    @Test
    void aLeaderThatStalledIsUnfitForLongerEachTimeAndThenSuspect() {
        assertThat(penaltyAfterAStall()).isBetween(5900L, 6000L);
        assertThat(penaltyAfterAStall()).isBetween(11_900L, 12_000L);
        assertThat(leader.health()).isEqualTo(Health.SUSPECT);
        cluster.runFor(24_000);
        assertThat(penaltyAfterAStall()).isBetween(5900L, 6000L);
    }

    /** No sale commits meanwhile, which would end it early. */
    private long penaltyAfterAStall() {
        cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.TRANSFER, leader.id));
        leader.sequencerStuck = true;
        cluster.await("a sale to wait", 1000, leader.running()::hasAppendsWaiting);
        cluster.hasClients = false;
        cluster.await("it to give way", 2000, () -> !leader.leads());
        leader.sequencerStuck = false;
        long millis = cluster.await("the penalty to end", 60_000, () -> leader.health() != Health.IMPAIRED);
        cluster.hasClients = true;
        cluster.runFor(100);
        return millis;
    }

    @Test
    void salesUnderAnotherLeaderEndThePenaltyButNotTheSuspicion() {
        leader.sequencerStuck = true;
        cluster.await("it to give way", 2000, () -> !leader.leads());
        leader.sequencerStuck = false;

        cluster.await("the penalty to end", 500, () -> leader.health() != Health.IMPAIRED);
        assertThat(leader.health()).isEqualTo(Health.SUSPECT);
    }

    @Test
    void unlessItStalledOnAHugeSale() {
        assertThat(penaltyAfterAHugeSale()).isBetween(5900L, 6000L);
        assertThat(penaltyAfterAHugeSale()).isBetween(11_900L, 12_000L);
        assertThat(leader.health()).isEqualTo(Health.SUSPECT);
        cluster.runFor(24_000);
        assertThat(penaltyAfterAHugeSale()).isBetween(5900L, 6000L);
    }

    private long penaltyAfterAHugeSale() {
        cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.TRANSFER, leader.id));
        cluster.hugeSaleNanos = 3000 * Scheduler.MILLISECOND;
        cluster.await("it to give way", 2000, () -> !leader.leads());
        cluster.hugeSaleNanos = 0;
        long sales = cluster.checker.sales();
        long millis = cluster.await("the penalty to end", 60_000, () -> leader.health() != Health.IMPAIRED);
        assertThat(cluster.checker.sales()).isGreaterThan(sales);
        cluster.runFor(100);
        return millis;
    }

    @Test
    void aSuspectIsTheLastToSucceedThoughItHasRunLongest() {
        for (Machine follower : List.of(one, other)) {
            follower.kill();
            follower.start();
            cluster.awaitHealth();
        }
        penaltyAfterAStall();

        cluster.awaitEnd(cluster.ask(cluster.leader(), MembershipChange.Kind.TRANSFER, ""));

        assertThat(cluster.checker.leaders()).containsExactly(leader.id, one.id, other.id);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 40, 105, 130})
    void aLeaderWithSlowLinksHandsOverWithinFiveSeconds(long delayMillis) {
        leader.extraDelayNanos = delayMillis * Scheduler.MILLISECOND;

        assertThat(cluster.await("a successor", 10_000, () -> one.leads() || other.leads()))
                .isBetween(3000L, 4800L);
        assertThat(cluster.countNotes("gives up")).isZero();
    }

    @Test
    void butNotWhileTheyCostLittle() {
        leader.extraDelayNanos = 12 * Scheduler.MILLISECOND;
        assertLeaderStays();
    }

    @Test
    void norToAFollowerThatWouldDoLittleBetter() {
        leader.extraDelayNanos = 90 * Scheduler.MILLISECOND;
        one.extraDelayNanos = 45 * Scheduler.MILLISECOND;
        other.extraDelayNanos = 45 * Scheduler.MILLISECOND;
        assertLeaderStays();
    }

    private void assertLeaderStays() {
        cluster.runFor(8000);
        assertThat(leader.leads()).as(cluster::describe).isTrue();
        assertThat(cluster.checker.leaders()).containsExactly(leader.id);
        assertThat(cluster.countNotes("hands leadership")).isZero();
    }
}
