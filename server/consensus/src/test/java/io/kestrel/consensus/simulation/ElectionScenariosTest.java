package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.core.VoterCore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Elections and fresh reads, one fault at a time. Times are simulated, and so exact. */
class ElectionScenariosTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, 3);
    private final Machine leader = cluster.leader();
    private final Machine one = cluster.followers().getFirst();
    private final Machine other = cluster.followers().getLast();

    @Test
    void aKilledLeaderIsReplacedAtOnceAndInOneTerm() {
        leader.kill();

        assertThat(cluster.await("a leader", 1000, () -> one.leads() || other.leads()))
                .isLessThan(25);
        assertThat(cluster.leader().running().raft.term()).isEqualTo(2);
    }

    @Test
    void aSilentLeaderIsReplacedAfterTheElectionTimeout() {
        leader.cutPower();

        assertThat(cluster.await("a leader", 1000, () -> one.leads() || other.leads()))
                .isBetween(550L, 650L);
    }

    @Test
    void aLeaderThatHearsNobodyTellsThemThatItResigns() {
        Ailment.DEAF.strike(leader, cluster);

        assertThat(cluster.await("it to resign", 2000, () -> !leader.leads())).isBetween(850L, 950L);
        assertThat(cluster.await("a leader", 1000, () -> one.leads() || other.leads()))
                .isLessThan(40);
        assertThat(leader.running().raft.leadingTerm()).isZero();
        assertThat(leader.running().core.knownLeader()).isNotEqualTo(leader.id);
    }

    @Test
    void aFollowerThatWakesFromAPauseBlamesNobody() {
        one.running().pause();
        cluster.runFor(5000);
        one.running().resume();
        cluster.runFor(2000);

        assertThat(cluster.countNotes("stands")).isOne();
        assertThat(one.running().core.knownLeader()).isEqualTo(leader.id);
    }

    /**
     * Each has lost the leader, but not at the same time. The leader may hand over by itself, if the call that the first cut
     * lost holds commits up for long enough.
     */
    @Test
    void anOldDoubtIsNoSupport() {
        Seeds.of(50).forEach(seed -> {
            var seeded = SimulatedCluster.of(seed, 3);
            Machine first = seeded.leader();
            List<Machine> followers = seeded.followers();
            seeded.network.cutOneWay(first, followers.getFirst());
            seeded.runFor(1500);
            seeded.network.mend();
            seeded.network.cutOneWay(first, followers.getLast());

            seeded.time.runUntil(
                    () -> seeded.countNotes("appends wait and none commits") > 0, 1500 * Scheduler.MILLISECOND);

            assertThat(seeded.countNotes("stands")).isOne();
        });
    }

    @Test
    void electionsWaitLongerEachTimeUntilSlowVotesCanArrive() {
        one.extraDelayNanos = 250 * Scheduler.MILLISECOND;
        other.extraDelayNanos = 250 * Scheduler.MILLISECOND;
        leader.kill();

        assertThat(cluster.await("a leader", 10_000, () -> one.leads() || other.leads()))
                .isLessThan(4000);
    }

    @Test
    void anIdleClusterSendsLittle() {
        cluster.hasClients = false;
        cluster.runFor(100);
        long heartbeats = cluster.heartbeats;
        long polls = cluster.polls;
        long entries = cluster.checker.committedCount();

        cluster.runFor(10_000);

        assertThat(cluster.heartbeats - heartbeats)
                .as("20 a second to each follower")
                .isEqualTo(400);
        assertThat(cluster.polls - polls)
                .as("2 a second from each node to each other")
                .isEqualTo(120);
        assertThat(cluster.checker.committedCount()).isEqualTo(entries);
        assertThat(cluster.countNotes("stands")).isOne();
    }

    @Test
    void aNodeWithNoLeaderPollsAtEveryTickForASecondAndThenLess() {
        leader.kill();
        one.kill();
        cluster.runFor(100);
        long first = cluster.polls;
        cluster.runFor(500);
        long second = cluster.polls;
        cluster.runFor(1000);
        long third = cluster.polls;
        cluster.runFor(500);

        assertThat(second - first).isEqualTo(100);
        assertThat(cluster.polls - third).isEqualTo(20);
    }

    @Test
    void followersHearOfTheLastCommitAtOnce() {
        cluster.hasClients = false;
        cluster.runFor(100);
        for (int sale = 0; sale < 10; sale++) {
            long index = leader.running().raft.lastIndex() + 1;
            leader.running().sell();
            assertThat(cluster.await(
                            "it to be applied", 100, () -> one.running().raft.appliedIndex() == index))
                    .isLessThan(9);
        }
    }

    @Test
    void aRestartedProcessGetsOneBarrierAndAnotherOnlyIfThatFails() {
        cluster.hasClients = false;
        cluster.runFor(100);
        int entries = cluster.checker.committedCount();
        cluster.dropsBarriers = true;
        one.kill();
        one.start();
        cluster.runFor(500);
        assertThat(one.isConfirmed()).isFalse();

        cluster.dropsBarriers = false;
        cluster.runFor(500);

        assertThat(one.isConfirmed()).isTrue();
        assertThat(cluster.checker.committedCount()).isEqualTo(entries + 1);
    }

    @Test
    void aFreshReadNeedsOneFollowerOfTwoAndFailsWithNone() {
        assertThat(read(one)).isInstanceOf(Completion.TryLater.class);
        one.kill();
        assertThat(read(leader)).isInstanceOf(Completion.Succeeded.class);
        other.kill();
        assertThat(read(leader)).isEqualTo(new Completion.TryLater("the leader cannot reach a majority"));
    }

    @Test
    void aLeaderThatSleptThroughItsReplacementAnswersNoFreshRead() {
        leader.running().pause();
        cluster.network.isolate(leader);
        cluster.runFor(2000);
        cluster.hasClients = false;
        cluster.network.mend();

        // Before anything else can tell it.
        List<Completion> outcome = new ArrayList<>();
        leader.running().read(outcome::add);
        leader.running().resume();

        assertThat(cluster.awaitEnd(outcome)).isInstanceOf(Completion.TryLater.class);
    }

    @Test
    void aLeaderThatRetiresNamesItsHeirAndEndsOnceThatHasCommitted() {
        one.kill();
        one.start();
        cluster.awaitHealth();
        VoterCore core = leader.running().core;
        List<Completion> outcome = new ArrayList<>();

        assertThat(core.heir()).isNull();
        core.retire(() -> outcome.add(Completion.DONE));
        assertThat(core.heir()).isNull();
        assertThat(one.running().core.heir()).isNull();
        cluster.await("an heir", 10, () -> core.heir() != null);
        assertThat(core.heir()).as("it has run longer").isEqualTo(other.id);
        assertThat(outcome).isEmpty();
        cluster.await(
                "the handover",
                20,
                () -> !outcome.isEmpty() || leader.running().raft.appliedTerm() == 2);

        assertThat(outcome).hasSize(1);
        assertThat(leader.running().raft.appliedTerm()).isEqualTo(2);
        assertThat(core.heir()).isNull();
        assertThat(core.knownLeader()).isEqualTo(other.id);
    }

    @Test
    void aClosedConnectionStartsThePreVoteOnlyIfItWasTheLeaders() {
        long polls = cluster.polls;
        one.running().core.onDisconnected(other.id);
        assertThat(cluster.polls).isEqualTo(polls);

        one.running().core.onDisconnected(leader.id);
        assertThat(cluster.polls).isEqualTo(polls + 2);
    }

    @Test
    void onlyHeartbeatsOfTheLatestTermKeepALeaderAlive() {
        cluster.network.isolate(one);
        cluster.runFor(1000);
        VoterCore core = one.running().core;

        core.onEntriesFrom(leader.id, 1);
        assertThat(core.knownLeader())
                .as("entries go on while a leader's lock is stuck")
                .isNull();
        one.running().raft.hearOf(2);
        assertThat(core.onHeartbeat(new Heartbeat(leader.id, one.id, 1, 0, false))
                        .term())
                .isEqualTo(2);
        assertThat(core.knownLeader()).isNull();

        core.onEntriesFrom(other.id, 3);
        core.onHeartbeat(new Heartbeat(leader.id, one.id, 2, 0, false));
        core.onHeartbeat(new Heartbeat(other.id, one.id, 2, 0, true));
        assertThat(core.knownLeader()).isEqualTo(other.id);

        core.onHeartbeat(new Heartbeat(other.id, one.id, 3, 0, true));
        core.onHeartbeat(new Heartbeat(other.id, one.id, 3, 0, false));
        assertThat(core.knownLeader()).as("its last heartbeat overtook another").isNull();
    }

    @Test
    void eachElectionThatFailsDoublesTheWaitUpToFourTimeouts() {
        cluster.network.isolate(one);
        VoterCore core = one.running().core;
        cluster.await("it to doubt", 1000, () -> core.status().wantsLeader());

        for (long expected : List.of(300L, 600L, 1200L, 2400L, 2400L)) {
            core.onElection();
            assertThat(cluster.await("it to doubt", 5000, () -> core.status().wantsLeader()))
                    .isEqualTo(expected);
        }
    }

    @Test
    void aLeaderThatHasResignedSaysSoBeforeRaftDoes() {
        VoterCore core = leader.running().core;
        assertThat(core.resignedTerm()).isZero();
        cluster.network.isolate(leader);

        cluster.await("it to resign", 2000, () -> core.resignedTerm() == 1);

        assertThat(leader.running().raft.leadingTerm()).isOne();
        assertThat(core.status().leader()).isEmpty();
        List<Completion> outcome = new ArrayList<>();
        core.readIndex(outcome::add);
        assertThat(outcome).containsExactly(new Completion.TryLater("this node does not lead"));
    }

    @Test
    void aVoterWhoseWriteHangsOffersNoVote() {
        one.diskStalled = true;
        cluster.runFor(400);
        leader.kill();
        cluster.runFor(1500);

        assertThat(cluster.countNotes("stands")).isOne();
    }

    @Test
    void aLeaderWithNoFitSuccessorRetiresAtOnce() {
        one.cannotServe = true;
        other.cannotServe = true;
        cluster.runFor(100);
        List<Completion> outcome = new ArrayList<>();
        leader.running().core.retire(() -> outcome.add(Completion.DONE));
        assertThat(outcome).isNotEmpty();
    }

    @Test
    void aFollowerRetiresAtOnce() {
        List<Completion> outcome = new ArrayList<>();
        one.running().core.retire(() -> outcome.add(Completion.DONE));
        assertThat(outcome).isNotEmpty();
    }

    @Test
    void noHandoverBeginsTowardsANodeThatHasJustDied() {
        other.cannotServe = true;
        cluster.runFor(100);
        one.kill();
        List<Completion> outcome = new ArrayList<>();

        leader.running().core.retire(() -> outcome.add(Completion.DONE));

        assertThat(cluster.longestGapMillis(200)).isLessThan(50);
        assertThat(outcome).hasSize(1);
    }

    private Completion read(Machine machine) {
        List<Completion> outcome = new ArrayList<>();
        machine.running().read(outcome::add);
        return cluster.awaitEnd(outcome);
    }
}
