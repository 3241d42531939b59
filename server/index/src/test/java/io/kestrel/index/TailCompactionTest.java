package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TailCompactionTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withBlockPostings(256);
    private static final int FANS = 200;
    private static final int ORDERS = 40;
    private static final long ALL = Long.MAX_VALUE;

    @TempDir
    Path folder;

    @Test
    void aQuietIndexShortensItsTailsByItselfAndStillFindsEverything() {
        var history = new History(ChainHead.EMPTY);
        try (var index = EventIndex.open(folder, OPTIONS, () -> ALL)) {
            for (int order = 0; order < ORDERS; order++) {
                Event[] events = IntStream.range(0, FANS)
                        .mapToObj(fan -> Event.of("Held", "fan:" + fan))
                        .toArray(Event[]::new);
                index.add(history.append("order" + order, events));
            }
            index.settle();
        }

        try (var index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            var files = new IndexFiles(index.database(), OPTIONS);
            for (int fan = 0; fan < FANS; fan++) {
                long first = fan + 1L;
                assertThat(files.readTail(Name.tag("fan:" + fan).bytes).size()).isLessThan(ORDERS / 2);
                assertThat(index.view().count(Query.typeAndTags("Held", "fan:" + fan), 0, ALL))
                        .isEqualTo(ORDERS);
                assertThat(index.view().find(Query.tagged("fan:" + fan), 0, ALL, false, 100))
                        .containsExactly(LongStream.range(0, ORDERS)
                                .map(n -> first + n * FANS)
                                .toArray());
            }
            assertThat(files.sweepMark()).as("a restart does not sweep again").matches(TailCompactionMark::isOver);
        }
    }
}
