package io.kestrel.sequencer.turns;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Query;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContestNameTest {
    @Test
    void aWideClauseHasAShortName() {
        List<String> types =
                IntStream.range(0, 28).mapToObj(i -> i + "x".repeat(1000)).toList();
        assertThat(Contest.over(new Query.Item(types, List.of())).name())
                .startsWith("type 0xxx")
                .hasSizeLessThan(300);
        assertThat(Contest.over(new Query.Item(List.of(), List.of("b", "a"))).name())
                .isEqualTo("a & b");
    }
}
