package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.memtable.MemtableList;
import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.rocks.SortedFile;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/** A bit flips in memory before a file has its checksums. That file must never become part of the index. */
class FlippedBitTest {
    private static final IndexOptions OPTIONS =
            IndexOptions.TINY.withBlockPostings(4).withFlushAge(Duration.ofNanos(1));
    private static final long NEVER = -1;

    @TempDir
    Path folder;

    /** Counts down as bits are written, and the one at zero flips. */
    private long bitsBeforeTheFlip = NEVER;

    @Test
    void whicheverBitOfAFlushItIs() {
        assertEachFlipIsRefusedOrHarmless(index -> {
            index.add(sales(index.head()));
            flush(index);
        });
    }

    @Test
    void whicheverBitOfASweepItIs() {
        assertEachFlipIsRefusedOrHarmless(index -> index.flusher().sweepSome(() -> true, index.database()::ingest));
    }

    @Test
    void theRealFilesStayAsTheyWere() {
        IndexFolder.prepare(folder);
        ChainHead sound;
        try (var index = open(new RocksStore(folder, OPTIONS))) {
            index.add(sales(index.head()));
            assertThat(flush(index)).isTrue();
            sound = index.head();
            index.add(sales(index.head()));
            bitsBeforeTheFlip = 8L * 7;

            assertThat(flush(index)).isFalse();
            assertThatThrownBy(() -> index.view().count(Query.tagged("show"), 0, Long.MAX_VALUE))
                    .isInstanceOf(DamagedIndexException.class);
        }
        assertThat(ClosedIndexCheck.headOf(folder)).isEqualTo(sound);
    }

    @Test
    void aMemtableThatHasChangedIsNotSaved() throws ReflectiveOperationException {
        try (var index = open(new SimulatedFiles().open(OPTIONS))) {
            index.add(sales(index.head()));
            var memory = EventIndex.class.getDeclaredField("memory");
            memory.setAccessible(true);
            var frozen = Objects.requireNonNull(((MemtableList) memory.get(index)).nextToFlush(Duration.ZERO));
            Name neverSold = Name.tag("seat:Z9");
            frozen.memtable().addPosting(neverSold.bytes, 0, neverSold.bytes.length, neverSold.hash, 1, 1);

            assertThat(flush(index)).isFalse();
            assertThat(index.damage()).isNotNull();
            assertThat(index.flushedThrough()).isZero();
        }
    }

    @Test
    void aKeyThatTheLogHoldsTwiceIsNoFlip() {
        try (var index = open(new SimulatedFiles().open(OPTIONS))) {
            for (int time = 0; time < 3; time++) {
                var sale = EncodedAppend.of("again", List.of(Event.of("Sold", "seat:A1")));
                index.add(Batch.seal(index.head(), 1, 0, List.of(sale)));
            }

            assertThat(flush(index)).isTrue();
        }
    }

    /** No test can flip a bit at a chosen moment of RocksDB's own work. */
    @Test
    void rocksDbChecksItsMergesFiltersAndBlocks() throws IOException {
        EventIndex.open(folder, OPTIONS, () -> 0).close();

        try (var saved = Files.newDirectoryStream(folder, "OPTIONS-*")) {
            assertThat(Files.readString(saved.iterator().next()))
                    .contains(
                            "paranoid_file_checks=true",
                            "detect_filter_construct_corruption=true",
                            "block_protection_bytes_per_key=2");
        }
    }

    private void assertEachFlipIsRefusedOrHarmless(Consumer<EventIndex> writing) {
        int refused = 0;
        for (long bit = 0; ; bit++) {
            var files = new SimulatedFiles();
            try (var index = open(files.open(OPTIONS))) {
                for (int round = 0; round < 2; round++) {
                    index.add(sales(index.head()));
                    assertThat(flush(index)).isTrue();
                }
                bitsBeforeTheFlip = bit;
                writing.accept(index);
                if (bitsBeforeTheFlip >= 0) break;
                if (index.damage() != null) refused++;
            } finally {
                bitsBeforeTheFlip = NEVER;
            }
            assertPassesAnAudit(files.open(OPTIONS), bit);
        }
        assertThat(refused).isGreaterThan(500);
    }

    private static void assertPassesAnAudit(IndexStore store, long bit) {
        try (ContentScan scan = Objects.requireNonNull(ContentScan.of(store, _ -> false))) {
            assertThat(scan.hasStoredDigest()).as("bit %d", bit).isTrue();
            while (!scan.isOver()) scan.step();
        } catch (DamagedIndexException damage) {
            throw new AssertionError("bit " + bit + " got into the index", damage);
        }
    }

    /** Tails that are sealed, added to and begun, keys and a rule. */
    private static Batch sales(ChainHead head) {
        long n = head.position();
        List<Event> events = List.of(
                Event.of("Sold", "show", "seat:" + n, "fan:ada"),
                Event.of("Sold", "show", "fan:bo"),
                Event.of("Held", "show", "fan:bo"),
                Event.of("Sold", "show"),
                Event.of("Sold", "show"));
        var rule = new Rule("r" + n, "seat:", true, List.of("Sold"), List.of(), 1);
        return Batch.seal(
                head, 1, 0, List.of(EncodedAppend.of("k" + n, events)), List.of(new ControlRecord.RuleAdded(rule)));
    }

    private static boolean flush(EventIndex index) {
        return index.flusher().flushOne(new SplittableRandom(1));
    }

    private EventIndex open(IndexStore store) {
        var flipping = (IndexStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {IndexStore.class}, (_, method, arguments) -> {
                    try {
                        Object result = method.invoke(store, arguments);
                        return result instanceof SortedFile file ? new FlippingFile(file) : result;
                    } catch (InvocationTargetException e) {
                        throw Objects.requireNonNull(e.getCause());
                    }
                });
        return EventIndex.openWithoutFlushing(flipping, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }

    private final class FlippingFile implements SortedFile {
        private final SortedFile file;

        FlippingFile(SortedFile file) {
            this.file = file;
        }

        @Override
        public void put(byte[] key, byte[] value) throws RocksDBException {
            file.put(passed(key), passed(value));
        }

        @Override
        public void append(byte[] key, byte[] value) throws RocksDBException {
            file.append(passed(key), passed(value));
        }

        @Override
        public void delete(byte[] key) throws RocksDBException {
            file.delete(passed(key));
        }

        private byte[] passed(byte[] bytes) {
            long bit = bitsBeforeTheFlip;
            if (bit < 0) return bytes;
            bitsBeforeTheFlip -= 8L * bytes.length;
            byte[] copy = bytes.clone();
            if (bitsBeforeTheFlip < 0) copy[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
            return copy;
        }

        @Override
        public void finish(List<String> finished) throws RocksDBException {
            file.finish(finished);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
