package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FlushPaceTest {
    private static final int STEPS = 1 << 20;

    private double nextPartFull;
    private long nowNanos;
    private int rests;
    private final FlushPace pace = new FlushPace(STEPS, () -> nextPartFull, () -> nowNanos, _ -> rests++);

    @Test
    void itRestsOnlyWhileItIsAheadOfTheNextPart() {
        nextPartFull = 0.5;
        work(STEPS / 2);
        assertThat(rests).isZero();

        work(STEPS / 4);
        assertThat(rests).isPositive();

        rests = 0;
        nextPartFull = 1;
        work(STEPS / 4);
        assertThat(rests).isZero();
    }

    @Test
    void itEndsThoughTheNextPartNeverFills() {
        work(STEPS);
        assertThat(rests).isBetween(1, 3 * STEPS / 1024);
    }

    @Test
    void helpersNeverRest() {
        CompletableFuture.runAsync(() -> work(STEPS), task -> new Thread(task).start())
                .join();
        assertThat(rests).isZero();
    }

    private void work(int steps) {
        for (int step = 0; step < steps; step += 1024) {
            nowNanos += 1_000_000;
            pace.step(1024);
        }
    }
}
