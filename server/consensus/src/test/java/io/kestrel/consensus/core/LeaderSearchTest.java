package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.MILLISECOND;
import static io.kestrel.consensus.core.ScriptedWorld.TIMEOUT;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderSearchTest {
    private static final Voters WITHOUT_IT = Voters.of(List.of("n2", "n3"));

    private final ScriptedWorld world = new ScriptedWorld();
    private final VoterCore core = world.core;

    private void follow(String leader) {
        core.onHeartbeat(new Heartbeat(leader, "n1", 1, 0, false));
        core.tick();
    }

    private void tickAfter(long millis) {
        world.now += millis * MILLISECOND;
        core.tick();
    }

    @Test
    void aLeaderThatDiesBeforeTheNextTickIsNotWaitedForEither() {
        var patient = new ScriptedWorld(1000 * TIMEOUT, CONFIRMED);
        patient.voters = Voters.of(List.of("n0", "n1", "n2"));
        patient.core.onHeartbeat(new Heartbeat("n0", "n1", 1, 100, false));
        patient.core.onDisconnected("n0");

        for (int tick = 0; tick < 100 && patient.stands == 0; tick++) {
            patient.now += 10 * MILLISECOND;
            patient.core.tick();
            if (patient.asked.containsKey("n2")) patient.tell("n2", patient.doubter("n2"));
        }

        assertThat(patient.stands).isPositive();
    }

    @Test
    void itStandsOnTheAnswerThatDecidesAndOnlyOnce() {
        core.tick();
        world.tell("n2", world.doubter("n2"));
        assertThat(world.stands).as("n3 may be better placed").isZero();
        world.tell("n3", world.doubter("n3"));
        assertThat(world.stands).isOne();

        tickAfter(10);
        assertThat(world.stands).isOne();
    }

    @Test
    void itStandsAtATickIfNoMoreAnswersCome() {
        core.tick();
        world.tell("n2", world.doubter("n2"));
        tickAfter(10);
        assertThat(world.stands).isOne();
    }

    @Test
    void anAnswerFromAnotherNodeIsIgnored() {
        core.tick();
        world.tell("n2", world.doubter("n3"));
        world.tell("n3", world.doubter("n3"));
        assertThat(world.poller.latest()).containsOnlyKeys("n3");
    }

    @Test
    void aLeaderThatIsHeardWhileAnswersAreOnTheirWayIsNotDeposed() {
        core.tick();
        core.onHeartbeat(new Heartbeat("n3", "n1", 1, 0, false));
        world.tell("n2", world.status("n2", CONFIRMED, 100, WITHOUT_IT, "n3"));
        assertThat(core.isRemoved()).isFalse();
    }

    @Test
    void doubtsFromBeforeThisNodeLostItsLeaderDoNotCount() {
        follow("n3");
        world.tell("n2", world.doubter("n2"));
        core.onDisconnected("n3");
        tickAfter(10);
        tickAfter(10);
        assertThat(world.stands).isZero();

        world.tell("n2", world.doubter("n2"));
        assertThat(world.stands).isOne();
    }

    @Test
    void norDoThoseThatWereLongOnTheirWay() {
        core.tick();
        world.now += 3 * TIMEOUT + 1;
        world.tell("n2", world.doubter("n2"));
        world.tell("n3", world.doubter("n3"));
        assertThat(world.stands).isZero();
    }

    @Test
    void aWaitForABetterPeerBeginsAgainAfterAnElection() {
        PeerStatus better = world.status("n2", CONFIRMED, 101, world.voters, "");
        for (int round = 0; round < 2; round++) {
            tickAfter(600);
            world.tell("n2", better);
            world.tell("n3", world.doubter("n3"));
            assertThat(world.stands).isZero();
            core.onElection();
            core.tick();
            List.copyOf(world.asked.keySet()).forEach(peer -> world.tell(peer, null));
        }
    }

    @Test
    void theLostLeaderIsStillNotWaitedForAfterAnElectionThatFailed() {
        follow("n3");
        world.tell("n2", null);
        core.onElection();
        core.tick();
        tickAfter(300);
        world.tell("n2", world.doubter("n2"));
        assertThat(world.stands).isOne();
    }

    @Test
    void onlyAConfirmedPeerThatFollowsALeaderAndIsNotBehindShowsARemoval() {
        for (PeerStatus doubtful : List.of(
                world.status("n2", SEALED, 100, WITHOUT_IT, "n3"),
                world.status("n2", CONFIRMED, 100, WITHOUT_IT, ""),
                world.status("n2", CONFIRMED, 99, WITHOUT_IT, "n3"))) {
            world.rejoin.raiseFloor(new LogPoint(101, 1));
            tickAfter(10);
            world.tell("n2", doubtful);
            assertThat(core.isRemoved()).isFalse();
        }
        tickAfter(10);
        world.tell("n2", world.status("n2", CONFIRMED, 100, WITHOUT_IT, "n3"));
        assertThat(core.isRemoved()).isTrue();
    }

    @Test
    void aFollowerReachesAFitMajorityOnlyThroughConfirmedPeersThatAnsweredLately() {
        follow("n3");
        world.tell("n2", world.status("n2", SEALED, 100, world.voters, "n3"));
        assertThat(reachesFitMajorityAfter(500)).isFalse();
        world.tell("n2", world.status("n2", CONFIRMED, 100, world.voters, "n3"));
        assertThat(reachesFitMajorityAfter(400)).isTrue();
        assertThat(reachesFitMajorityAfter(400)).isTrue();
        assertThat(reachesFitMajorityAfter(10)).isFalse();
    }

    private boolean reachesFitMajorityAfter(long millis) {
        tickAfter(millis);
        return core.onHeartbeat(new Heartbeat("n3", "n1", 1, 0, false)).reachesFitMajority();
    }
}
