package io.kestrel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.TagSummary;
import io.kestrel.index.api.TagSummary.Outcome;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.query.LayeredView;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Holds a tag's summaries against a plain scan. */
final class SummaryCheck {
    private SummaryCheck() {}

    static void require(IndexView whole, History history, String tag, long after) {
        byte[] slice = ("<" + tag + ">").getBytes(UTF_8);
        var summary = new TagSummary();
        var all = history.positionsByType(tag, 0, whole.head());
        var recent = history.positionsByType(tag, after, whole.head());
        for (boolean mayRead : List.of(false, true)) {
            IndexView view = mayRead ? whole : whole.withoutFileReads();
            if (isFilled(view.countByType(slice, 1, slice.length - 2, summary), mayRead, view, all)) {
                assertThat(summary.size()).as(tag).isEqualTo(all.size());
                for (int row = 0; row < summary.size(); row++)
                    assertThat(all.get(summary.type(row))).as(tag).hasSize((int) summary.count(row));
            }
            if (isFilled(view.summarizeAfter(after, slice, 1, slice.length - 2, summary), mayRead, view, all))
                requireRows(summary, recent, false, tag);
            if (isFilled(view.summarizeLatest(after, slice, 1, slice.length - 2, summary), mayRead, view, all)) {
                long since = IntStream.range(0, summary.size())
                        .mapToLong(row -> summary.last(row) - 1)
                        .min()
                        .orElse(after);
                assertThat(since).as(tag).isGreaterThanOrEqualTo(after);
                requireRows(summary, history.positionsByType(tag, since, whole.head()), false, tag);
            }
            if (isFilled(view.summarize(slice, 1, slice.length - 2, summary), mayRead, view, all))
                requireRows(summary, all, true, tag);
        }
    }

    private static boolean isFilled(Outcome outcome, boolean mayRead, IndexView view, Map<String, List<Long>> all) {
        if (mayRead) assertThat(outcome).isNotEqualTo(Outcome.NEEDS_DISK);
        if (outcome == Outcome.NEEDS_QUERY)
            assertThat(all.keySet())
                    .anyMatch(type -> ((LayeredView) view).typeCodes().codeOf(type) == TypeCodes.UNCODED);
        return outcome == Outcome.FILLED;
    }

    private static void requireRows(TagSummary summary, Map<String, List<Long>> expected, boolean counts, String tag) {
        assertThat(summary.size()).as(tag).isEqualTo(expected.size());
        assertThat(summary.last())
                .as(tag)
                .isEqualTo(expected.values().stream()
                        .mapToLong(List::getLast)
                        .max()
                        .orElse(0));
        expected.forEach((type, positions) -> {
            byte[] name = type.getBytes(UTF_8);
            int row = summary.rowOf(name, 0, name.length);
            assertThat(summary.type(row)).isEqualTo(type);
            assertThat(summary.last(row)).as(tag).isEqualTo(positions.getLast());
            if (counts) assertThat(summary.count(row)).as(tag).isEqualTo(positions.size());
        });
    }
}
