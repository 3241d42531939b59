package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Query;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries with too many names for all their cursors to be open at once must still match a plain scan. */
class WideQueryTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final History history = new History(ChainHead.EMPTY);

    /** With 5,000 types, most have no code. */
    @ParameterizedTest
    @ValueSource(ints = {5, 5000})
    void inBothDirectionsFromAnywhere(int types, @TempDir Path folder) {
        var traffic = new RandomTraffic(random, types);
        try (var index = EventIndex.open(folder, IndexOptions.TINY.withMemoryBytes(1 << 19), () -> Long.MAX_VALUE)) {
            for (int i = 0; i < 600; i++) index.add(traffic.commitTo(history));
            IndexView view = index.view();
            for (int i = 0; i < 150; i++) {
                Query query = wideQuery(traffic);
                long after = random.nextBoolean() ? 0 : random.nextLong(view.head());
                long through = random.nextLong(after, view.head() + 1);
                boolean backwards = random.nextBoolean();
                long[] matches =
                        history.matches(query, after, through, backwards).toArray();
                int limit = random.nextInt(1, matches.length + 2);

                assertThat(view.count(query, after, through)).isEqualTo(matches.length);
                assertThat(view.find(query, after, through, backwards, limit))
                        .isEqualTo(Arrays.copyOf(matches, Math.min(limit, matches.length)));
            }
        }
    }

    private Query wideQuery(RandomTraffic traffic) {
        return switch (random.nextInt(4)) {
            case 0 ->
                Query.of(
                        new Query.Item(Stream.generate(traffic::type).limit(200).toList(), List.of(traffic.tag())));
            case 1 ->
                Query.of(
                        new Query.Item(Stream.generate(traffic::type).limit(200).toList(), List.of()));
            case 2 ->
                new Query(Stream.generate(() -> new Query.Item(List.of(), List.of("seat:" + random.nextInt(2000))))
                        .limit(60)
                        .toList());
            default ->
                new Query(Stream.generate(
                                () -> new Query.Item(List.of(traffic.type()), List.of(traffic.tag(), traffic.tag())))
                        .limit(60)
                        .toList());
        };
    }
}
