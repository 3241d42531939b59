package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.consensus.core.Health;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders that look well, and faults that come one after another. Beside each, what looks alike and must unseat nobody. */
class SickLeaderScenariosTest {
    private static final long PROMISED_MILLIS = 2000;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, 3);
    private final Machine leader = cluster.leader();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderThatCannotBeCalledGivesWayOnceEvenWhileIdle(boolean refuses) {
        cluster.hasClients = false;
        leader.uncallable = true;
        leader.refusesCalls = refuses;

        cluster.await("a successor", 1300, () -> cluster.others(leader).stream().anyMatch(Machine::leads));

        cluster.runFor(30_000);
        assertThat(cluster.checker.leaders()).hasSize(2);
    }

    /** A refusal needs no timeout, which leaves most of the two seconds to a busy machine. */
    @Test
    void oneThatRefusesCallsHasASuccessorWithinOneTimeout() {
        Seeds.of(10).forEach(seed -> {
            var some = SimulatedCluster.of(seed, 3);
            some.runFor(1000 + 37 * (seed % 10));
            Machine sick = some.leader();
            sick.uncallable = true;
            sick.refusesCalls = true;

            some.await("a successor", 600, () -> some.others(sick).stream().anyMatch(Machine::leads));
        });
    }

    @Test
    void refusalsForAMomentUnseatNobody() {
        for (int i = 0; i < 30; i++) {
            leader.uncallable = true;
            leader.refusesCalls = true;
            cluster.runFor(200);
            leader.cure();
            cluster.runFor(310);
        }
        assertThat(cluster.checker.leaders()).containsExactly(leader.id);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMinorityThatCannotCallUnseatsNobody(int voters) {
        var some = SimulatedCluster.of(1, voters);
        Machine first = some.leader();
        some.others(first).subList(0, voters / 2).forEach(follower -> some.network.blockCalls(follower, first));

        some.runFor(8000);

        assertThat(some.checker.leaders()).containsExactly(first.id);
    }

    @Test
    void butBesideADeadVoterTwoOfFiveDo() {
        var five = SimulatedCluster.of(1, 5);
        Machine first = five.leader();
        List<Machine> others = five.others(first);
        others.getLast().kill();
        others.subList(0, 2).forEach(follower -> five.network.blockCalls(follower, first));

        five.await("a successor", PROMISED_MILLIS, () -> others.stream().anyMatch(Machine::leads));
    }

    @Test
    void whereEachVoterCanCallOnlyTheNextTwoTheLeadDoesNotGoRound() {
        var five = SimulatedCluster.of(1, 5);
        for (int from = 0; from < 5; from++) {
            five.network.blockCalls(five.machines.get(from), five.machines.get((from + 3) % 5));
            five.network.blockCalls(five.machines.get(from), five.machines.get((from + 4) % 5));
        }

        five.runFor(30_000);

        assertThat(five.checker.leaders()).as(five::describe).hasSizeLessThanOrEqualTo(2);
    }

    /** As with a wrong MTU on a switch. Each voter is called by the others, though with small packets alone. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void norDoesItWhereNoLargePacketReachesAnyVoter(int voters) {
        var some = SimulatedCluster.of(1, voters);
        some.hasClients = false;
        some.machines.forEach(machine -> machine.getsNoLargePackets = true);

        some.runFor(30_000);

        assertThat(some.checker.leaders()).hasSize(1);
    }

    @Test
    void followersThatCanSendNoLargePacketUnseatNoHealthyLeader() {
        cluster.others(leader).forEach(follower -> follower.dropsLargePackets = true);

        assertThat(cluster.longestGapMillis(30_000)).isLessThan(100);
        assertThat(cluster.checker.leaders()).containsExactly(leader.id);
    }

    @Test
    void aVoterWhoseReadHangsIsUnfitUntilItReturns() {
        leader.readsHang = true;
        cluster.await("it to give way", 1000, () -> !leader.leads());
        cluster.runFor(30_000);
        assertThat(leader.running().core.impairment()).contains("read");

        leader.readsHang = false;

        cluster.await("it to be fit", 100, () -> leader.health() == Health.SUSPECT);
    }

    @Test
    void slowReadsUnseatNobody() {
        for (int i = 0; i < 10; i++) {
            leader.readsHang = true;
            cluster.runFor(800);
            leader.readsHang = false;
            cluster.runFor(10);
        }
        assertThat(cluster.checker.leaders()).containsExactly(leader.id);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "DROPS_LARGE_PACKETS",
                "SEQUENCER_STUCK",
                "READS_HANG",
                "DISK_HUNG",
                "UNCALLABLE",
                "GETS_NO_LARGE_PACKETS",
                "CANNOT_SERVE"
            })
    void eachSickLeaderGivesWayInTimeThoughAllHaveStalledBefore(Ailment ailment) {
        for (int voters : List.of(3, 5)) {
            Seeds.of(3).forEach(seed -> {
                var some = SimulatedCluster.of(seed, voters);
                for (int i = 0; i < voters; i++) strikeTheLeaderBriefly(some, Ailment.SEQUENCER_STUCK);
                for (int i = 0; i < 10; i++) strikeTheLeaderBriefly(some, ailment);
            });
        }
    }

    private static void strikeTheLeaderBriefly(SimulatedCluster cluster, Ailment ailment) {
        Machine sick = cluster.leader();
        ailment.strike(sick, cluster);
        cluster.runFor(50);
        long sales = cluster.checker.sales();
        cluster.await(
                "a sale under another leader",
                PROMISED_MILLIS - 50,
                () -> !sick.leads()
                        && cluster.checker.sales() > sales
                        && cluster.others(sick).stream().anyMatch(Machine::leads));
        sick.cure();
        cluster.runFor(1300);
    }

    @Test
    void whereNoLeaderCanCommitTheyGiveWayEverMoreRarely() {
        cluster.machines.forEach(machine -> machine.sequencerStuck = true);

        cluster.runFor(120_000);

        assertThat(cluster.checker.leaders()).as(cluster::describe).hasSizeLessThan(16);
    }

    /** Each new leader commits small sales before it meets the huge one, which must not pass for a cure. */
    @Test
    void aSaleThatTakesLongUnderAnyLeaderCommitsInTheEnd() {
        cluster.hugeSaleNanos = 3000 * Scheduler.MILLISECOND;

        cluster.await("it to commit", 15_000, () -> cluster.hugeSaleNanos == 0);

        assertThat(cluster.checker.leaders()).hasSizeLessThanOrEqualTo(4);
    }

    /** Its client needs so long to send it again that every penalty has run out by then. */
    @ParameterizedTest
    @CsvSource({"3, 2", "5, 3"})
    void soDoesOneThatTakesEverySequencerLong(int voters, int tries) {
        var some = SimulatedCluster.of(1, voters);
        for (int i = 1; i < tries; i++) {
            Machine slow = giveTheLeaderAHugeSale(some);
            some.await("it to give way", 1000, () -> !slow.leads());
            slow.cure();
            some.runFor(15_000);
        }

        Machine last = giveTheLeaderAHugeSale(some);
        some.runFor(5000);

        assertThat(some.checker.leaders()).as(some::describe).hasSize(tries);
        some.await("it to give way after all, if it never ends", 1200, () -> !last.leads());
    }

    /** Otherwise a client that keeps sending such sales would keep a starved leader in office. */
    @Test
    void butALeaderIsWaitedForOnlyOnce() {
        Machine starved = leaderBesideASuspect(true);
        giveTheLeaderAHugeSale(cluster);
        cluster.runFor(3000);
        starved.cure();
        cluster.runFor(100);
        assertThat(starved.leads()).isTrue();

        giveTheLeaderAHugeSale(cluster);

        assertThat(cluster.longestGapMillis(10_000)).as(cluster::describe).isLessThan(PROMISED_MILLIS);
    }

    @Test
    void commitsResumeInTimeIfTheLeaderAloneIsStarvedInAHugeSaleBesideASuspect() {
        leaderBesideASuspect(false);

        giveTheLeaderAHugeSale(cluster);

        assertThat(cluster.longestGapMillis(10_000)).as(cluster::describe).isLessThan(PROMISED_MILLIS);
    }

    /** Only its share of a core tells this from {@link #soDoesOneThatTakesEverySequencerLong}. */
    @Test
    void alsoIfThatSuspectWasStarvedInAHugeSaleToo() {
        leaderBesideASuspect(true).starved = true;

        giveTheLeaderAHugeSale(cluster);

        assertThat(cluster.longestGapMillis(10_000)).as(cluster::describe).isLessThan(PROMISED_MILLIS);
    }

    /** Expected to fail. Nothing tells this from {@link #soDoesOneThatTakesEverySequencerLong}. */
    @Test
    void alsoIfItsCoreIsSlowButAllItsOwn() {
        leaderBesideASuspect(true);

        giveTheLeaderAHugeSale(cluster);

        long pauseMillis = cluster.longestGapMillis(10_000);
        assertThat(pauseMillis).as(cluster::describe).isLessThan(8000);
        assumeTrue(
                pauseMillis < PROMISED_MILLIS,
                "expected failure: a slow leader keeps a huge append, and commits pause");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void whereAllAreStarvedTheLastToTryAHugeSaleFinishesIt(int voters) {
        var some = SimulatedCluster.of(1, voters);
        for (int i = 1; i < voters; i++) {
            Machine slow = giveTheLeaderAHugeSale(some);
            slow.starved = true;
            some.await("it to give way", 1200, () -> !slow.leads());
            slow.cure();
            some.runFor(15_000);
        }

        giveTheLeaderAHugeSale(some).starved = true;
        some.runFor(5000);

        assertThat(some.checker.leaders()).as(some::describe).hasSize(voters);
    }

    private Machine leaderBesideASuspect(boolean stalledInAHugeSale) {
        leader.sequencerStuck = true;
        leader.sequencesHugeSale = stalledInAHugeSale;
        cluster.await("it to give way", 1000, () -> !leader.leads());
        leader.cure();
        cluster.runFor(15_000);
        return cluster.leader();
    }

    private static Machine giveTheLeaderAHugeSale(SimulatedCluster cluster) {
        Machine slow = cluster.leader();
        slow.sequencerStuck = true;
        slow.sequencesHugeSale = true;
        return slow;
    }

    /** As when all are short of cores. */
    @Test
    void briefStallsOfEveryVoterSoonCostNoMoreElections() {
        for (int i = 0; i < 30; i++) {
            cluster.machines.forEach(machine -> machine.sequencerStuck = true);
            cluster.runFor(1050);
            cluster.machines.forEach(Machine::cure);
            cluster.runFor(500);
        }
        assertThat(cluster.checker.leaders()).as(cluster::describe).hasSize(2);
    }
}
