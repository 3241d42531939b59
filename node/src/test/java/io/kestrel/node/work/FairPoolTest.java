package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.UnavailableException;
import io.kestrel.node.Caller;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FairPoolTest {
    private final CompletableFuture<Boolean> diskAnswers = new CompletableFuture<>();
    private final FairPool pool = new FairPool("test", 4, 100, new Failures(_ -> {}));

    @AfterEach
    void stop() {
        diskAnswers.complete(true);
        pool.close();
    }

    @Test
    void aClientWhoseQueriesNeverEndTakesNeitherAllThreadsNorTheWholeQueue() {
        List<CompletableFuture<Boolean>> greedy = Stream.generate(() -> pool.submit(client(1), diskAnswers::join))
                .limit(200)
                .toList();

        assertThat(greedy.getLast()).isCompletedExceptionally();
        assertThat(pool.submit(client(2), () -> "answered")).succeedsWithin(Duration.ofSeconds(60));
    }

    @Test
    void workWhoseDeadlineHasPassedIsNeverBegun() {
        AtomicBoolean begun = new AtomicBoolean();

        assertThatThrownBy(pool.submit(Caller.within(1, Duration.ZERO), () -> begun.getAndSet(true))::join)
                .hasCauseInstanceOf(UnavailableException.class);
        assertThat(begun).isFalse();
    }

    private static Caller client(long id) {
        return Caller.within(id, Duration.ofMinutes(2));
    }
}
