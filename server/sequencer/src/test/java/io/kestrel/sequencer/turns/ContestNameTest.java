package io.kestrel.sequencer.turns;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Query;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContestNameTest {
    @Test
    void aContestKeepsNoneOfAWideClauseAndYetTellsItFromAnother() {
        String start = "x".repeat(1000);
        List<String> types = new ArrayList<>(List.of(start, start + "1"));
        var last = new WeakReference<>(types.getLast());
        Contest contest = Contest.over(new Query.Item(List.copyOf(types), List.of()));
        Contest other = Contest.over(new Query.Item(List.of(start, start + "2"), List.of()));
        types.clear();

        for (int collections = 0; collections < 10 && !last.refersTo(null); collections++) System.gc();

        assertThat(last.refersTo(null)).as("the clause has been collected").isTrue();
        assertThat(contest).isNotEqualTo(other);
    }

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
