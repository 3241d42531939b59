package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A guard that is given later adds to the earlier ones. */
class GuardsTest {
    private static final Append SALE = Append.of(Event.of("Sold", "seat:A1", "fan:ada"));
    private static final Limit SIX = Limit.atMost(6, Query.typeAndTags("Sold", "fan:ada"));

    @Test
    void clausesAddUpInOrder() {
        Clause unsold = Clause.noneEver(Query.tagged("seat:A1"));
        Clause known = Clause.noneEver(Query.ofTypes("Forgotten"));

        assertThat(SALE.onlyIf(unsold).onlyIf(known).onlyIf(Condition.NONE).condition())
                .isEqualTo(Condition.of(unsold, known));
    }

    @Test
    void limitsAddUpInOrder() {
        Limit house = Limit.atMost(10_000, Query.ofTypes("Sold"));

        assertThat(SALE.within(SIX).within(house).within(List.of()).limits()).containsExactly(SIX, house);
    }

    @Test
    void whatIsGivenBackAddsUp() {
        Limit limit = SIX.less(Query.ofTypes("Refunded")).less(Query.ofTypes("Released"));
        Rule rule = Rule.onPrefix("six", "fan:", 6, "Sold").less("Refunded").less("Released");

        assertThat(limit.change(List.of(Event.of("Refunded"), Event.of("Released"), Event.of("Noted"))))
                .isEqualTo(-2);
        assertThat(rule.returned()).containsExactly("Refunded", "Released");
    }
}
