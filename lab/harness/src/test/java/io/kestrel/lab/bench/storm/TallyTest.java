package io.kestrel.lab.bench.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Outcome;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import org.junit.jupiter.api.Test;

class TallyTest {
    @Test
    void aQueueIsInOrderAndItsReverseIsNot() {
        assertThat(served(0, 1).servedInOrder()).isEqualTo(1);
        assertThat(served(3, 2).servedInOrder()).isEqualTo(0);
        assertThat(served(1, 0).servedInOrder()).isEqualTo(0.8);
    }

    @Test
    void onlyTheConflictsOfThoseWhoBoughtCountAsAttempts() {
        Tally tally = served(0, 1);
        tally.add(2, new Outcome.Declined<>("used up", Position.of(2), 7));

        assertThat(tally.attemptsPerSale()).isEqualTo(2);
        assertThat(tally.conflicts()).isEqualTo(9);
        assertThat(tally.unanswered()).isEqualTo(1);
        assertThat(tally.allAnsweredSeconds()).isInfinite();
    }

    /** Of four buyers, these bought, in this order and after one conflict each. */
    private static Tally served(int... buyers) {
        Tally tally = new Tally(4);
        for (int i = 0; i < buyers.length; i++) {
            Position at = Position.of(i + 1L);
            tally.add(buyers[i], new Outcome.Accepted<>(new AppendResult.Committed(at, at, false), 1));
        }
        return tally;
    }
}
