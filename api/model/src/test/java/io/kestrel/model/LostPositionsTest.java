package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Ancestor.Cause;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LostPositionsTest {
    @Test
    void theyBeginAtTheEarliestLossThatThisReleaseHasSeen() {
        List<Ancestor> ancestors = List.of(
                left(LostPositions.newHistory(), Cause.RESTORE, 40),
                left(LostPositions.newHistory(), Cause.ACCEPTED_LOSS, 30),
                left(UUID.randomUUID(), Cause.VOUCH, 20),
                left(UUID.randomUUID(), Cause.RESTORE, 10));

        assertThat(LostPositions.of(LostPositions.newHistory(), ancestors))
                .contains(new LostPositions(Position.of(30)));
        assertThat(LostPositions.of(LostPositions.newHistory(), ancestors.subList(2, 4)))
                .isEmpty();
    }

    private static Ancestor left(UUID history, Cause cause, long at) {
        return new Ancestor(
                history,
                cause,
                new Ancestor.ForkPoint(0, Position.of(at), ""),
                Position.of(at),
                Ancestor.Followers.READERS,
                true);
    }
}
