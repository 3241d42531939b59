package io.kestrel.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReadIndexBatcherTest {
    @Test
    void callersShareTheNextRoundAndNeverOneThatHasBegun() {
        List<Consumer<Completion>> begun = new ArrayList<>();
        List<Completion> first = new ArrayList<>();
        List<Completion> later = new ArrayList<>();
        ReadIndexBatcher rounds = new ReadIndexBatcher(begun::add);

        rounds.join(first::add);
        rounds.join(later::add);
        rounds.join(later::add);
        begun.getFirst().accept(new Completion.Succeeded(1));

        assertThat(first).containsExactly(new Completion.Succeeded(1));
        assertThat(later).isEmpty();
        begun.getLast().accept(new Completion.Succeeded(2));
        assertThat(later).containsExactly(new Completion.Succeeded(2), new Completion.Succeeded(2));
        assertThat(begun).hasSize(2);
    }
}
