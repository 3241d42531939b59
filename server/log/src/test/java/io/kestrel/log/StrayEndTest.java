package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files at the end of a log are another's, and which only look so. */
class StrayEndTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(1500);
    private static final int ENTRIES = 40;

    /** Without the mark it cannot be sure, and counts as having lost data. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherLogsFileThatSortsLastIsSetAside(boolean markIsLost) throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            var disk = new MemoryDisk(new SplittableRandom(seed));
            Path folder = disk.path("/log");
            Path other = disk.path("/other");
            ExpectedLog ours = write(folder, seed);
            write(other, -1 - seed, 2 * ENTRIES);
            Segment own = segmentsIn(folder).getLast();
            List<Segment> later = segmentsIn(other).stream()
                    .filter(segment -> segment.firstIndex() > own.firstIndex())
                    .toList();
            Segment stray = later.get(seed % 2 == 0 ? 0 : later.size() - 1);
            Files.move(stray.file(other), stray.file(folder));
            if (markIsLost) Files.delete(folder.resolve("synced"));

            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems())
                    .singleElement()
                    .asString()
                    .contains("no part of this log");
            try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                ours.assertHeldBy(log);
                assertThat(log.recovery().mayHaveLostAcknowledgedData()).isEqualTo(markIsLost);
            }
            assertThat(disk.filesIn(folder.resolve("damaged"))).hasSize(1);
        }
    }

    /** A power cut takes the offset index and the latest mark, and the segment is then cut where the mark last stood. */
    @Test
    void theFileAfterASegmentThatLostItsEndIsNot() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            var disk = new MemoryDisk(new SplittableRandom(seed));
            Path folder = disk.path("/log");
            var expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(seed));
            var before = SegmentLog.openUnwatched(folder, OPTIONS.withSegmentBytes(50_000));
            before.append(expected.grow(1));
            before.keepUp();
            while (segmentsIn(folder).size() == 1) before.append(expected.grow(1));
            disk.losePower();
            Segment first = segmentsIn(folder).getFirst();
            Files.deleteIfExists(first.offsetIndex(folder));
            int firstRecord = RecordHeader.BYTES + expected.entry(1).payload().length;
            disk.tamper(first.file(folder), bytes -> Arrays.copyOf(bytes, firstRecord));

            try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                assertThat(log.lastIndex()).as("seed %d", seed).isEqualTo(expected.lastIndex());
            }
        }
    }

    /** It has no offset index either, and reaches the mark, which after a power cut may lie just before the log's last file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsTheLogsOwnEndAfterAnotherLogsFile(boolean powerCut) throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            var disk = new MemoryDisk(new SplittableRandom(seed));
            Path folder = disk.path("/log");
            Path other = disk.path("/other");
            var ours = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(seed));
            var before = SegmentLog.openUnwatched(folder, OPTIONS);
            before.append(ours.grow(ENTRIES));
            if (powerCut) disk.losePower();
            else before.close();
            write(other, -1 - seed);
            Segment stray = segmentsIn(other).getLast();
            Segment own = segmentsIn(folder).getLast();
            if (stray.firstIndex() >= own.firstIndex() || segmentsIn(folder).contains(stray)) continue;
            Files.move(stray.file(other), stray.file(folder));

            try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                assertThat(own.file(folder)).as("seed %d", seed).exists();
                assertThat(log.head()).isEqualTo(ours.head());
            }
        }
    }

    /** As an earlier release leaves it, which did not sync the mark before each new segment. */
    @Test
    void aMarkThatLagsDoesNotProveThatNothingWasLost() throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            var disk = new MemoryDisk(new SplittableRandom(seed));
            Path folder = disk.path("/log");
            var expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(seed));
            var before = SegmentLog.openUnwatched(folder, OPTIONS.withSegmentBytes(50_000));
            before.append(expected.grow(1));
            byte[] earlyMark = Files.readAllBytes(folder.resolve("synced"));
            while (segmentsIn(folder).size() == 1) before.append(expected.grow(1));
            disk.losePower();
            disk.tamper(folder.resolve("synced"), _ -> earlyMark);
            Segment first = segmentsIn(folder).getFirst();
            Files.deleteIfExists(first.offsetIndex(folder));
            int firstRecord = RecordHeader.BYTES + expected.entry(1).payload().length;
            disk.tamper(first.file(folder), bytes -> Arrays.copyOf(bytes, firstRecord));

            try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                assertThat(log.lastIndex() == expected.lastIndex()
                                || log.recovery().mayHaveLostAcknowledgedData())
                        .as("seed %d has every entry, or knows that it has not", seed)
                        .isTrue();
            }
        }
    }

    private static ExpectedLog write(Path folder, long seed) {
        return write(folder, seed, ENTRIES);
    }

    private static ExpectedLog write(Path folder, long seed, int entries) {
        var expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(seed));
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(expected.grow(entries));
        }
        return expected;
    }

    private static List<Segment> segmentsIn(Path folder) throws IOException {
        return SegmentCatalog.list(folder, ChainHead.EMPTY);
    }
}
