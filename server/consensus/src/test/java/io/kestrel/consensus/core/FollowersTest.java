package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.TIMEOUT;
import static io.kestrel.consensus.core.ScriptedWorld.response;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static io.kestrel.consensus.rejoin.Standing.SEALED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Standing;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FollowersTest {
    private final ScriptedWorld world = new ScriptedWorld();
    private final Followers followers = new Followers(world.env, world.win());

    private void hear(String peer, Standing standing, long durableIndex, long uptime) {
        followers.send(peer, 0, _ -> {});
        world.answer(_ -> response(standing, Health.FIT, durableIndex, uptime));
    }

    private @Nullable String best() {
        return followers.bestSuccessor(_ -> true);
    }

    @Test
    void ofThoseThatKeepUpTheOldestProcessSucceeds() {
        hear("n2", CONFIRMED, 100, 1);
        hear("n3", CONFIRMED, 84, 2);
        assertThat(best()).isEqualTo("n3");

        hear("n3", CONFIRMED, 83, 2);
        assertThat(best()).isEqualTo("n2");
    }

    @Test
    void unlessItHasBeenSilentLately() {
        hear("n3", CONFIRMED, 100, 2);
        world.now += TIMEOUT / 4;
        hear("n2", CONFIRMED, 100, 1);
        assertThat(best()).isEqualTo("n3");

        world.now++;
        assertThat(best()).isEqualTo("n2");
    }

    @Test
    void neitherALearnerNorAnUnconfirmedVoterSucceeds() {
        hear("n4", CONFIRMED, 100, 1);
        hear("n2", SEALED, 100, 1);
        assertThat(best()).isNull();
    }

    @Test
    void aLearnerThatHasBecomeAVoterGetsOneHeartbeat() {
        followers.addLearner("n3");
        followers.sendToAll(0, false);
        assertThat(world.sent).hasSize(2);
    }
}
