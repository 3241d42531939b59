package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.io.PendingReads;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadSlotsTest {
    private static final int KEYS = 20_000;

    /** No read is overdue here, however busy the machine. */
    private final ReadSlots slots = new ReadSlots(Duration.ofDays(1));

    @TempDir
    Path folder;

    @Test
    void noMoreThanSixteenReadAtOnceAndAllGetTheirTurn() throws Exception {
        var inside = new AtomicInteger();
        var most = new AtomicInteger();
        var readers = Stream.generate(() -> start(() -> {
                    for (int i = 0; i < 200; i++) {
                        try (var _ = slots.take()) {
                            most.accumulateAndGet(inside.incrementAndGet(), Math::max);
                            Thread.sleep(1);
                            inside.decrementAndGet();
                        }
                    }
                    return true;
                }))
                .limit(64)
                .toList();
        for (var reader : readers) reader.get();

        assertThat(most).hasValue(16);
    }

    @Test
    void aQueryOfManyReadsGoesBehindThoseWhoWait() throws Exception {
        List<ReadSlots.Slot> held = takeAll(slots);
        List<String> order = new CopyOnWriteArrayList<>();
        for (String name : List.of("first", "second"))
            startAndSeeWait(() -> {
                try (var _ = slots.take()) {
                    return order.add(name);
                }
            });

        held.getFirst().close();
        try (var _ = slots.take()) {
            assertThat(order).containsExactly("first", "second");
        }
    }

    @Test
    void hungReadsLoseTheirSlotsAndFreeNoOthersWhenTheyReturn() {
        var impatient = new ReadSlots(Duration.ofSeconds(3));
        List<ReadSlots.Slot> hung = takeAll(impatient);

        takeAll(impatient);
        hung.forEach(ReadSlots.Slot::close);

        assertThat(impatient.tryTake()).isNull();
    }

    @Test
    void foldersOnOneDiskShareThem(@TempDir Path other) {
        assertThat(ReadSlots.ofDiskWith(folder)).isSameAs(ReadSlots.ofDiskWith(other));
    }

    @Test
    void aLookUpAndASeekWaitForOneAndThatIsNotTakenForAHungDisk() throws Exception {
        try (RocksStore store = filled()) {
            List<ReadSlots.Slot> held = takeAll(slots);
            var lookUp = startAndSeeWait(() -> store.get(key(2), value -> value));
            var seek = startAndSeeWait(() -> store.scan(key(3), IndexStore.Cache.FILL, IndexStore.Entries::key));
            assertThat(store.pendingReads().oldest()).isEqualTo(PendingReads.NONE);

            held.getFirst().close();

            assertThat(lookUp.get()).isEqualTo(value(2));
            assertThat(seek.get()).isEqualTo(key(4));
        }
    }

    @Test
    void aKeyThatTheCacheShowsToBeNewDoesNotWait() throws Exception {
        try (RocksStore store = filled()) {
            assertThat(store.<Boolean>get(key(3), value -> value == null)).isTrue();
            takeAll(slots);

            assertThat(store.<Boolean>get(key(3), value -> value == null)).isTrue();
        }
    }

    /** The cache holds only some of the blocks, and each value is joined from two files. */
    @Test
    void answersAreRightWhileEverySlotIsTaken() throws Exception {
        try (RocksStore store = filled()) {
            takeAll(slots).getFirst().close();
            var readers = Stream.iterate(0, first -> first + 1)
                    .limit(7)
                    .map(first -> start(() -> {
                        for (int i = first; i < KEYS; i += 7) {
                            int number = (int) (i * 7919L % KEYS);
                            assertThat(store.<byte[]>get(key(number), value -> value))
                                    .isEqualTo(number % 2 == 0 ? value(number) : null);
                        }
                        return true;
                    }))
                    .toList();
            for (var reader : readers) reader.get();
        }
    }

    /** It has the even keys. */
    private RocksStore filled() throws RocksDBException {
        var options = IndexOptions.TINY.withCacheBytes(128 << 10);
        try (var store = new RocksStore(folder, options)) {
            for (int half = 0; half < 2; half++) {
                store.discardNewFiles();
                List<String> written = new ArrayList<>();
                try (SortedFile file = store.newFile("half.sst")) {
                    for (int number = 0; number < KEYS; number += 2) file.append(key(number), key(number));
                    file.finish(written);
                }
                store.ingest(written);
            }
        }
        return new RocksStore(folder, options, false, _ -> slots);
    }

    private static byte[] key(int number) {
        return ByteBuffer.allocate(4).putInt(number).array();
    }

    private static byte[] value(int number) {
        return ByteBuffer.allocate(8).putInt(number).putInt(number).array();
    }

    private static List<ReadSlots.Slot> takeAll(ReadSlots from) {
        return Stream.generate(from::take).limit(ReadSlots.SLOTS).toList();
    }

    private static <T> FutureTask<T> start(Callable<T> work) {
        var task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    private static <T> FutureTask<T> startAndSeeWait(Callable<T> work) throws InterruptedException {
        var task = new FutureTask<>(work);
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (!ReadSlots.isWaiting(thread) && !task.isDone()) Thread.sleep(1);
        assertThat(task).isNotDone();
        return task;
    }
}
