package io.kestrel.consensus.simulation;

import static io.kestrel.consensus.core.MembershipChange.Kind.ADD;
import static io.kestrel.consensus.core.MembershipChange.Kind.REMOVE;
import static io.kestrel.consensus.core.MembershipChange.Kind.TRANSFER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator's requests, and what can go wrong with each. Times are simulated, and so exact. */
class MembershipScenariosTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, 3);
    private final Machine leader = cluster.leader();
    private final Machine one = cluster.followers().getFirst();
    private final Machine other = cluster.followers().getLast();

    private Completion ask(MembershipChange.Kind kind, String id) {
        return cluster.awaitEnd(cluster.ask(cluster.leader(), kind, id));
    }

    /** So that one can be removed. */
    private Machine addAFourth() {
        Machine fourth = cluster.newMachine();
        assertThat(ask(ADD, fourth.id)).isEqualTo(Completion.DONE);
        cluster.runFor(100);
        return fourth;
    }

    private static void assertRefused(Completion outcome, String reason) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Completion.TryLater.class,
                        refusal -> assertThat(refusal.reason()).contains(reason));
    }

    @Test
    void aNewcomerVotesOnlyOnceItCouldTakeOverHoweverLongThatTakes() {
        Machine newcomer = cluster.newMachine();
        newcomer.cannotServe = true;
        List<Completion> added = cluster.ask(leader, ADD, newcomer.id);
        cluster.runFor(20_000);
        assertThat(newcomer.isConfirmed()).isTrue();
        assertThat(leader.running().raft.voters().all()).hasSize(3);

        newcomer.cannotServe = false;

        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
        assertThat(cluster.checker.voters().current()).hasSize(4);
    }

    @Test
    void meanwhileOtherVotersComeAndGo() {
        Machine slow = cluster.newMachine();
        List<Completion> added = beginToAddUnfit(slow);
        Machine quick = cluster.newMachine();

        assertThat(ask(ADD, quick.id)).isEqualTo(Completion.DONE);
        assertThat(ask(REMOVE, one.id)).isEqualTo(Completion.DONE);
        slow.cannotServe = false;

        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
        assertThat(cluster.checker.voters().current())
                .containsExactlyInAnyOrder(leader.id, other.id, slow.id, quick.id);
    }

    @Test
    void butWhoVotesChangesOneAtATime() {
        Machine fourth = addAFourth();
        Machine newcomer = cluster.newMachine();
        List<Completion> added = beginToAddUnfit(newcomer);
        List.of(other, fourth).forEach(machine -> machine.slowDiskNanos = 280 * Scheduler.MILLISECOND);
        List<Completion> removed = cluster.ask(leader, REMOVE, one.id);
        newcomer.cannotServe = false;

        assertRefused(ask(REMOVE, other.id), "one at a time");
        assertThat(cluster.awaitEnd(removed)).isEqualTo(Completion.DONE);
        assertThat(added).isEmpty();
        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
        assertThat(cluster.checker.voters().current())
                .containsExactlyInAnyOrder(leader.id, other.id, fourth.id, newcomer.id);
    }

    @Test
    void aRepeatedAdditionEndsWithTheFirst() {
        Machine newcomer = cluster.newMachine();
        List<Completion> first = beginToAddUnfit(newcomer);
        List<Completion> second = beginToAddUnfit(newcomer);

        newcomer.cannotServe = false;

        assertThat(cluster.awaitEnd(second)).isEqualTo(Completion.DONE);
        assertThat(first).containsExactly(Completion.DONE);
    }

    @Test
    void removingANewcomerWithdrawsItsAddition() {
        Machine newcomer = cluster.newMachine();
        List<Completion> added = beginToAddUnfit(newcomer);

        assertThat(ask(REMOVE, newcomer.id)).isEqualTo(Completion.DONE);
        newcomer.cannotServe = false;
        cluster.runFor(2000);

        assertThat(added).singleElement().isInstanceOf(Completion.Impossible.class);
        assertThat(cluster.checker.voters().all()).hasSize(3);
    }

    @Test
    void aRefusedTransferToANewcomerDoesNot() {
        Machine newcomer = cluster.newMachine();
        List<Completion> added = beginToAddUnfit(newcomer);

        assertThat(ask(TRANSFER, newcomer.id)).isInstanceOf(Completion.Impossible.class);
        cluster.runFor(20_000);
        newcomer.cannotServe = false;

        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
    }

    private List<Completion> beginToAddUnfit(Machine newcomer) {
        newcomer.cannotServe = true;
        List<Completion> outcome = cluster.ask(leader, ADD, newcomer.id);
        cluster.runFor(1000);
        return outcome;
    }

    @Test
    void aRepeatedAdditionWaitsForThatToo() {
        one.cannotServe = true;
        cluster.runFor(100);
        List<Completion> added = cluster.ask(leader, ADD, one.id);
        cluster.runFor(2000);
        assertThat(added).isEmpty();

        one.cannotServe = false;

        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
        assertThat(ask(ADD, leader.id)).isEqualTo(Completion.DONE);
    }

    @Test
    void aBarrierThatFailsWhileRaftWaitsForTheNewcomerBlocksNothing() {
        cluster.hasClients = false;
        Machine newcomer = cluster.newMachine();
        List<Completion> added = cluster.ask(leader, ADD, newcomer.id);
        cluster.await("it to be confirmed", 1000, newcomer::isConfirmed);

        cluster.dropsBarriers = true;
        cluster.runFor(1000);
        cluster.dropsBarriers = false;
        int entries = cluster.checker.committedCount();

        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
        assertThat(cluster.checker.committedCount())
                .as("one barrier, and the change")
                .isEqualTo(entries + 3);
        assertThat(ask(REMOVE, one.id)).isEqualTo(Completion.DONE);
    }

    @Test
    void anAdditionWhoseFirstBarrierFailsCanBeRepeated() {
        Machine newcomer = cluster.newMachine();
        cluster.dropsBarriers = true;
        assertRefused(ask(ADD, newcomer.id), "Raft refused");
        cluster.dropsBarriers = false;
        assertThat(ask(ADD, newcomer.id)).isEqualTo(Completion.DONE);
    }

    @Test
    void aNewcomerThatFallsSilentIsGivenUpAndNoLongerFed() {
        Machine newcomer = cluster.newMachine();
        newcomer.cannotServe = true;
        List<Completion> added = cluster.ask(leader, ADD, newcomer.id);
        cluster.runFor(1000);
        cluster.network.isolate(newcomer);

        assertThat(cluster.await("the end", 20_000, () -> !added.isEmpty())).isBetween(15_000L, 16_000L);
        assertRefused(added.getFirst(), "stopped answering");
        long held = newcomer.running().raft.lastIndex();
        cluster.network.mend();
        cluster.runFor(3000);
        assertThat(newcomer.running().raft.lastIndex()).isEqualTo(held);
        assertThat(newcomer.running().core.knownLeader()).isNull();
    }

    @Test
    void aNewcomerWhoseDiskIsStalledIsRefused() {
        Machine newcomer = cluster.newMachine();
        newcomer.diskStalled = true;
        assertRefused(ask(ADD, newcomer.id), "disk is stalled");
    }

    @Test
    void anAdditionEndsWithItsLeader() {
        Machine newcomer = cluster.newMachine();
        newcomer.cannotServe = true;
        List<Completion> added = cluster.ask(leader, ADD, newcomer.id);
        cluster.runFor(1000);

        leader.cannotServe = true;

        assertRefused(cluster.awaitEnd(added), "the leader changed");
    }

    @Test
    void aVoterIsRemovedOnlyIfTheRestAnswer() {
        Machine fourth = addAFourth();
        Machine fifth = cluster.newMachine();
        assertThat(ask(ADD, fifth.id)).isEqualTo(Completion.DONE);
        List.of(one, fifth).forEach(Machine::kill);

        assertRefused(ask(REMOVE, other.id), "Remove a dead voter first");
        assertThat(ask(REMOVE, one.id)).isEqualTo(Completion.DONE);
        assertThat(ask(REMOVE, one.id)).as("repeated").isEqualTo(Completion.DONE);
        assertThat(ask(REMOVE, fifth.id)).isEqualTo(Completion.DONE);
        assertThat(ask(REMOVE, fourth.id)).isInstanceOf(Completion.Impossible.class);
    }

    @Test
    void aSoleVoterHandsOverToNobody() {
        var alone = SimulatedCluster.of(1, 1);

        assertThat(alone.awaitEnd(alone.ask(alone.leader(), TRANSFER, "")))
                .isEqualTo(new Completion.Impossible("n1 is the only voter"));
    }

    @Test
    void aVoterThatWasRemovedWhileAwayFindsOutAndCannotComeBack() {
        addAFourth();
        cluster.network.isolate(one);
        ask(REMOVE, one.id);
        cluster.runFor(2000);
        assertThat(one.running().core.isRemoved()).isFalse();

        cluster.network.mend();
        cluster.await("it to find out", 2000, one.running().core::isRemoved);

        assertThat(ask(ADD, one.id)).isInstanceOf(Completion.Impossible.class);
        assertThat(cluster.countNotes("stands")).isOne();
    }

    @Test
    void aFollowerThatHasMerelyLostItsLeaderIsNotRemoved() {
        cluster.network.cut(leader, one);
        cluster.runFor(2000);
        assertThat(one.running().core.isRemoved()).isFalse();
    }

    @Test
    void aLeaderLeavesItsOwnRemovalToItsSuccessor() {
        addAFourth();
        Completion outcome = ask(REMOVE, leader.id);

        assertThat(outcome).isEqualTo(new Completion.AskSuccessor(cluster.leader().id));
        assertThat(cluster.checker.voters().current()).hasSize(4);
        assertThat(ask(REMOVE, leader.id)).isEqualTo(Completion.DONE);
    }

    @Test
    void aLeaderThatAloneHoldsTheEntryThatRemovesItStandsAgain() {
        cluster.hasClients = false;
        cluster.runFor(100);
        StandInRaft raft = leader.running().raft;
        raft.changeVoters(raft.term(), List.of(one.id, other.id), _ -> {});
        long jointIndex = raft.lastIndex() + 1;
        cluster.await("the joint entry to commit", 100, () -> raft.commitIndex() == jointIndex);
        cluster.network.isolate(leader);
        cluster.runFor(100);
        cluster.machines.forEach(Machine::cutPower);
        cluster.network.mend();
        cluster.machines.forEach(Machine::start);
        cluster.hasClients = true;

        cluster.await("the change to end", 5000, () -> cluster.checker.changesOfVoters() == 1);
        cluster.awaitHealth();
        assertThat(cluster.leader()).isNotSameAs(leader);
    }

    @Test
    void leadershipGoesWhereItIsSentAndNowhereElse() {
        assertThat(ask(TRANSFER, leader.id)).isEqualTo(Completion.DONE);
        assertThat(ask(TRANSFER, "n9")).isInstanceOf(Completion.Impossible.class);
        assertRefused(cluster.awaitEnd(cluster.ask(one, TRANSFER, other.id)), "no leader");
        assertThat(ask(TRANSFER, other.id)).isEqualTo(Completion.DONE);
        assertThat(ask(TRANSFER, "")).isEqualTo(Completion.DONE);

        assertThat(cluster.checker.leaders()).hasSize(3).startsWith(leader.id, other.id);
    }

    @Test
    void aTransferWaitsOneTimeoutForItsTargetToBeFit() {
        one.cannotServe = true;
        other.cannotServe = true;
        cluster.runFor(100);
        List<Completion> outcome = cluster.ask(leader, TRANSFER, one.id);
        assertThat(cluster.await("the end", 1000, () -> !outcome.isEmpty())).isBetween(600L, 620L);
        assertRefused(outcome.getFirst(), one.id + " is not ready to lead");
        assertRefused(ask(TRANSFER, ""), "no other voter is ready to lead");

        List<Completion> second = cluster.ask(leader, TRANSFER, one.id);
        cluster.runFor(300);
        one.cannotServe = false;
        assertThat(cluster.awaitEnd(second)).isEqualTo(Completion.DONE);
    }

    @Test
    void aTransferToAVoterThatNeverGetsLevelEndsAndTheLeaderGoesOn() {
        leader.dropsLargePackets = true;
        leader.running().sell();
        List<Completion> outcome = cluster.ask(leader, TRANSFER, one.id);

        assertThat(cluster.await("the end", 3000, () -> !outcome.isEmpty())).isBetween(1800L, 1850L);
        assertRefused(outcome.getFirst(), "did not take over");
        assertThat(leader.leads()).isTrue();
    }

    @Test
    void aTransferEndsEvenIfItsLeaderHearsNothingMore() {
        List<Completion> outcome = cluster.ask(leader, TRANSFER, one.id);
        cluster.await("an election", 100, () -> cluster.countNotes("stands") == 2);
        cluster.network.isolate(leader);

        assertThat(cluster.await("the end", 3000, () -> !outcome.isEmpty())).isBetween(2350L, 2450L);
        assertRefused(outcome.getFirst(), "did not take over");
    }

    @Test
    void aTransferThatAnotherVoterWinsHasFailed() {
        cluster.hasClients = false;
        cluster.runFor(100);
        one.slowDiskNanos = 200 * Scheduler.MILLISECOND;
        List<Completion> outcome = cluster.ask(leader, TRANSFER, one.id);
        cluster.await("an election", 100, () -> cluster.countNotes("stands") == 2);
        other.running().raft.stand(2, () -> {});

        assertRefused(cluster.awaitEnd(outcome), one.id + " did not take over");
        assertThat(other.leads()).isTrue();
    }

    @Test
    void soHasOneAfterWhichTheSameNodeLeadsAgain() {
        List<Completion> outcome = cluster.ask(leader, TRANSFER, one.id);
        cluster.await("an election", 100, () -> cluster.countNotes("stands") == 2);
        one.kill();
        leader.running().raft.stepDown();
        leader.running().raft.stand(2, () -> {});

        assertRefused(cluster.awaitEnd(outcome), "did not take over");
    }

    @Test
    void aNewcomerThatIsAskedForAgainMustFirstHaveWhatItMissed() {
        Machine newcomer = calledOff();
        cluster.runFor(100);
        cluster.hasClients = false;
        cluster.runFor(100);
        leader.dropsLargePackets = true;
        int entries = cluster.checker.committedCount();

        cluster.ask(leader, ADD, newcomer.id);
        cluster.runFor(1000);

        assertThat(cluster.checker.committedCount())
                .as("its address, and no more")
                .isEqualTo(entries + 1);
    }

    @Test
    void andNeedsNoFurtherEntryInAnIdleCluster() {
        cluster.hasClients = false;
        assertThat(ask(ADD, calledOff().id)).isEqualTo(Completion.DONE);
    }

    /** It is confirmed, and no longer fed. */
    private Machine calledOff() {
        Machine newcomer = cluster.newMachine();
        beginToAddUnfit(newcomer);
        ask(REMOVE, newcomer.id);
        newcomer.cannotServe = false;
        return newcomer;
    }

    @Test
    void aNewcomerIsNotFedBeforeTheLeadersDiskHasItsAddress() {
        cluster.hasClients = false;
        cluster.runFor(100);
        Machine newcomer = cluster.newMachine();
        leader.slowDiskNanos = 250 * Scheduler.MILLISECOND;
        List<Completion> added = cluster.ask(leader, ADD, newcomer.id);

        cluster.runFor(240);
        assertThat(newcomer.running().raft.lastIndex()).isZero();
        assertThat(cluster.awaitEnd(added)).isEqualTo(Completion.DONE);
    }

    @Test
    void whileRaftWaitsForANewcomerItGetsOneBarrierAtATime() {
        cluster.hasClients = false;
        Machine newcomer = cluster.newMachine();
        cluster.ask(leader, ADD, newcomer.id);
        cluster.await("it to be confirmed", 1000, newcomer::isConfirmed);
        newcomer.diskStalled = true;
        cluster.runFor(100);
        long index = leader.running().raft.lastIndex();
        cluster.runFor(500);
        assertThat(leader.running().raft.lastIndex() - index).isEqualTo(10);

        one.diskStalled = true;
        other.diskStalled = true;
        cluster.runFor(500);
        assertThat(leader.running().raft.lastIndex() - index).isEqualTo(11);
    }

    @Test
    void nothingIsCalledDoneWhileAnEarlierChangeIsUnfinished() {
        other.kill();
        StandInRaft raft = leader.running().raft;
        raft.changeVoters(raft.term(), List.of(leader.id, other.id), _ -> {});

        assertRefused(ask(REMOVE, one.id), "one at a time");
    }

    @Test
    void aRemovalWhoseLeaderIsReplacedMeanwhileEndsOnce() {
        addAFourth().extraDelayNanos = 200 * Scheduler.MILLISECOND;
        one.extraDelayNanos = 200 * Scheduler.MILLISECOND;
        List<Completion> outcome = cluster.ask(leader, REMOVE, other.id);
        cluster.runFor(50);
        leader.running().raft.stepDown();

        assertRefused(cluster.awaitEnd(outcome), "the leader changed");
        cluster.runFor(3000);
        assertThat(cluster.checker.voters().all()).hasSize(4);
    }

    @Test
    void aRequestToANewLeaderWaitsUntilThatHasCommitted() {
        addAFourth();
        cluster.hasClients = false;
        cluster.runFor(100);
        leader.kill();
        cluster.await("a leader", 100, () -> cluster.machines.stream().anyMatch(Machine::leads));
        cluster.machines.forEach(machine -> machine.slowDiskNanos = 100 * Scheduler.MILLISECOND);

        assertThat(ask(REMOVE, leader.id)).isEqualTo(Completion.DONE);
    }

    @Test
    void aRepeatedRequestSucceedsOnlyIfALaterEntryCommits() {
        cluster.hasClients = false;
        cluster.runFor(100);
        int entries = cluster.checker.committedCount();
        assertThat(ask(ADD, one.id)).isEqualTo(Completion.DONE);
        assertThat(cluster.checker.committedCount()).isEqualTo(entries + 1);

        cluster.dropsBarriers = true;
        assertRefused(ask(ADD, one.id), "Raft refused");
    }

    @Test
    void aLeaderThatCannotCommitChangesNothing() {
        cluster.hasClients = false;
        cluster.runFor(100);
        leader.kill();
        cluster.await("a leader", 100, () -> one.leads() || other.leads());
        one.diskStalled = true;
        other.diskStalled = true;

        assertRefused(ask(REMOVE, leader.id), "no leader just now");
    }
}
