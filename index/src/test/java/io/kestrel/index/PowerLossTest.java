package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.NativePowerCut;
import io.kestrel.log.Batch;
import io.kestrel.log.ChainHead;
import java.io.IOException;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** RocksDB's syncs cannot be seen from Java, so these tests leave its folder as a power loss could, and worse. */
class PowerLossTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withFlushAge(Duration.ofDays(1));

    @TempDir
    Path root;

    private final SplittableRandom random = new SplittableRandom(Long.getLong("kestrel.seed", 1));
    private final RandomTraffic traffic = new RandomTraffic(random, 5);
    private final History history = new History(ChainHead.EMPTY);

    /** The tables are synced before the manifest names them, so this is all that a real cut can do to a flush. */
    @Test
    void aFlushWhoseManifestRecordIsCutAnywhereTookEffectWhollyOrNotAtAll() throws Exception {
        Path folder = root.resolve("index");
        Path image;
        int syncedBytes;
        long before;
        long after;
        try (var index = open(folder)) {
            pauseCompaction(index);
            flushParts(index, 2);
            before = index.flushedThrough();
            syncedBytes = (int) Files.size(manifestIn(folder));
            flushParts(index, 1);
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

    /** RocksDB takes zeros where a record should begin for padding, and reads on from the next page of 32 KiB. */
    @Test
    void zerosInPlaceOfOneFlushInTheManifestAreNotSkipped() throws IOException {
        Path folder = root.resolve("index");
        int[] ends = new int[3];
        Path image;
        try (var index = open(folder)) {
            pauseCompaction(index);
            for (int flush = 0; flush < ends.length; flush++) {
                flushParts(index, 1);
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
        Path folder = root.resolve("index");
        int survived = 0;
        int rebuilt = 0;
        for (int cut = 0; cut < 40; cut++) {
            try (var index = open(folder)) {
                flushParts(index, 1 + random.nextInt(3));
                for (Path file : filesIn(folder)) age(file);
                flushParts(index, 1);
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

    private static void pauseCompaction(EventIndex index) {
        ((Database) index.database()).call(rocks -> {
            rocks.pauseBackgroundWork();
            return true;
        });
    }

    private void flushParts(EventIndex index, int parts) {
        for (int flushed = 0; flushed < parts; ) {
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
