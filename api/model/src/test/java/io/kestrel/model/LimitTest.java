package io.kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LimitTest {
    @Test
    void itsTagIsTheFirstThatEveryItemHas() {
        assertThat(tagOf(Query.tagged("a", "b"))).isEqualTo("a");
        assertThat(tagOf(Query.tagged("a", "b", "c").or(Query.tagged("c", "b"))))
                .isEqualTo("b");
        assertThat(tagOf(Query.tagged("a").or(Query.tagged("b")))).isEmpty();
        assertThat(tagOf(Query.ofTypes("Sold"))).isEmpty();
    }

    /** The store asks in its serial step. With so many tags, comparing each with each would take a quarter of an hour. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void findingItsTagDoesNotCompareEveryPair() {
        List<String> tags = IntStream.range(1_000_000, 1_600_000)
                .mapToObj(Integer::toString)
                .toList();
        assertThat(tagOf(Query.of(new Query.Item(List.of(), tags)).or(Query.tagged("1599999"))))
                .isEqualTo("1599999");
    }

    private static String tagOf(Query taken) {
        return Limit.atMost(1, taken).tag();
    }
}
