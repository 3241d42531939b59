package io.kestrel.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.work.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PauseWatchTest {
    private final List<CompletableFuture<Boolean>> questions = new ArrayList<>();
    private long nowNanos;
    private final PauseWatch watch = new PauseWatch(() -> nowNanos, () -> {
        questions.add(new CompletableFuture<>());
        return questions.getLast();
    });

    @Test
    void aNodeThatKeepsRunningAsksNothing() {
        for (int tick = 0; tick < 100; tick++) tickAfter(100);

        assertThat(watch.hasJustWoken()).isFalse();
        assertThat(questions).isEmpty();
    }

    @Test
    void aPauseShowsBeforeTheNextTickAndUntilALeaderHasAnswered() {
        nowNanos += TimeUnit.SECONDS.toNanos(5);
        assertThat(watch.hasJustWoken()).isTrue();

        tickAfter(0);
        questions.getLast().completeExceptionally(Unavailable.noLeader());
        assertThat(watch.hasJustWoken()).isTrue();
        tickAfter(100);
        assertThat(watch.hasJustWoken()).isTrue();

        questions.getLast().complete(true);
        assertThat(watch.hasJustWoken()).isFalse();
    }

    @Test
    void theAnswerToAQuestionFromBeforeTheLastPauseShowsNothing() {
        tickAfter(5000);
        tickAfter(5000);

        questions.getFirst().complete(true);

        assertThat(watch.hasJustWoken()).isTrue();
    }

    private void tickAfter(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        watch.tick();
    }
}
