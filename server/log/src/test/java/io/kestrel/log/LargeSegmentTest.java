package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A segment of many events gets its offset index while the log goes on. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeSegmentTest {
    private static final LogOptions OPTIONS = LogOptions.tiny();
    private static final int MANY = 40_000;

    @TempDir
    Path folder;

    /** Whether the write of an offset index, which waits for this, succeeds. */
    private final CompletableFuture<Boolean> gate = new CompletableFuture<>();

    @Test
    void neitherAnAppendNorAReadWaitsForItsOffsetIndex() throws IOException {
        try (var log = openWithAFinishedSegment()) {
            assertThat(new Segment(1, 1).offsetIndex(folder.resolve("log"))).isEmptyFile();
            assertThat(log.event(777).event().tags()).containsExactly("seat:777");
            gate.completeOnTimeout(true, 200, TimeUnit.MILLISECONDS);
        }

        try (var restarted = SegmentLog.openUnwatched(folder.resolve("log"), OPTIONS)) {
            assertThat(restarted.event(MANY).event().tags()).containsExactly("seat:" + MANY);
            assertThat(restarted.repair().rebuiltOffsetIndexes()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "4096, 4096", "4099, 4099", "0, 320012", "4096, 320012"})
    void aCrashBeforeItsOffsetIndexIsWholeLosesNothing(int writtenBytes, int fileBytes) throws IOException {
        gate.complete(true);
        openWithAFinishedSegment().close();
        Path offsets = new Segment(1, 1).offsetIndex(folder.resolve("log"));
        Files.write(offsets, Arrays.copyOf(Arrays.copyOf(Files.readAllBytes(offsets), writtenBytes), fileBytes));

        try (var restarted = SegmentLog.openUnwatched(folder.resolve("log"), OPTIONS)) {
            assertThat(restarted.head().position()).isEqualTo(MANY + 1);
            for (int seat : List.of(1, 512, 513, MANY))
                assertThat(restarted.event(seat).event().tags()).containsExactly("seat:" + seat);
            assertThat(restarted.repair().rebuiltOffsetIndexes()).isOne();
            assertThat(restarted.repair().damagedSegments()).isEmpty();
        }
    }

    @Test
    void aTruncationLeavesNoOffsetIndexBehind() throws IOException {
        try (var log = openWithAFinishedSegment()) {
            gate.completeOnTimeout(true, 200, TimeUnit.MILLISECONDS);
            log.truncateAfter(1);
            assertThat(gate).isDone();
        }

        assertThat(new Segment(1, 1).offsetIndex(folder.resolve("log"))).doesNotExist();
    }

    @Test
    void aWriteThatFailsStillStopsTheLog() throws IOException {
        try (var log = openWithAFinishedSegment()) {
            gate.complete(false);
            log.truncateAfter(1);

            assertThatThrownBy(log::keepUp).hasMessage("Input/output error");
            assertThat(log.backgroundFailure()).isDone();
        }
    }

    private SegmentLog openWithAFinishedSegment() throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeWritingRange(Path file, long from, long to) throws IOException {
                if (file.toString().endsWith(".offsets") && !gate.join()) throw new IOException("Input/output error");
            }
        };
        var disk = new FaultyDisk(folder.resolve("undo"), health, _ -> true);
        var log = SegmentLog.openUnwatched(disk.wrap(folder.resolve("log")), OPTIONS);
        append(log, MANY);
        append(log, 1);
        return log;
    }

    private static void append(SegmentLog log, int count) {
        long index = log.lastIndex() + 1;
        List<Event> events = IntStream.rangeClosed(1, count)
                .mapToObj(seat -> Event.of("Sold", "seat:" + seat))
                .toList();
        Batch batch = Batch.seal(
                log.head(),
                1,
                1,
                List.of(EncodedAppend.of("key" + index, events)),
                List.of(),
                EntryFormat.COMPRESSED_BATCHES);
        log.append(List.of(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes())));
    }
}
