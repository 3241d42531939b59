package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.api.Caller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongWalksTest {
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
