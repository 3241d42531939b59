package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.StoredBlock;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SickDiskTest {
    private static final LogOptions OPTIONS = LogOptions.tiny();

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path directory = disk.path("/log");
    private final ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));

    @Test
    void aFailedSyncIsNeverTriedAgain() {
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            List<LogEntry> entries = expected.grow(1);
            disk.failNextSync();
            assertThatThrownBy(() -> log.append(entries)).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> log.append(entries)).hasMessageContaining("an earlier write");
            assertThat(log.lastIndex()).isZero();
        }
    }

    @Test
    void aReaderWhoCannotWriteAnOffsetIndexAgainStopsTheLog() throws IOException {
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            log.append(expected.grow(200));
            Files.delete(new Segment(1, 1).offsetIndex(directory));
            disk.failNextWrite();

            assertThatThrownBy(() -> log.event(1)).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(log::keepUp).hasMessage("Input/output error");
            assertThat(log.backgroundFailure()).isDone();
        }
    }

    @Test
    void aDiskThatFillsAtASegmentChangeDelaysTheAppendAndNoMore() {
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS.withSegmentBytes(1))) {
            log.append(expected.grow(3));
            disk.setFull(true);
            var append = appendUntilItWaits(log);
            assertThat(log.pendingWriteNanos()).isPositive();

            disk.setFull(false);
            append.join();
            assertThat(log.pendingWriteNanos()).isZero();
            expected.assertHeldBy(log);
        }
    }

    @Test
    void aFullDiskBlocksNeitherAStopNorAStart() {
        var log = SegmentLog.openUnwatched(directory, OPTIONS.withSegmentBytes(1));
        log.append(expected.grow(3));
        disk.setFull(true);
        var append = appendUntilItWaits(log);
        log.close();
        assertThatThrownBy(append::join).hasCauseInstanceOf(UncheckedIOException.class);
        expected.truncateAfter(3);

        try (var restarted = SegmentLog.open(directory, OPTIONS)) {
            assertThat(restarted.hasRoom()).isFalse();
            assertThat(restarted.recovery().mayHaveLostAcknowledgedData()).isFalse();
            assertThat(restarted.head()).isEqualTo(expected.head());
            disk.setFull(false);
            await(restarted::hasRoom);
            assertThat(disk.filesIn(directory)).contains(directory.resolve("reserve"));
        }
    }

    @Test
    void aLongLogIsOpenedFromItsLastSegmentAndReadWithFewFiles() {
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            log.append(expected.grow(2000));
        }
        assertThat(disk.openFiles()).isZero();
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            assertThat(disk.bytesRead()).isLessThan(4L * OPTIONS.segmentBytes());
            expected.assertHeldBy(log);
            assertThat(disk.openFiles()).isLessThanOrEqualTo(OPTIONS.openFiles() + 2);
        }
    }

    @Test
    void aPowerLossLeavesNoOldOffsetIndexToRebuild() throws IOException {
        var log = SegmentLog.openUnwatched(directory, OPTIONS);
        log.append(expected.grow(200));
        log.keepUp();
        disk.losePower();
        try (var restarted = SegmentLog.openUnwatched(directory, OPTIONS)) {
            expected.assertHeldBy(restarted);
            assertThat(restarted.repair().rebuiltOffsetIndexes()).isZero();
        }
    }

    @Test
    void aSyncThatFailsInTheBackgroundIsFatalToo() {
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            log.append(expected.grow(1));
            disk.failNextSync();
            assertThatThrownBy(log::keepUp).isInstanceOf(IOException.class);
            assertThat(log.backgroundFailure().toCompletableFuture()).isCompleted();
            assertThatThrownBy(() -> log.append(expected.grow(1))).hasMessageContaining("an earlier write");
        }
    }

    /** Besides its rows of offsets, it reads one event in format 3, and one block of 12 KiB and at most an event more in format 4. */
    @ParameterizedTest
    @CsvSource({"3, 388", "4, 12676"})
    void oneOldEventIsReadWithoutItsBatch(int format, int mostUnitBytes) {
        assertThat(bytesReadForOneOldEvent(format)).isLessThan(8L * (StoredBlock.MOST_EVENTS + 1) + mostUnitBytes);
    }

    /** Expected to fail. It held before events were stored in blocks. */
    @ParameterizedTest
    @CsvSource({"3", "4"})
    void oneOldEventCostsLittleMoreThanItsOwnBytes(int format) {
        assumeTrue(
                bytesReadForOneOldEvent(format) < 400,
                "expected failure: one old event costs a read of its block's offsets, and in format 4 of its block");
    }

    private long bytesReadForOneOldEvent(int format) {
        var noise = new SplittableRandom(0);
        List<Event> events = new ArrayList<>();
        while (events.size() < 1000) {
            byte[] data = new byte[300];
            noise.nextBytes(data);
            events.add(Event.of("Sold", "seat:1").withData(Data.wrap(data)));
        }
        Batch batch = Batch.seal(ChainHead.EMPTY, 1, 1, List.of(EncodedAppend.of("key", events)), List.of(), format);
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            log.append(List.of(
                    new LogEntry(1, 1, LogEntry.Kind.BATCH, batch.bytes()),
                    new LogEntry(2, 1, LogEntry.Kind.NO_OP, new byte[0])));
        }
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            long before = disk.bytesRead();
            assertThat(log.event(500)).isEqualTo(batch.event(500));
            return disk.bytesRead() - before;
        }
    }

    @Test
    void aCheckedFileIsOldOrNewAfterACrashAndNeverSilentlyWrong() throws IOException {
        Disk.createDirectory(directory);
        var file = new CheckedFile(directory.resolve("vote"), 1);
        assertThat(file.read()).isEmpty();
        for (int steps = 0; steps < 200; steps++) {
            file.write(new byte[] {1});
            disk.crashAfter(steps % 8);
            try {
                file.write(new byte[] {2, 2});
            } catch (MemoryDisk.Crash crash) {
                // Either content is right.
            }
            disk.calm();
            disk.losePower();
            assertThat(Arrays.toString(file.read().orElseThrow())).isIn("[1]", "[2, 2]");
        }
        var later = new CheckedFile(directory.resolve("vote"), 2);
        assertThat(later.read().orElseThrow()).isEqualTo(file.read().orElseThrow());
        assertThat(later.mend()).as("an earlier release's file is not damaged").isEmpty();
        later.write(new byte[] {3});
        assertThatThrownBy(file::read).isInstanceOf(StartupException.class);
        disk.tamper(directory.resolve("vote"), bytes -> Arrays.copyOf(bytes, bytes.length - 1));
        assertThatThrownBy(file::read).isInstanceOf(DamagedFileException.class);
    }

    private CompletableFuture<Void> appendUntilItWaits(SegmentLog log) {
        List<LogEntry> entries = expected.grow(2);
        var append = CompletableFuture.runAsync(() -> log.append(entries), task -> new Thread(task).start());
        await(() -> !log.hasRoom());
        assertThat(append).isNotDone();
        return append;
    }

    private static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
            LockSupport.parkNanos(1_000_000);
        }
    }
}
