package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnyMatchTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itAgreesWithTheQuery() {
        for (int round = 0; round < 5000; round++) {
            List<Event> events = Stream.generate(() -> Event.of(name(), names(3).toArray(String[]::new)))
                    .limit(random.nextInt(200))
                    .toList();
            var query = new Query(Stream.generate(() -> new Query.Item(names(2), names(3)))
                    .limit(random.nextInt(3))
                    .toList());
            assertThat(AnyMatch.among(events, query))
                    .as("round %d", round)
                    .isEqualTo(events.stream().anyMatch(query::matches));
        }
    }

    private List<String> names(int most) {
        return Stream.generate(this::name).limit(random.nextInt(most + 1)).toList();
    }

    private String name() {
        return "n" + random.nextInt(20);
    }
}
