package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadIndexPacerTest {
    private static final long ROUND_TRIP_NANOS = 150_001;

    private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
    private long now;
    private int rounds;
    /** A round answers with the time at which it began. */
    private final ReadIndexPacer<Long> pacer =
            new ReadIndexPacer<>(this::round, () -> now, nanos -> task -> after(nanos, task));

    @Test
    void aLoneCallerNeverWaits() {
        assertThatCallsInTurnDoNotWait();
    }

    private void assertThatCallsInTurnDoNotWait() {
        for (int call = 0; call < 100; call++) {
            long asked = now;
            CompletableFuture<Long> answer = pacer.join();
            pass(ROUND_TRIP_NANOS);
            assertThat(answer).isCompletedWithValue(asked);
        }
    }

    @Test
    void aCrowdSharesOneRoundInEachGapAndNobodyIsAnsweredByAnEarlierOne() {
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (; now < 100 * ReadIndexPacer.GAP_NANOS; pass(70_000)) {
            long asked = now;
            waits.add(pacer.join().thenApply(began -> began - asked));
        }
        pass(3 * ReadIndexPacer.GAP_NANOS);

        assertThat(waits).allSatisfy(wait -> assertThat(wait.getNow(-1L)).isBetween(0L, ReadIndexPacer.GAP_NANOS));
        assertThat(rounds).isBetween(100, 102);
        assertThatCallsInTurnDoNotWait();
    }

    private CompletableFuture<Long> round() {
        rounds++;
        long began = now;
        var answer = new CompletableFuture<Long>();
        after(ROUND_TRIP_NANOS, () -> answer.complete(began));
        return answer;
    }

    private void after(long nanos, Runnable task) {
        timers.computeIfAbsent(now + nanos, _ -> new ArrayList<>()).add(task);
    }

    private void pass(long nanos) {
        long end = now + nanos;
        while (!timers.isEmpty() && timers.firstKey() <= end) {
            now = timers.firstKey();
            Objects.requireNonNull(timers.remove(now)).forEach(Runnable::run);
        }
        now = end;
    }
}
