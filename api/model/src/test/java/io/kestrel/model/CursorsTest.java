package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Ancestor.Cause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CursorsTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long BASE = NOW * 1000;
    private static final long DAY = 86_400_000;
    private static final UUID FIRST = HistoryIds.first(NOW - DAY);
    private static final UUID SECOND = HistoryIds.first(NOW);
    private static final UUID THIRD = HistoryIds.first(NOW + DAY);
    private static final UUID PREVIOUS_RELEASES = UUID.fromString("3f1c2a9e-7b1d-8c44-9a55-0e6f7a8b9c0d");

    @Test
    void aCursorIsThePositionUntilTheFirstForkAndJumpsThere() {
        Cursors cursors = Cursors.of(SECOND, List.of(left(FIRST, Cause.RESTORE, 10, 10)));

        assertThat(cursors.cursorOf(Position.of(10))).isEqualTo(10);
        assertThat(cursors.cursorOf(Position.of(11))).isEqualTo(BASE + 1);
        assertThat(cursors.find(10)).contains(Position.of(10));
        assertThat(cursors.find(BASE)).contains(Position.of(10));
        assertThat(cursors.find(BASE + 1)).contains(Position.of(11));
        assertThat(cursors.positionOfNamed("after", 11)).isEqualTo(Position.of(11));
        assertThat(cursors.positionOfNamed("after", BASE + 1)).isEqualTo(Position.of(11));
        assertThatThrownBy(() -> cursors.positionOf("after", 11))
                .hasMessageContainingAll("11 is no cursor", SECOND.toString(), "--forget-history " + FIRST);
    }

    @Test
    void aForkBelowAnEarlierOneKeepsNoneOfItsCursors() {
        Cursors cursors =
                Cursors.of(THIRD, List.of(left(SECOND, Cause.VOUCH, 5, 12), left(FIRST, Cause.RESTORE, 5, 10)));

        assertThat(cursors.find(6)).isEmpty();
        assertThat(cursors.find(BASE)).isEmpty();
        assertThat(cursors.find(BASE + 1)).isEmpty();
    }

    @Test
    void forgettingAHistoryLetsPositionsPassUntilTheNextFork() {
        Ancestor forgotten = left(FIRST, Cause.RESTORE, 10, 10).asForgotten();
        Ancestor vouched = left(SECOND, Cause.VOUCH, 20, 22);
        Cursors later = Cursors.of(THIRD, List.of(vouched, forgotten));
        Cursors allForgotten = Cursors.of(THIRD, List.of(vouched.asForgotten(), forgotten));

        assertThat(Cursors.of(SECOND, List.of(forgotten)).find(99)).contains(Position.of(99));
        assertThat(later.find(20)).contains(Position.of(20));
        assertThat(later.find(21)).isEmpty();
        assertThat(later.find(BASE + 11)).isEmpty();
        assertThat(allForgotten.find(BASE + 12)).contains(Position.of(22));
        assertThat(allForgotten.find(BASE + 13)).isEmpty();
    }

    @Test
    void beyondALossOfThePreviousReleaseNoNumberPassesUntilItIsForgotten() {
        Ancestor restored = left(FIRST, Cause.RESTORE, 10, 10);

        assertThat(Cursors.of(PREVIOUS_RELEASES, List.of(restored)).find(10)).isPresent();
        assertThat(Cursors.of(PREVIOUS_RELEASES, List.of(restored)).find(11)).isEmpty();
        assertThat(Cursors.of(PREVIOUS_RELEASES, List.of(restored.asForgotten()))
                        .find(11))
                .contains(Position.of(11));
        assertThat(Cursors.of(PREVIOUS_RELEASES, List.of(left(FIRST, Cause.VOUCH, 10, 10)))
                        .find(11))
                .contains(Position.of(11));
        assertThat(Cursors.of(UUID.randomUUID(), List.of(restored)).find(11)).contains(Position.of(11));
    }

    @Test
    void aRefusalOffersOnlyWhatHelps() {
        Cursors cursors = Cursors.of(
                SECOND, List.of(left(PREVIOUS_RELEASES, Cause.RESTORE, 20, 20), left(FIRST, Cause.RESTORE, 10, 10)));

        assertThatThrownBy(() -> cursors.positionOf("after", 15))
                .hasMessageEndingWith("--forget-history " + FIRST)
                .hasMessageNotContaining("Send the cursor");
    }

    /** A history whose events are named by the history that committed them, and their position. */
    private record Log(UUID id, List<Ancestor> ancestors, List<String> events) {
        Cursors cursors() {
            return Cursors.of(id, ancestors);
        }

        Log forkAt(int kept, long clock) {
            UUID next = HistoryIds.after(cursors(), Position.of(kept), clock);
            List<Ancestor> all = new ArrayList<>(List.of(left(id, Cause.RESTORE, kept, kept)));
            for (Ancestor each : ancestors) {
                long shared = Math.min(kept, each.sharedThrough().value());
                all.add(left(
                        each.history(),
                        each.cause(),
                        shared,
                        each.fork().position().value()));
            }
            return new Log(next, all, new ArrayList<>(events.subList(0, kept)));
        }
    }

    @Test
    void inAnyTreeOfForksUnderAnyClocksACursorNamesOneEvent() {
        var random = new Random(1);
        for (int tree = 0; tree < 100; tree++) {
            List<Log> logs = new ArrayList<>(List.of(new Log(FIRST, List.of(), new ArrayList<>())));
            Map<Long, String> given = new HashMap<>();
            for (int fork = 0; fork < 8; fork++) {
                Log log = logs.get(logs.size() - 1);
                for (int more = random.nextInt(20); more > 0; more--)
                    log.events.add(log.id + ":" + (log.events.size() + 1));
                long last = 0;
                for (int at = 1; at <= log.events.size(); at++) {
                    long cursor = log.cursors().cursorOf(Position.of(at));
                    assertThat(cursor).isGreaterThan(last).isLessThan(1L << 53);
                    assertThat(log.cursors().find(cursor)).contains(Position.of(at));
                    assertThat(given.merge(cursor, log.events.get(at - 1), (first, again) -> first))
                            .isEqualTo(log.events.get(at - 1));
                    last = cursor;
                }
                long now = NOW + fork * 1000L;
                long[] clocks = {now, now, now - DAY, now + 365 * DAY, 0, Long.MAX_VALUE};
                Log parent = logs.get(random.nextInt(logs.size()));
                logs.add(
                        parent.forkAt(random.nextInt(parent.events.size() + 1), clocks[random.nextInt(clocks.length)]));
            }
            for (Log log : logs) {
                given.forEach((cursor, event) -> log.cursors()
                        .find(cursor)
                        .filter(at -> at.value() <= log.events.size())
                        .ifPresent(at ->
                                assertThat(log.events.get((int) at.value() - 1)).isEqualTo(event)));
            }
        }
    }

    private static Ancestor left(UUID history, Cause cause, long shared, long fork) {
        return new Ancestor(
                history,
                cause,
                new Ancestor.ForkPoint(0, Position.of(fork), ""),
                Position.of(shared),
                Ancestor.Followers.READERS,
                true);
    }
}
