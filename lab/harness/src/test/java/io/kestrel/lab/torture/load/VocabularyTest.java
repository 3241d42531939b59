package io.kestrel.lab.torture.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Event;
import org.junit.jupiter.api.Test;

class VocabularyTest {
    /** A change here would alter what recorded seeds send. */
    @Test
    void aSeedDrawsTheSameEventsAndQueries() {
        var dice = new Dice(532271250);
        var words = new Vocabulary();
        var drawn = new StringBuilder();

        for (int i = 0; i < 1_000; i++) {
            Event event = words.anyEvent(dice);
            drawn.append(event.type()).append(event.tags());
            words.anyQuery(dice)
                    .items()
                    .forEach(item -> drawn.append(item.types()).append(item.tags()));
        }

        assertThat(drawn.toString().hashCode()).isEqualTo(354668769);
    }
}
