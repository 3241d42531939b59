package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
    @Test
    void deadlinesAreKeptAfterAPauseInTheMiddleOfASweep() {
        var nowNanos = new AtomicLong();
        var call = new CompletableFuture<Void>();
        try (var deadlines = new Deadlines(NodeEnvironment.SYSTEM, nowNanos::get, call::completeExceptionally)) {
            deadlines.watch(_ -> {
                deadlines.after(Duration.ofSeconds(2), () -> call.complete(null));
                nowNanos.addAndGet(Duration.ofHours(1).toNanos());
                return true;
            });

            assertThat(call).succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
