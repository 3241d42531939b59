package io.kestrel.sequencer.turns;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** However lines open and close, and whoever is taken for a retry, no attempt is deferred for ever. */
class TurnsLivenessTest {
    private static final long MILLI = 1_000_000;
    private static final long[] PAUSES = {MILLI, MILLI, MILLI, 20 * MILLI, 600 * MILLI};
    private static final Contest SHOW = Contest.over(new Query.Item(List.of(), List.of("show:3")));

    @Test
    void everyAttemptProceedsInTheEnd() {
        assertThat(IntStream.range(0, 100_000).filter(seed -> new Walk(seed).attemptsLeftDeferred() > 0))
                .as("seeds that leave an attempt deferred")
                .isEmpty();
    }

    private static final class Walk {
        private final Turns<String> turns = new Turns<>(100, _ -> {});
        private final List<Attempt> proceeding = new ArrayList<>();
        private final Random random;
        private final int steps;
        private long now;
        private long head;
        private int deferred;

        Walk(int seed) {
            random = new Random(seed);
            steps = 6 + seed % 60;
        }

        int attemptsLeftDeferred() {
            for (int step = 0; step < steps; step++) step();
            for (int tick = 0; tick < 200; tick++) {
                now += 50 * MILLI;
                while (!proceeding.isEmpty()) turns.onJudged(proceeding.removeFirst(), false, now);
                turns.tick(now);
            }
            return deferred;
        }

        private void step() {
            now += PAUSES[random.nextInt(PAUSES.length)];
            turns.tick(now);
            Sender sender = new Sender(random.nextInt(3), 1000L * (1 + random.nextInt(3)));
            if (!proceeding.isEmpty() && random.nextBoolean())
                judge(proceeding.remove(random.nextInt(proceeding.size())));
            else if (turns.hot().isEmpty())
                turns.onLoss(new Loss(SHOW, ++head, sender), null, now + 1900 * MILLI, "", now);
            else attempt(sender);
        }

        private void judge(Attempt attempt) {
            int outcome = random.nextInt(4);
            if (outcome < 2) turns.onJudged(attempt, outcome == 0, now);
            else turns.onLoss(new Loss(SHOW, ++head, attempt.sender), attempt, now + 1900 * MILLI, "", now);
        }

        private void attempt(Sender sender) {
            Attempt[] attempt = new Attempt[1];
            attempt[0] = new Attempt(SHOW, sender, () -> {
                deferred--;
                proceeding.add(attempt[0]);
            });
            deferred++;
            turns.onAttempt(attempt[0], now);
        }
    }
}
