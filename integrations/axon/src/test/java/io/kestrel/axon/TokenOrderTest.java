package io.kestrel.axon;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Cursors;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenOrderTest {
    private static final long NOW = 1_800_000_000_000L;

    /** Axon streams from the lower bound of all segments, and drops what a segment's token covers. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTokenMadeByHandTakesItsPlaceAmongTheEngines(boolean fromACursor) {
        UUID history = HistoryIds.after(Cursors.UNFORKED, Position.of(10), NOW);
        Map<UUID, Long> forks = Map.of(HistoryIds.first(NOW - 1), 10L);
        var earlier = new KestrelTrackingToken(history, 20, null, null, forks);
        var later = new KestrelTrackingToken(history, 40, null, null, forks);
        var own = new KestrelTrackingToken(history, fromACursor ? Forks.cursorOf(history, forks, 30) : 30);

        for (var bound : List.of(own.lowerBound(later), later.lowerBound(own)))
            assertThat(((KestrelTrackingToken) bound).place()).isEqualTo(30);
        assertThat(List.of(own.covers(earlier), earlier.covers(own), own.covers(later), later.covers(own)))
                .containsExactly(true, false, false, true);
        assertThat(List.of(own.upperBound(earlier), earlier.upperBound(own))).containsOnly(own);
    }

    /** A token keeps its forks in no order, and many share equally much. */
    @Test
    void aTokenCountsAsTheNodesDo() {
        var random = new Random(1);
        for (int round = 0; round < 500; round++) {
            UUID history = HistoryIds.first(NOW);
            List<Ancestor> ancestors = new ArrayList<>();
            for (int left = 1 + random.nextInt(5); left > 0; left--) {
                int kept = random.nextInt(5);
                long clock = NOW + random.nextInt(2000) - 1000;
                UUID child = HistoryIds.after(Cursors.of(history, ancestors), Position.of(kept), clock);
                ancestors.replaceAll(each -> ancestor(
                        each.history(), Math.min(kept, each.sharedThrough().value())));
                ancestors.addFirst(ancestor(history, kept));
                history = child;
            }
            Map<UUID, Long> forks = new HashMap<>();
            ancestors.forEach(
                    each -> forks.put(each.history(), each.sharedThrough().value()));

            for (int position = 0; position < 7; position++) {
                long cursor = Cursors.of(history, ancestors).cursorOf(Position.of(position));
                assertThat(Forks.cursorOf(history, forks, position))
                        .as("%s", ancestors)
                        .isEqualTo(cursor);
                assertThat(Forks.positionOf(history, forks, cursor)).isEqualTo(position);
            }
        }
    }

    private static Ancestor ancestor(UUID history, long shared) {
        var fork = new Ancestor.ForkPoint(0, Position.of(shared), "");
        return new Ancestor(history, Ancestor.Cause.RESTORE, fork, fork.position(), Ancestor.Followers.READERS, true);
    }
}
