package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.query.LayeredView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch whose names would fill many memtables. */
class LargeBatchTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withMemoryBytes(2 << 20);
    private static final int EVENTS = 2_000;
    private static final Query SHOW = Query.tagged("show:1");

    private final History history = new History(ChainHead.EMPTY);
    private final Batch first = history.append("first", Event.of("Announced", "show:1"));
    private final Batch large = history.append("large", sales("seat:"));
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path folder;

    @Test
    void noMemtableHoldsAllOfIt() {
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            history.batches.forEach(index::add);

            assertThat(((LayeredView) index.view()).memory().layers().memtables())
                    .extracting(Memtable::usedBytes)
                    .allMatch(bytes -> bytes < 2 * OPTIONS.memtableBytes());
            assertThat(index.view().count(SHOW, 0, Long.MAX_VALUE)).isEqualTo(1 + EVENTS);
        }
    }

    @Test
    void noViewAndNoCopySeesAPartOfItThoughEverySliceIsFollowedByACrash() throws IOException {
        EventIndex index = open();
        index.add(first);
        int slices = 1;
        for (; !index.addSlice(large); slices++) {
            assertThat(index.flusher().flushOne(random)).isTrue();
            assertSeesOnlyTheFirst(index.view());
            assertThat(index.checkpointTo(folder.resolve("copy"))).isNull();
            index.close(false);
            index = open();
            assertSeesOnlyTheFirst(index.view());
            assertThat(index.furthestHead()).isEqualTo(large.head());
        }
        try (EventIndex whole = index) {
            assertThat(slices).isGreaterThan(5);
            assertThat(whole.view().count(SHOW, 0, Long.MAX_VALUE)).isEqualTo(1 + EVENTS);
            assertThat(whole.view().lookUp("large")).isEqualTo(new KeyRange(2, 1 + EVENTS));
            whole.verifyAgainst(large);
            assertThat(whole.flusher().flushOne(random)).isTrue();
            assertThat(whole.checkpointTo(folder.resolve("copy"))).isEqualTo(large.head());
        }
        var digest = new LogDigest();
        history.batches.forEach(digest::add);
        ContentCheck.require(folder.resolve("copy"), OPTIONS, large.head(), digest.value(), () -> {});
    }

    @Test
    void aPartOfItIsNeverCompletedByAnotherBatch() {
        try (EventIndex index = open()) {
            index.add(first);
            assertThat(index.addSlice(large)).isFalse();
        }
        var fork = new History(first.head());
        try (EventIndex index = open()) {
            assertThatThrownBy(() -> index.add(fork.append("other", sales("stand:"))))
                    .isInstanceOf(DamagedIndexException.class);
        }
    }

    @Test
    void itIsComparedWithTheIndexAFewEventsAtATime() {
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            history.batches.forEach(index::add);
            var mostExpected = new AtomicInteger();
            var watched = (IndexView) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {IndexView.class}, (_, method, arguments) -> {
                        Object answer = method.invoke(index.view(), arguments);
                        if (answer instanceof long[] found) mostExpected.accumulateAndGet(found.length, Math::max);
                        return answer;
                    });

            assertThat(BatchCheck.disagreement(large, watched)).isNull();
            assertThat(mostExpected).hasValueBetween(1, EVENTS / 4);
        }
    }

    private static void assertSeesOnlyTheFirst(IndexView view) {
        assertThat(view.head()).isEqualTo(1);
        assertThat(view.find(SHOW, 0, Long.MAX_VALUE, true, 10)).containsExactly(1);
        assertThat(view.count(SHOW, 0, Long.MAX_VALUE)).isEqualTo(1);
        assertThat(view.lookUp("large")).isNull();
    }

    private EventIndex open() {
        return EventIndex.openWithoutFlushing(folder.resolve("index"), OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }

    private static Event[] sales(String prefix) {
        return IntStream.range(0, EVENTS)
                .mapToObj(seat -> Event.of("Sold", "show:1", prefix + seat + "x".repeat(1000)))
                .toArray(Event[]::new);
    }
}
