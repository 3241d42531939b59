package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.MILLISECOND;
import static io.kestrel.consensus.core.ScriptedWorld.fit;
import static io.kestrel.consensus.core.ScriptedWorld.response;
import static io.kestrel.consensus.rejoin.Standing.CONFIRMED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ZonePreferenceTest {
    private final ScriptedWorld world = new ScriptedWorld();

    @BeforeEach
    void lead() {
        world.inLeaderZone = Set.of("n3");
        world.win();
    }

    @Test
    void theLeadGoesToThePreferredZoneAndEachFurtherTryWaitsTwiceAsLong() {
        assertThat(LongStream.generate(this::secondsUntilATry).limit(9))
                .containsExactly(30L, 60L, 120L, 240L, 480L, 960L, 1920L, 3840L, 3840L);
        assertThat(world.core.resignedTerm()).isZero();

        world.lead(3 * 3600_000, voter -> voter.equals("n3") ? null : fit());
        assertThat(secondsUntilATry()).isEqualTo(30);
    }

    @Test
    void aLeaderInThePreferredZoneStays() {
        world.inLeaderZone = Set.of("n1", "n3");
        world.lead(100_000, _ -> fit());
        assertThat(world.handOvers).isEmpty();
    }

    @Test
    void aVoterThatComesAndGoesNeverGetsTheLead() {
        for (int i = 0; i < 10; i++) {
            world.lead(25_000, _ -> fit());
            world.lead(1_000, voter -> voter.equals("n3") ? null : fit());
        }
        assertThat(world.handOvers).isEmpty();
    }

    @Test
    void neitherDoesASuspectOrALaggard() {
        for (var unwell : List.of(response(CONFIRMED, Health.SUSPECT, 100, 1), response(CONFIRMED, Health.FIT, 50, 1)))
            world.lead(100_000, voter -> voter.equals("n3") ? unwell : fit());
        assertThat(world.handOvers).isEmpty();
    }

    @Test
    void aLeaderThatStopsPrefersTheZoneToTheOldestProcess() {
        world.lead(100, voter -> response(CONFIRMED, Health.FIT, 100, voter.equals("n2") ? 9 : 1));
        world.core.retire(() -> {});
        world.answer(_ -> fit());
        assertThat(world.core.heir()).isEqualTo("n3");
    }

    /** The try fails. */
    private long secondsUntilATry() {
        long began = world.now;
        for (int i = 0; i < 50_000 && world.handOvers.isEmpty(); i++) world.lead(100, _ -> fit());
        assertThat(world.core.heir()).isEqualTo("n3");
        world.handOvers.removeFirst().accept(new Completion.TryLater("it did not take over"));
        return (world.now - began) / (1000 * MILLISECOND);
    }
}
