package io.kestrel.consensus.simulation;

import static io.kestrel.consensus.core.MembershipChange.Kind.DECLARE_EMPTIED;
import static io.kestrel.consensus.core.MembershipChange.Kind.REMOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange;
import io.kestrel.consensus.rejoin.Standing;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A spare takes a voter's place. Times are simulated, and the checker sees every step. */
class SpareScenariosTest {
    private static final int REPLACE_AFTER_MILLIS = 5_000;

    private SimulatedCluster cluster = of(1, 3);

    private static SimulatedCluster of(long seed, int voters) {
        var cluster = SimulatedCluster.of(seed, voters);
        cluster.replaceAfterNanos = REPLACE_AFTER_MILLIS * Scheduler.MILLISECOND;
        return cluster;
    }

    private List<String> voters() {
        return cluster.checker.voters().all();
    }

    private Machine aFollower() {
        Machine leader = cluster.leader();
        return voters().stream()
                .map(cluster::machine)
                .filter(machine -> !machine.equals(leader) && machine.process != null)
                .findFirst()
                .orElseThrow();
    }

    private Machine killAFollower() {
        Machine dead = aFollower();
        dead.kill();
        return dead;
    }

    private long awaitSwap(Machine old, Machine spare) {
        return cluster.await(
                spare.id + " to replace " + old.id,
                60_000,
                () -> voters().contains(spare.id) && !voters().contains(old.id));
    }

    private void awaitJoining(Machine spare) {
        cluster.await(spare.id + " to join", 30_000, () -> spare.process != null);
    }

    private Completion ask(MembershipChange.Kind kind, Machine about) {
        return cluster.awaitEnd(cluster.ask(cluster.leader(), kind, about.id));
    }

    @Test
    void aSilentVoterIsReplacedOnTimeWhileSalesGoOn() {
        Machine spare = cluster.newSpare();
        Machine dead = killAFollower();

        cluster.runFor(REPLACE_AFTER_MILLIS);
        assertThat(spare.runsAsReplica).isTrue();

        assertThat(cluster.longestGapMillis(3_000)).isLessThan(100);
        assertThat(voters()).contains(spare.id).doesNotContain(dead.id);
    }

    @Test
    void itJoinsAsOneThatHasLostData() {
        Machine spare = cluster.newSpare();
        killAFollower();

        awaitJoining(spare);

        assertThat(spare.disk.log()).isNotEmpty();
        assertThat(spare.running().rejoin.standing()).isEqualTo(Standing.LOST_DATA);
    }

    @Test
    void aVoterThatAnswersNowAndThenStays() {
        Machine spare = cluster.newSpare();
        Machine flaky = aFollower();
        for (int round = 0; round < 4; round++) {
            flaky.kill();
            cluster.runFor(REPLACE_AFTER_MILLIS - 500);
            flaky.start();
            cluster.runFor(1_000);
        }

        assertThat(spare.runsAsReplica).isTrue();
    }

    @Test
    void soDoesEveryVoterIfTheSettingIsZero() {
        cluster.replaceAfterNanos = 0;
        Machine spare = cluster.newSpare();
        killAFollower();

        cluster.runFor(3 * REPLACE_AFTER_MILLIS);

        assertThat(spare.runsAsReplica).isTrue();
    }

    @Test
    void timeWithoutALeaderIsHeldAgainstNobody() {
        Machine spare = cluster.newSpare();
        List<Machine> all = voters().stream().map(cluster::machine).toList();
        all.forEach(cluster.network::isolate);
        cluster.runFor(3 * REPLACE_AFTER_MILLIS);

        cluster.network.mend();
        cluster.network.isolate(all.getFirst());
        cluster.runFor(REPLACE_AFTER_MILLIS / 2);

        assertThat(spare.runsAsReplica).isTrue();
    }

    @Test
    void aChangeOfLeaderDoesNotStartTheCountAgain() {
        Machine spare = cluster.newSpare();
        Machine dead = killAFollower();
        cluster.runFor(REPLACE_AFTER_MILLIS - 1_000);

        assertThat(ask(MembershipChange.Kind.TRANSFER, aFollower())).isEqualTo(Completion.DONE);

        assertThat(awaitSwap(dead, spare)).isLessThan(REPLACE_AFTER_MILLIS - 1_000);
    }

    @Test
    void noSwapBeginsBesideASickMajorityOrWithASpareThatLags() {
        Machine spare = cluster.newSpare();
        Machine dead = killAFollower();
        Machine sick = aFollower();
        sick.cannotServe = true;
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);
        spare.cannotServe = true;
        cluster.runFor(500);
        sick.cure();
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);
        assertThat(spare.runsAsReplica).isTrue();

        spare.cure();

        awaitSwap(dead, spare);
    }

    @Test
    void theSpareInTheVotersZoneComesFirst() {
        List<Machine> spares = List.of(cluster.newSpare(), cluster.newSpare(), cluster.newSpare());
        spares.forEach(spare -> spare.zone = "zone of " + spare.id);
        Machine dead = killAFollower();
        dead.zone = spares.get(1).zone;

        awaitSwap(dead, spares.get(1));
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);

        assertThat(spares).filteredOn(spare -> spare.runsAsReplica).hasSize(2);
    }

    @Test
    void aLeaderThatWasOnlyCutOffReturnsAndDecidesNothing() {
        Machine spare = cluster.newSpare();
        Machine second = cluster.newSpare();
        Machine old = cluster.leader();
        cluster.network.isolate(old);
        cluster.network.isolate(second);
        awaitSwap(old, spare);

        cluster.network.mend();
        cluster.await("it to learn that it has left", 5_000, old.running().core::isRemoved);
        long term = cluster.leader().running().raft.term();

        assertThat(cluster.longestGapMillis(2 * REPLACE_AFTER_MILLIS)).isLessThan(100);
        assertThat(cluster.leader().running().raft.term()).isEqualTo(term);
        assertThat(second.runsAsReplica).isTrue();
    }

    enum Blow {
        LEADER_IS_KILLED((cluster, _) -> cluster.leader().kill()),
        LEADER_IS_CUT_OFF((cluster, _) -> cluster.network.isolate(cluster.leader())),
        THE_OTHER_FOLLOWER_IS_KILLED((cluster, spare) -> cluster.followers().stream()
                .filter(machine -> !machine.equals(spare))
                .forEach(Machine::kill)),
        SPARE_LOSES_POWER((_, spare) -> spare.cutPower()),
        SPARE_GETS_AN_OLD_DISK((_, spare) -> {
            spare.kill();
            spare.disk = Disk.ofASpare(spare.disk.log().subList(0, 3));
        }),
        SPARE_IS_EMPTIED((_, spare) -> {
            spare.cutPower();
            spare.disk = Disk.EMPTY;
        });

        @SuppressWarnings("ImmutableEnumChecker")
        final BiConsumer<SimulatedCluster, Machine> strike;

        Blow(BiConsumer<SimulatedCluster, Machine> strike) {
            this.strike = strike;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSecondLossAtAnyStepOnlyDelaysTheSwap(Blow blow) {
        for (int millis = 0; millis < 200; millis += 8) {
            cluster = of(millis, 3);
            cluster.replaceAfterNanos = 500 * Scheduler.MILLISECOND;
            Machine spare = cluster.newSpare();
            Machine dead = killAFollower();
            cluster.await("the decision", 5_000, () -> cluster.countNotes(" replaces ") > 0);
            cluster.runFor(millis);

            blow.strike.accept(cluster, spare);
            cluster.runFor(1_000);
            cluster.network.mend();
            cluster.others(dead).forEach(Machine::start);

            awaitSwap(dead, spare);
            cluster.awaitHealth();
        }
    }

    @Test
    void theNextLeaderFinishesAnOperatorsSwapOfALivingVoter() {
        cluster.replaceAfterNanos = 0;
        Machine spare = cluster.newSpare();
        cluster.runFor(200);
        Machine leader = cluster.leader();
        Machine old = aFollower();
        cluster.askToReplace(leader, old.id, spare.id);
        awaitJoining(spare);

        leader.kill();
        cluster.runFor(500);
        leader.start();

        awaitSwap(old, spare);
    }

    @Test
    void unlessTheOperatorHasCalledItOff() {
        Machine spare = cluster.newSpare();
        cluster.runFor(200);
        cluster.askToReplace(cluster.leader(), aFollower().id, spare.id);
        awaitJoining(spare);
        spare.kill();

        assertThat(ask(REMOVE, spare)).isEqualTo(Completion.DONE);
        spare.start();
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);
        assertThat(voters()).doesNotContain(spare.id);
        assertThat(spare.runsAsReplica).isTrue();

        awaitSwap(killAFollower(), spare);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterThatReturnsBeforeItsSwapIsDoneStays(boolean spareIsAway) {
        Machine spare = cluster.newSpare();
        Machine silent = killAFollower();
        awaitJoining(spare);
        if (spareIsAway) spare.kill();
        else spare.cannotServe = true;

        silent.start();
        cluster.runFor(1_000);
        spare.cure();
        spare.start();
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);

        assertThat(voters()).contains(silent.id).doesNotContain(spare.id);
        assertThat(spare.runsAsReplica).isTrue();
        silent.kill();
        assertThat(awaitSwap(silent, spare)).isGreaterThanOrEqualTo(REPLACE_AFTER_MILLIS);
    }

    @Test
    void aSpareThatIsBeingAddedBesideTheVotersKeepsItsFolderMeanwhile() {
        Machine spare = cluster.newSpare();
        cluster.runFor(200);
        cluster.ask(cluster.leader(), MembershipChange.Kind.ADD, spare.id);
        awaitJoining(spare);
        spare.cannotServe = true;

        cluster.runFor(1_000);
        spare.cure();

        cluster.await("it to vote", 1_000, () -> voters().contains(spare.id));
        assertThat(cluster.countNotes("read replica again")).isZero();
    }

    @Test
    void aSpareThatDiesHalfWayGivesWayToAnother() {
        Machine first = cluster.newSpare();
        Machine second = cluster.newSpare();
        Machine dead = killAFollower();
        awaitJoining(first);

        first.kill();

        awaitSwap(dead, second);
        cluster.runFor(200);
        assertThat(ask(MembershipChange.Kind.TRANSFER, second)).isEqualTo(Completion.DONE);
        first.start();
        cluster.await("it to be a read replica again", 1_000, () -> first.runsAsReplica);
    }

    @Test
    void butOnlyAfterItsTimeAndItsSwapIsFinishedIfNoOtherIsThere() {
        Machine first = cluster.newSpare();
        Machine dead = killAFollower();
        awaitJoining(first);
        first.kill();
        cluster.replaceAfterNanos = 20_000 * Scheduler.MILLISECOND;
        Machine second = cluster.newSpare();

        cluster.runFor(19_000);
        assertThat(second.runsAsReplica).isTrue();
        second.kill();
        cluster.runFor(30_000);
        first.start();

        awaitSwap(dead, first);
    }

    @Test
    void theVoterThatHasBeenSilentLongestGoesFirstAndAlone() {
        cluster = of(1, 5);
        Machine longest = cluster.followers().getLast();
        longest.kill();
        cluster.runFor(1_000);
        Machine other = killAFollower();
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);
        assertThat(aFollower().running().core.swapStatus().silentNanos()).containsOnlyKeys(longest.id, other.id);
        Machine first = cluster.newSpare();
        awaitJoining(first);
        first.cannotServe = true;
        Machine second = cluster.newSpare();

        cluster.runFor(1_000);
        first.cure();

        awaitSwap(longest, first);
        assertThat(second.runsAsReplica).isTrue();
    }

    @Test
    void withNoSpareInItsZoneTheEmptiestZoneComesFirst() {
        Machine crowded = cluster.newSpare();
        Machine apart = cluster.newSpare();
        cluster.machines.forEach(machine -> machine.zone = "zone of " + machine.id);
        crowded.zone = cluster.leader().zone;

        awaitSwap(killAFollower(), apart);
    }

    @Test
    void aSpareKeepsItsVotersFolderWhileItsSwapIsOnAndOnceItVotes() {
        Machine spare = cluster.newSpare();
        Machine dead = killAFollower();
        awaitJoining(spare);
        cluster.network.cut(spare, cluster.leader());
        cluster.runFor(1_000);
        cluster.network.mend();
        awaitSwap(dead, spare);
        cluster.runFor(200);
        assertThat(cluster.countNotes("read replica again")).isZero();
        assertThat(cluster.leader().running().core.hasNoUseFor(spare.id)).isFalse();

        spare.kill();
        spare.start();

        assertThat(spare.running().core.isOutsider())
                .as("before it has applied anything")
                .isFalse();
    }

    @Test
    void aVoterThatIsCutOffSendsNoSpareBack() {
        Machine voter = aFollower();
        assertThat(voter.running().core.hasNoUseFor("s9")).isTrue();

        cluster.network.isolate(voter);
        cluster.runFor(1_000);

        assertThat(voter.running().core.hasNoUseFor("s9")).isFalse();
    }

    @Test
    void anUndeclaredDiskDoesNotHoldBackTheEndOfAnOperatorsSwap() {
        cluster = of(1, 5);
        Machine first = cluster.newSpare();
        awaitSwap(killAFollower(), first);
        Machine second = cluster.newSpare();
        cluster.runFor(200);
        Machine leader = cluster.leader();
        Machine old = aFollower();
        cluster.askToReplace(leader, old.id, second.id);
        awaitJoining(second);

        leader.kill();

        awaitSwap(old, second);
    }

    @Test
    void amongFiveTheSecondSwapWaitsForTheOperatorsWordUnderEveryLeader() {
        cluster = of(1, 5);
        Machine first = cluster.newSpare();
        Machine second = cluster.newSpare();
        Machine one = killAFollower();
        cluster.runFor(1_000);
        Machine other = killAFollower();
        awaitSwap(one, first);
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);
        assertThat(ask(MembershipChange.Kind.TRANSFER, first)).isEqualTo(Completion.DONE);
        cluster.runFor(2 * REPLACE_AFTER_MILLIS);
        assertThat(second.runsAsReplica).isTrue();
        assertThat(first.running().core.swapStatus().undeclaredDisks()).containsExactly(one.id);

        assertThat(ask(DECLARE_EMPTIED, other)).isInstanceOf(Completion.Impossible.class);
        assertThat(ask(DECLARE_EMPTIED, second)).isInstanceOf(Completion.Impossible.class);
        assertThat(ask(DECLARE_EMPTIED, one)).isEqualTo(Completion.DONE);

        awaitSwap(other, second);
    }

    @Test
    void norDoesOneGoThroughIfAnOperatorHasReplacedAVoterMeanwhile() {
        cluster = of(1, 5);
        Machine spare = cluster.newSpare();
        Machine dead = killAFollower();
        awaitJoining(spare);
        spare.cannotServe = true;
        Machine leaving = aFollower();
        assertThat(cluster.awaitEnd(cluster.askToReplace(cluster.leader(), leaving.id, cluster.newMachine().id)))
                .isEqualTo(Completion.DONE);

        spare.cure();
        cluster.runFor(REPLACE_AFTER_MILLIS);
        assertThat(voters()).doesNotContain(spare.id);

        assertThat(ask(DECLARE_EMPTIED, leaving)).isEqualTo(Completion.DONE);
        awaitSwap(dead, spare);
    }

    @Test
    void amongThreeOneSwapFollowsAnother() {
        List<Machine> spares = List.of(cluster.newSpare(), cluster.newSpare(), cluster.newSpare());
        for (int i = 0; i < spares.size(); i++) {
            cluster.machines.get(i).kill();
            awaitSwap(cluster.machines.get(i), spares.get(i));
            cluster.awaitHealth();
        }
    }

    @Test
    void aFormerSpareOnItsOldDiskHelpsNoEarlierMembershipToALeader() {
        reviveAnEarlierMembership();
    }

    @Test
    void asItWouldIfItJoinedAsWhole() {
        cluster.bug = Bug.SPARES_JOIN_AS_WHOLE;

        assertThatThrownBy(this::reviveAnEarlierMembership).hasMessageContaining("leads without a committed entry");
    }

    /** A spare votes and is replaced, while one voter sleeps. Then it, the sleeper and one old disk are left to themselves. */
    private void reviveAnEarlierMembership() {
        Machine spare = cluster.newSpare();
        cluster.runFor(200);
        Disk asASpare = spare.disk;
        awaitSwap(killAFollower(), spare);
        cluster.replaceAfterNanos = 0;
        cluster.runFor(500);
        Machine forgetful = cluster.leader();
        Disk old = forgetful.disk;
        Machine sleeper = killAFollower();
        Machine next = cluster.newSpare();
        cluster.runFor(200);
        cluster.askToReplace(forgetful, spare.id, next.id);
        awaitSwap(spare, next);
        cluster.runFor(500);

        cluster.network.isolate(next);
        List.of(forgetful, spare).forEach(Machine::cutPower);
        forgetful.disk = old;
        spare.disk = asASpare;
        List.of(forgetful, spare, sleeper).forEach(Machine::start);
        cluster.runFor(5_000);

        assertThat(spare.process).as("it has joined again").isNotNull();
        assertThat(cluster.machines).noneMatch(Machine::leads);
    }
}
