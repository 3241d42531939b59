package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.MILLISECOND;
import static io.kestrel.consensus.core.ScriptedWorld.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** n1 has rebooted, and its log ends at entry 100. It would be elected, but for a node that calls it. */
class RecentCallersTest {
    private static final Voters LATER = Voters.of(List.of("n1", "n2", "n4"));
    private static final Incarnation CALLER = new Incarnation(77, Standing.UNCONFIRMED);

    private final ScriptedWorld world = new ScriptedWorld(TIMEOUT, Standing.UNCONFIRMED);

    RecentCallersTest() {
        world.history = new UUID(1, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterVoterIsHeardThoughAnotherProcessAnswersToItsId(boolean alone) {
        begin(alone);

        world.core.onAskedForStatusBy(caller("n2", 200, LATER));

        assertThat(standsWithin(5000)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallerThatHasYetToReadItsLogIsAwaited(boolean alone) {
        begin(alone);

        world.core.onAskedForStatusBy(PeerStatus.withoutLog("n4", CALLER, world.profile(), Health.FIT));

        assertThat(standsWithin(5000)).isFalse();
        world.core.onAskedForStatusBy(caller("n4", 0, Voters.NONE));
        assertThat(standsWithin(2000)).isTrue();
    }

    private void begin(boolean alone) {
        if (alone) world.voters = Voters.of(List.of("n1"));
        assertThat(standsWithin(700)).isFalse();
    }

    private PeerStatus caller(String id, long lastIndex, Voters voters) {
        return new PeerStatus(id, CALLER, world.profile(), 1, new LogPoint(lastIndex, 1), voters, "", true, Health.FIT);
    }

    /** Meanwhile n2 and n3 answer with the same log. */
    private boolean standsWithin(long millis) {
        for (long end = world.now + millis * MILLISECOND; world.now < end; world.now += 10 * MILLISECOND) {
            world.core.tick();
            for (String peer : List.copyOf(world.asked.keySet()))
                world.tell(peer, world.status(peer, Standing.UNCONFIRMED, 100, world.voters, ""));
        }
        return world.stands > 0;
    }
}
