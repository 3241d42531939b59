package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadRoundsTest {
    @Test
    void callersShareTheNextRoundAndNeverOneThatHasBegun() {
        List<CompletableFuture<Long>> begun = new ArrayList<>();
        ReadRounds rounds = new ReadRounds(() -> {
            begun.add(new CompletableFuture<>());
            return begun.getLast();
        });

        CompletableFuture<Long> first = rounds.join();
        CompletableFuture<Long> second = rounds.join();
        CompletableFuture<Long> third = rounds.join();
        begun.getFirst().complete(1L);

        assertThat(first).isCompletedWithValue(1L);
        assertThat(second).isNotDone();
        begun.getLast().complete(2L);
        assertThat(List.of(second, third)).allSatisfy(read -> assertThat(read).isCompletedWithValue(2L));
        assertThat(begun).hasSize(2);
    }
}
