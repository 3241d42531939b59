package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.rocks.IndexScrubber;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DamageTest {
    @TempDir
    Path root;

    private final History history = new History(ChainHead.EMPTY);
    private final SplittableRandom random = new SplittableRandom(1);
    private final RandomTraffic traffic = new RandomTraffic(random, 5);

    @BeforeEach
    void buildASoundIndex() {
        try (var index = open(sound())) {
            for (int n = 0; n < 200; n++) index.add(traffic.commitTo(history));
        }
    }

    @Test
    void damageToAnyFileIsReportedOrHarmless() throws IOException {
        int reported = 0;
        for (int round = 0; round < 60; round++) {
            Path copy = copyOf(sound(), "copy" + round);
            List<Path> files = files(copy, round % 2 == 0 ? ".sst" : "");
            spoil(files.get(random.nextInt(files.size())));
            try (var index = open(copy)) {
                history.after(index.head()).forEach(index::add);
                for (int n = 0; n < 50; n++) traffic.interrogate(index.view(), history);
                index.verify(_ -> {});
                history.batches.forEach(index::verifyAgainst);
            } catch (DamagedIndexException e) {
                assertThat(e).hasMessageNotContaining("disagrees");
                reported++;
            }
        }
        assertThat(reported).isGreaterThan(30);
    }

    @Test
    void aScrubFindsDamageBehindTheCacheAndNothingIsAnsweredAfterwards() throws IOException {
        try (var index = open(sound())) {
            var store = (RocksStore) index.database();
            store.stopMerging();
            Waiting.until("no merge runs", () -> !store.isMerging());
            history.batches.forEach(index::verifyAgainst);
            var bytesRead = new AtomicLong();
            index.verify(bytesRead::addAndGet);
            assertThat(bytesRead).hasPositiveValue();

            for (Path table : files(sound(), ".sst")) flipBit(table, 10);

            assertThatThrownBy(() -> index.verify(_ -> {})).isInstanceOf(DamagedIndexException.class);
            assertThat(index.damage()).isNotNull();
            assertThatThrownBy(() -> index.view().count(Query.tagged("show:1"), 0, Long.MAX_VALUE))
                    .isInstanceOf(DamagedIndexException.class);
            assertThatThrownBy(() -> index.add(traffic.commitTo(history))).isInstanceOf(DamagedIndexException.class);
        }
    }

    /** The filter is in one piece with the larger cache, and cut up with the smaller. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 20, 1 << 17})
    void aFlipInAnyByteOfATableIsFoundItsFilterToo(long cacheBytes) throws IOException {
        Path folder = root.resolve("small");
        IndexOptions options = IndexOptions.TINY.withMemoryBytes(512 << 10).withCacheBytes(cacheBytes);
        try (var index = EventIndex.open(folder, options, () -> Long.MAX_VALUE)) {
            index.add(history.batches.getFirst());
        }
        assertThat(IndexScrubber.damagedFilesIn(folder)).isEmpty();
        Path table = files(folder, ".sst").getLast();

        var unnoticed = new ArrayList<Integer>();
        for (int offset = 0; offset < Files.size(table); offset++) {
            flipBit(table, offset);
            if (IndexScrubber.damagedFilesIn(folder).isEmpty()) unnoticed.add(offset);
            flipBit(table, offset);
        }

        // RocksDB keeps a table's sequence number out of every checksum, and checks it when the database opens the
        // table.
        assertThat(unnoticed).hasSizeLessThanOrEqualTo(Long.BYTES);
        for (int offset : unnoticed) {
            Path copy = copyOf(folder, "copy" + offset);
            flipBit(copy.resolve(table.getFileName()), offset);
            assertThatThrownBy(() -> open(copy).close()).isInstanceOf(DamagedIndexException.class);
        }
    }

    @Test
    void aScrubFindsDamageToTheManifest() throws IOException {
        try (var index = EventIndex.open(sound(), IndexOptions.TINY, () -> Long.MAX_VALUE)) {
            Path manifest =
                    sound().resolve(Files.readString(sound().resolve("CURRENT")).strip());
            while (Files.size(manifest) < 70_000) index.add(traffic.commitTo(history));
            index.verify(_ -> {});

            try (var file = new RandomAccessFile(manifest.toFile(), "rw")) {
                file.seek(66_000);
                file.writeLong(0x0102030405060708L);
            }

            assertThatThrownBy(() -> index.verify(_ -> {})).isInstanceOf(DamagedIndexException.class);
        }
    }

    @Test
    void anIndexOfAnotherHistoryDisagreesWithTheLog() {
        try (var index = open(sound())) {
            Batch foreign = new History(ChainHead.EMPTY).append(history.keys.getFirst(), Event.of("Other", "show:1"));

            assertThatThrownBy(() -> index.verifyAgainst(foreign)).isInstanceOf(DamagedIndexException.class);
        }
    }

    @Test
    void anIndexSetAsideIsKeptAndTheNextStartsEmpty() throws IOException {
        Files.delete(sound().resolve("CURRENT"));
        assertThatThrownBy(() -> open(sound())).isInstanceOf(DamagedIndexException.class);

        EventIndex.setAside(sound());

        assertThat(files(root.resolve("index.damaged"), ".sst")).isNotEmpty();
        try (var index = open(sound())) {
            assertThat(index.head()).isEqualTo(ChainHead.EMPTY);
        }
    }

    @Test
    void aFolderInUseIsNotTakenForDamaged() {
        try (var _ = open(sound())) {
            assertThatThrownBy(() -> open(sound())).isInstanceOf(UncheckedIOException.class);
        }
    }

    private Path sound() {
        return root.resolve("index");
    }

    private static EventIndex open(Path folder) {
        return EventIndex.open(folder, IndexOptions.TINY.withMemoryBytes(512 << 10), () -> Long.MAX_VALUE);
    }

    private Path copyOf(Path folder, String name) throws IOException {
        Path copy = Files.createDirectory(root.resolve(name));
        for (Path file : files(folder, "")) Files.copy(file, copy.resolve(file.getFileName()));
        return copy;
    }

    private static List<Path> files(Path folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(
                            file -> Files.isRegularFile(file) && file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private void spoil(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        switch (bytes.length == 0 ? 0 : random.nextInt(6)) {
            case 0 -> Files.delete(file);
            case 1 -> Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
            case 2 -> Files.write(file, new byte[bytes.length]);
            default -> flipBit(file, random.nextInt(bytes.length));
        }
    }

    private static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 0x10;
        Files.write(file, bytes);
    }
}
