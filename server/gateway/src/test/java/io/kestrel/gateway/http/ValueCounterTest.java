package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.admission.RequestSize;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueCounterTest {
    @ParameterizedTest
    @ValueSource(strings = {"\u044f", "\\u044f", "\u20ac"})
    void wideTextCountsByItsLettersHoweverTheyAreSpelled(String letter) {
        var counter = new ValueCounter();

        for (byte next : ('"' + letter.repeat(1000) + "a\\\"\"").getBytes(StandardCharsets.UTF_8))
            counter.process(next);

        assertThat(counter.heldBytes()).isEqualTo(RequestSize.ofWideText(1002));
    }
}
