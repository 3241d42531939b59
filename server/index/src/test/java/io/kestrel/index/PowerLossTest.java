package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.NativePowerCut;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's syncs cannot be seen from Java, so these tests leave its folder as a power loss could, and worse. */
@Tag("slow")
class PowerLossTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withFlushAge(Duration.ofDays(1));
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int FIRST_PIECE = 2;

    @TempDir
    Path root;

    private final SplittableRandom random = new SplittableRandom(Long.getLong("kestrel.seed", 1));
    private final RandomTraffic traffic = new RandomTraffic(random, 5);
    private final History history = new History(ChainHead.EMPTY);

    /** The tables are synced before the manifest names them, so a real cut can harm only a flush's record. */
    @Test
    void aFlushWhoseManifestRecordIsCutAnywhereTookEffectWhollyOrNotAtAll() throws Exception {
        Path folder = root.resolve("index");
        Path image;
        int syncedBytes;
        long before;
        long after;
        try (var index = open(folder)) {
            pauseCompaction(index);
            flushMemtables(index, 2);
            before = index.flushedThrough();
            syncedBytes = (int) Files.size(manifestIn(folder));
            flushMemtables(index, 1);
            after = index.flushedThrough();
            image = copyOf(folder, "image");
            index.close(false);
        }

        byte[] manifest = Files.readAllBytes(manifestIn(image));
        assertThat(manifest.length).isGreaterThan(syncedBytes);
        for (int end = manifest.length; end >= syncedBytes; end -= 1 + (end - syncedBytes) / 8) {
            Path cut = copyOf(image, "cut" + end);
            Files.write(manifestIn(cut), Arrays.copyOf(manifest, end), StandardOpenOption.TRUNCATE_EXISTING);
            try (var index = open(cut)) {
                assertThat(index.head().position()).isEqualTo(end == manifest.length ? after : before);
                catchUpAndCheck(index);
            }
        }
    }

    /** A disk writes a record's sectors in any order, so one may be missing though the file has its full length. */
    @Test
    void aFlushWhoseManifestRecordLacksASectorIsDoneAgainWithoutARebuild() throws IOException {
        Path folder = root.resolve("index");
        try (var index = open(folder)) {
            pauseCompaction(index);
            int withinAPage = 0;
            for (boolean crossesAPage = false; !crossesAPage; ) {
                long before = index.flushedThrough();
                flushMemtables(index, 1);
                int start = lastRecordIn(folder);
                int last = (int) Files.size(manifestIn(folder)) - 1;
                crossesAPage = start / PAGE_BYTES != last / PAGE_BYTES;
                if (!crossesAPage && (start / SECTOR_BYTES == last / SECTOR_BYTES || ++withinAPage > 3)) continue;
                for (int at = start; at <= last; at += SECTOR_BYTES - at % SECTOR_BYTES) {
                    Path torn = copyOf(folder, "torn" + at);
                    if (!loseRestOfSector(manifestIn(torn), at)) continue;
                    try (var reopened = open(torn)) {
                        assertThat(reopened.head().position()).isEqualTo(before);
                        catchUpAndCheck(reopened);
                    }
                }
            }
            assertThat(withinAPage).isPositive();
            index.close(false);
        }
    }

    /** No power loss does this: the merged files are deleted only once the record has been synced. */
    @Test
    void aMergeWhoseManifestRecordLosesASectorAfterwardsIsDamage() throws IOException {
        Path folder = root.resolve("index");
        try (var index = open(folder)) {
            do {
                flushMemtables(index, 2);
                ((RocksStore) index.database()).call(rocks -> {
                    rocks.compactRange();
                    return true;
                });
            } while (lastRecordIn(folder) + 32 > lastSectorIn(folder)
                    || Files.size(manifestIn(folder)) < lastSectorIn(folder) + 32);
            index.close(false);
        }
        assertThat(loseRestOfSector(manifestIn(folder), lastSectorIn(folder))).isTrue();

        assertThatThrownBy(() -> open(folder).close())
                .isInstanceOf(DamagedIndexException.class)
                .hasMessageContaining(".sst");
    }

    /** RocksDB takes zeros where a record should begin for padding, and reads on from the next page of 32 KiB. */
    @Test
    void zerosInPlaceOfOneFlushInTheManifestAreNotSkipped() throws IOException {
        Path folder = root.resolve("index");
        int[] ends = new int[3];
        Path image;
        try (var index = open(folder)) {
            pauseCompaction(index);
            for (int flush = 0; flush < ends.length; flush++) {
                flushMemtables(index, 1);
                ends[flush] = (int) Files.size(manifestIn(folder));
            }
            image = copyOf(folder, "image");
            index.close(false);
        }
        byte[] manifest = Files.readAllBytes(manifestIn(image));
        Files.write(manifestIn(image), Arrays.copyOf(Arrays.copyOf(manifest, ends[0]), 32 << 10));
        Files.write(manifestIn(image), Arrays.copyOfRange(manifest, ends[1], ends[2]), StandardOpenOption.APPEND);

        assertThatThrownBy(() -> open(image).close()).isInstanceOf(DamagedIndexException.class);
    }

    @Test
    void whateverBecomesOfTheLatestWritesTheIndexIsRightOrSaysThatItMustBeRebuilt() throws IOException {
        cutThePowerAgainAndAgain();
    }

    private void cutThePowerAgainAndAgain() throws IOException {
        Path folder = root.resolve("index");
        int survived = 0;
        int rebuilt = 0;
        for (int cut = 0; cut < 40; cut++) {
            try (var index = open(folder)) {
                flushMemtables(index, 1 + random.nextInt(3));
                for (Path file : filesIn(folder)) age(file);
                flushMemtables(index, 1);
                index.close(false);
            }
            int harmed = NativePowerCut.apply(folder, Instant.EPOCH, random);

            try (var index = open(folder)) {
                catchUpAndCheck(index);
                if (harmed > 0) survived++;
            } catch (DamagedIndexException e) {
                assertThat(harmed).isPositive();
                assertThat(e).hasMessageNotContaining("disagrees");
                EventIndex.setAside(folder);
                rebuilt++;
            }
        }
        assertThat(survived).isPositive();
        assertThat(rebuilt).isPositive();
    }

    @Test
    void closedKeysAndRulesAreRightTooWhateverBecomesOfTheLatestWrites() throws IOException {
        traffic.withControlRecords();
        cutThePowerAgainAndAgain();
    }

    /** Where the manifest's last record begins. A flush writes two, and syncs the first before the second. */
    private static int lastRecordIn(Path folder) throws IOException {
        var file = ByteBuffer.wrap(Files.readAllBytes(manifestIn(folder))).order(ByteOrder.LITTLE_ENDIAN);
        int last = 0;
        for (int at = 0; at < file.limit(); ) {
            if (file.get(at + HEADER_BYTES - 1) <= FIRST_PIECE) last = at;
            at += HEADER_BYTES + Short.toUnsignedInt(file.getShort(at + 4));
            if (PAGE_BYTES - at % PAGE_BYTES < HEADER_BYTES) at += PAGE_BYTES - at % PAGE_BYTES;
        }
        return last;
    }

    private static int lastSectorIn(Path folder) throws IOException {
        return (int) (Files.size(manifestIn(folder)) - 1) / SECTOR_BYTES * SECTOR_BYTES;
    }

    /** Returns false if there were only zeros to lose. */
    private static boolean loseRestOfSector(Path file, int at) throws IOException {
        byte[] whole = Files.readAllBytes(file);
        byte[] torn = whole.clone();
        Arrays.fill(torn, at, Math.min(torn.length, at + SECTOR_BYTES - at % SECTOR_BYTES), (byte) 0);
        Files.write(file, torn);
        return !Arrays.equals(whole, torn);
    }

    private static void pauseCompaction(EventIndex index) {
        var store = (RocksStore) index.database();
        store.stopMerging();
        Waiting.until("no merge runs", () -> !store.isMerging());
    }

    private void flushMemtables(EventIndex index, int memtables) {
        for (int flushed = 0; flushed < memtables; ) {
            if (index.head().equals(history.head())) traffic.commitTo(history);
            index.add(history.after(index.head()).getFirst());
            if (index.flusher().flushOne(random)) flushed++;
            assertThat(index.damage()).isNull();
        }
    }

    private void catchUpAndCheck(EventIndex index) {
        for (Batch batch : history.after(index.head())) {
            index.add(batch);
            index.flusher().flushOne(random);
        }
        for (int n = 0; n < 50; n++) traffic.interrogate(index.view(), history);
        index.verify(_ -> {});
        history.batches.forEach(index::verifyAgainst);
    }

    private static EventIndex open(Path folder) {
        return EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }

    private static void age(Path file) throws IOException {
        try {
            Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
        } catch (IOException e) {
            if (Files.exists(file)) throw e; // Otherwise it has been compacted away.
        }
    }

    private static Path manifestIn(Path folder) throws IOException {
        return folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    }

    private Path copyOf(Path folder, String name) throws IOException {
        Path copy = Files.createDirectory(root.resolve(name));
        for (Path file : filesIn(folder)) Files.copy(file, copy.resolve(file.getFileName()));
        return copy;
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
