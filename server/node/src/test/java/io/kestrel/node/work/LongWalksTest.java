package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongWalksTest {
    private static final long ONE_TOKEN = 1L << 60;
    private static final long OTHER_TOKEN = 2L << 60;

    private final LongWalks walks = new LongWalks(1, 16);
    private final AtomicInteger othersTurns = new AtomicInteger();

    @Test
    void oneWalkGetsAsMuchOfTheCoreAsAllTheOthersTogetherAndNoMore() throws InterruptedException {
        try (LongWalks.Walk first = walkOf(0)) {
            first.pause();
            List<Thread> others = IntStream.rangeClosed(1, 3)
                    .mapToObj(client -> Thread.ofPlatform().daemon().start(() -> takeOneTurn(client)))
                    .toList();
            while (!others.stream().allMatch(other -> other.getState() == Thread.State.TIMED_WAITING)) Thread.sleep(1);

            first.pause();
            first.pause();
            assertThat(othersTurns).hasValue(0);

            first.pause();
            assertThat(othersTurns).hasValue(3);
        }
    }

    @Test
    void aTokenThatHoldsEveryPlaceGivesUpHalfOfThemButNotThePreferredOne() {
        // With a core for each, so that one thread can play them all.
        var roomy = new LongWalks(64, 16);
        List<LongWalks.Walk> endless = walksOf(roomy, ONE_TOKEN, 16);
        assertThat(endless).allMatch(LongWalksTest::goesOn);
        assertThat(walksOf(roomy, ONE_TOKEN, 17).getLast()).matches(walk -> !goesOn(walk));

        List<LongWalks.Walk> others = walksOf(roomy, OTHER_TOKEN, 16).stream()
                .filter(LongWalksTest::goesOn)
                .toList();

        assertThat(others).hasSize(8);
        assertThat(endless.stream().filter(LongWalksTest::goesOn)).containsExactlyElementsOf(endless.subList(0, 8));
        assertThat(walksOf(roomy, ONE_TOKEN, 16)).noneMatch(LongWalksTest::goesOn);
        assertThat(others).allMatch(LongWalksTest::goesOn);
    }

    /** Each has a connection of its own. */
    private static List<LongWalks.Walk> walksOf(LongWalks walks, long token, int count) {
        return IntStream.range(0, count)
                .mapToObj(connection -> Caller.within(Caller.clientOf(token, connection), Duration.ofMinutes(2)))
                .map(caller -> walks.new Walk(caller, () -> {}))
                .toList();
    }

    private static boolean goesOn(LongWalks.Walk walk) {
        try {
            walk.pause();
            return true;
        } catch (UnavailableException _) {
            return false;
        }
    }

    private void takeOneTurn(int client) {
        try (LongWalks.Walk walk = walkOf(client)) {
            walk.pause();
            othersTurns.incrementAndGet();
        }
    }

    private LongWalks.Walk walkOf(int client) {
        return walks.new Walk(Caller.within(client, Duration.ofMinutes(2)), () -> {});
    }
}
