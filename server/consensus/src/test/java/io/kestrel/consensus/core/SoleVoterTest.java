package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.MILLISECOND;
import static io.kestrel.consensus.core.ScriptedWorld.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log of n1 names it alone, and ends at entry 100. */
class SoleVoterTest {
    private static final Voters ALONE = Voters.of(List.of("n1"));
    private static final Voters TWO = Voters.of(List.of("n1", "n2"));

    private final ScriptedWorld world = new ScriptedWorld(TIMEOUT, Standing.UNCONFIRMED);

    SoleVoterTest() {
        world.voters = ALONE;
    }

    @Test
    void itListensForASecondBeforeItStands() {
        assertThat(standsWithin(990)).isFalse();
        assertThat(standsWithin(200)).isTrue();
    }

    @Test
    void itWaitsForEachNodeOnItsCommandLine() {
        world.named = List.of("n1", "n2");
        assertThat(standsWithin(5000)).isFalse();
        assertThat(world.core.soleVoter().awaited()).containsExactly("n2");

        world.tell("n2", world.status("n2", Standing.CONFIRMED, 99, TWO, ""));

        assertThat(standsWithin(200)).isTrue();
    }

    @Test
    void aSealSparesItOnlyTheWaitForVotersThatLeft() {
        world.rejoin.onSealMatched(new LogPoint(100, 1));
        world.named = List.of("n1", "n2", "n9");
        assertThat(standsWithin(5000)).isFalse();

        world.named = List.of("n1", "n2");

        assertThat(standsWithin(200)).isTrue();
    }

    @Test
    void aLaterLogOfMoreVotersHoldsItBackAfterThatNodeHasGone() {
        standsWithin(10);
        world.tell("n2", world.status("n2", Standing.CONFIRMED, 101, TWO, ""));
        standsWithin(100);
        world.tell("n2", null);

        assertThat(standsWithin(5000)).isFalse();
        assertThat(world.core.soleVoter().laterVoters()).isEqualTo(TWO);
    }

    @Test
    void entriesThatItSentToANewcomerAndLostUnsyncedDoNot() {
        standsWithin(10);
        world.tell("n2", world.status("n2", Standing.CONFIRMED, 101, ALONE, ""));

        assertThat(standsWithin(1500)).isTrue();
    }

    @Test
    void anotherLeadersCommitEndsItsTrustOnlyIfItsLogLacksIt() {
        world.rejoin.raiseTo(Standing.CONFIRMED);
        world.core.onHeartbeat(new Heartbeat("n2", "n1", 1, 100, false));
        world.core.tick();
        assertThat(world.rejoin.hasForfeited()).isFalse();

        world.core.onHeartbeat(new Heartbeat("n2", "n1", 2, 100, false));
        world.core.tick();

        assertThat(world.rejoin.standing()).isEqualTo(Standing.LOST_DATA);
    }

    @Test
    void itFollowsAnotherLeaderOnlyOnceItIsNoLongerTrusted() {
        world.rejoin.raiseTo(Standing.CONFIRMED);
        assertThat(world.rejoin.mayTakeEntriesAlone(2, world.lastEntry())).isFalse();

        world.core.onHeartbeat(new Heartbeat("n2", "n1", 2, 0, false));

        assertThat(world.rejoin.standing()).isEqualTo(Standing.UNCONFIRMED);
        assertThat(world.rejoin.mayTakeEntriesAlone(2, world.lastEntry())).isTrue();
    }

    @Test
    void noNodeStandsWhileItsLogIsDisputed() {
        world.disputed = true;
        assertThat(standsWithin(5000)).isFalse();

        world.disputed = false;

        assertThat(standsWithin(200)).isTrue();
    }

    private boolean standsWithin(long millis) {
        for (long end = world.now + millis * MILLISECOND; world.now < end; world.now += 10 * MILLISECOND)
            world.core.tick();
        return world.stands > 0;
    }
}
