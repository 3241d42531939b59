package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.query.LayeredView;
import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While memtables queue up, the parts of a flush run side by side. */
class HurriedFlushTest {
    private static final IndexOptions OPTIONS = IndexOptions.SMALL.withThreads(3);

    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(1);
    private Runnable afterReadingBack = () -> {};

    @Test
    void itWritesWhatAnUnhurriedOneWould() {
        IndexHead end;
        try (var index = open(OPTIONS)) {
            for (int flush = 0; flush < 12; flush++) {
                while (index.hasRoom()) addSales(index, Long.MAX_VALUE);
                assertThat(index.flusher().flushOne(random)).isTrue();
            }
            end = index.view().end();

            assertThat(index.view().memoryStart()).isGreaterThan(7);
            assertThat(index.view().lookUp("order-7")).isEqualTo(new KeyRange(7, 7));
            assertThat(index.view().count(Query.tagged("seat:7"), 0, Long.MAX_VALUE))
                    .isOne();
            assertThat(index.view().count(Query.tagged("fan:7"), 0, Long.MAX_VALUE))
                    .isEqualTo(end.chain().position() / 500);
        }
        ContentCheck.require(folder, OPTIONS, end.chain(), end.digest().orElseThrow(), () -> {});
    }

    /** The files are then right, but the tag summaries may have been made a moment later. */
    @Test
    void itNoticesABitThatFlipsAfterItsFilesAreWritten() {
        try (var index = open(OPTIONS)) {
            while (index.hasRoom()) addSales(index, 10);
            Memtable oldest =
                    ((LayeredView) index.view()).memory().layers().memtables().getFirst();
            afterReadingBack = () -> oldest.run(0, Long.MAX_VALUE)
                    .pool()[oldest.run(0, Long.MAX_VALUE).start()] ^= 2;

            assertThat(index.flusher().flushOne(random)).isFalse();
            assertThat(index.damage()).isNotNull();
            assertThat(index.flushedThrough()).isZero();
        }
    }

    @Test
    void anUnhurriedOneMakesNoObjectForAName() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (var index = open(IndexOptions.DEFAULT.withThreads(1).withFlushAge(Duration.ofNanos(1)))) {
            addSales(index, Long.MAX_VALUE);
            flushAll(index);
            while (index.head().position() < 300_000) addSales(index, Long.MAX_VALUE);
            long before = threads.getCurrentThreadAllocatedBytes();

            flushAll(index);

            assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 300_000)
                    .isLessThan(128);
        }
    }

    private void flushAll(EventIndex index) {
        while (index.flushedThrough() < index.head().position()) {
            index.flusher().flushOne(random);
            assertThat(index.damage()).isNull();
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static void addSales(EventIndex index, long seats) {
        long first = index.head().position() + 1;
        List<EncodedAppend> sales = LongStream.range(first, first + 500)
                .mapToObj(n -> EncodedAppend.of(
                        "order-" + n, List.of(Event.of("Sold", "seat:" + n % seats, "fan:" + n % 500))))
                .toList();
        index.add(Batch.seal(index.head(), 1, 0, sales));
    }

    private EventIndex open(IndexOptions options) {
        IndexFolder.prepare(folder);
        var store = new RocksStore(folder, options);
        var watched = (IndexStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {IndexStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(store, arguments);
                    if (method.getName().equals("readNewFile")) afterReadingBack.run();
                    return result;
                });
        return EventIndex.openWithoutFlushing(watched, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }
}
