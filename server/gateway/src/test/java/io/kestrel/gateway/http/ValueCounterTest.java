package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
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

    @ParameterizedTest
    @ValueSource(strings = {"0", "[]", "{}", "\"]\"", "[[true,null]]"})
    void theValuesOfAnEventsDataAreFree(String value) {
        String event = "{\"data\" : [%s], \"tags\": [\"a\", \"b\"]}";

        assertThat(heldBy(event.formatted((value + ",").repeat(1000) + value))).isEqualTo(heldBy(event.formatted("")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"data\":[[\"[\"]],\"tags\":[%s]}",
                "{\"data\":{\"data\":{}},\"tags\":[%s]}",
                "{\"data\":\"data\",\"tags\":[%s]}",
                "{\"data\":null,\"tags\":[%s]}",
                "{\"metadata\":{%s}}",
                "[\"data\",[%s]]",
                "[{\"type\":\"data\"},{\"tags\":[%s]}]"
            })
    void valuesBesideTheDataAreNot(String body) {
        assertThat(heldBy(body.formatted("\"a\",".repeat(1000)))).isGreaterThan(Charge.ofFields(1000));
    }

    @Test
    void norAreTheNamesInIt() {
        assertThat(heldBy("{\"data\":{" + "\"a\":0,".repeat(1000) + "}}")).isGreaterThan(Charge.ofFields(1000));
    }

    private static long heldBy(String json) {
        var counter = new ValueCounter();
        for (byte next : json.getBytes(StandardCharsets.UTF_8)) counter.process(next);
        return counter.heldBytes();
    }
}
