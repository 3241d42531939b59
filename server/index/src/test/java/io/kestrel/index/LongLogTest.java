package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What matters only once there are too many tags for the filter of all tags, and too many keys for their filters to load at once. */
class LongLogTest {
    private static final long ALL = Long.MAX_VALUE;
    private static final IndexOptions OPTIONS =
            IndexOptions.TINY.withMostTagFilterBytes(0).withFlushAge(Duration.ofNanos(1));

    @TempDir
    Path folder;

    private final History history = new History(ChainHead.EMPTY);
    private final Random random = new Random(1);

    @Test
    void aTagThatWasNeverSeenIsLookedUpOnceAndItsLaterEventsAreCounted() {
        try (var index = EventIndex.openWithoutFlushing(
                new SimulatedFiles().open(OPTIONS), OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            pushOutOfMemory(index);
            Query seat = Query.tagged("seat:new");
            assertThat(index.view().count(seat, 0, ALL)).isZero();

            pushOutOfMemory(index);
            assertThat(index.view().withoutFileReads().count(seat, 0, ALL)).isZero();

            index.add(history.append("sale", Event.of("Sold", "seat:new")));
            long sold = index.head().position();
            pushOutOfMemory(index);
            assertThat(index.view().withoutFileReads().count(seat, 0, ALL)).isOne();
            assertThat(index.view().withoutFileReads().find(seat, 0, ALL, true, 1))
                    .containsExactly(sold);
        }
    }

    @Test
    void anIndexThatNobodyAsksStillAsksItsFiles() {
        try (var index = EventIndex.open(folder, OPTIONS, () -> ALL)) {
            index.add(history.append("first", Event.of("Sold", "seat:1")));
        }
        List<byte[]> asked = new CopyOnWriteArrayList<>();
        var store = new RocksStore(folder, OPTIONS);
        var watched = (IndexStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {IndexStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("get")) asked.add((byte[]) arguments[0]);
                    return method.invoke(store, arguments);
                });
        try (var index = EventIndex.openWithoutFlushing(watched, OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            index.flusher().start();
            Waiting.until("the file has been asked", () -> isAskedBeside(asked, Name.tag("seat:1")));
        }
    }

    private static boolean isAskedBeside(List<byte[]> asked, Name name) {
        return asked.stream().anyMatch(key -> Arrays.equals(key, Arrays.copyOf(name.bytes, name.bytes.length + 1)));
    }

    /** Adds other tags, more than the filter has room for, until all that came before is only in the files. */
    private void pushOutOfMemory(EventIndex index) {
        long before = index.head().position();
        for (int flushes = 0; flushes < 100 || index.view().memoryStart() <= before; flushes++) {
            long number = index.head().position();
            index.add(history.append("other-" + number, Event.of("Other", "fan:" + number)));
            assertThat(index.flusher().flushOne(random)).isTrue();
        }
    }
}
