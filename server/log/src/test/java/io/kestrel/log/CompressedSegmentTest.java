package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.SegmentCompressor.Outcome;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentRewrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Segments of many blocks. Those of {@link LogSimulation} have only one. */
class CompressedSegmentTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(100_000);
    private static final Segment FIRST = new Segment(1, 1);

    private MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private Path folder = disk.path("/log");
    private ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));

    @Test
    void powerMayFailAtEveryStepOfACompressionAndOfTheTruncationThatUndoesIt() throws IOException {
        int crashes = 0;
        for (int seed = 0; seed < 4; seed++) {
            for (int steps = 0; ; steps++) {
                disk = new MemoryDisk(new SplittableRandom(1000L * seed + steps));
                folder = disk.path("/log");
                expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(seed));
                SegmentLog log = filled(250);
                disk.crashAfter(steps);
                long kept = expected.lastIndex();
                try {
                    assertThat(compress(log, FIRST)).isInstanceOf(Outcome.Compressed.class);
                    kept = 100;
                    log.truncateAfter(kept);
                    break;
                } catch (MemoryDisk.Crash crash) {
                    crashes++;
                }
                disk.calm();
                disk.losePower();
                try (SegmentLog again = SegmentLog.openUnwatched(folder, OPTIONS)) {
                    assertThat(again.lastIndex()).isGreaterThanOrEqualTo(kept);
                    expected.truncateAfter(again.lastIndex());
                    expected.assertHeldBy(again);
                }
            }
        }
        assertThat(crashes).isGreaterThan(60);
    }

    @Test
    void aDraftThatTheDiskSpoilsDoesNotReplaceTheSegment() throws IOException {
        try (SegmentLog log = filled(600)) {
            Path draft = SegmentRewrite.toCompress(FIRST.file(folder)).draft();
            var spoiled = new AtomicBoolean();
            disk.afterSync(() -> {
                if (Files.exists(draft) && !spoiled.getAndSet(true)) flip(draft, 0.5);
            });

            assertThat(compress(log, FIRST)).isInstanceOf(Outcome.Declined.class);

            assertThat(spoiled).isTrue();
            assertThat(isCompressed(FIRST)).isFalse();
            assertThat(Files.exists(draft)).isFalse();
            expected.assertHeldBy(log);
        }
    }

    @Test
    void aDamagedSegmentIsReportedAndNotCompressed() throws IOException {
        try (SegmentLog log = filled(600)) {
            flip(FIRST.file(folder), 0.5);

            assertThat(compress(log, FIRST)).isInstanceOf(Outcome.Declined.class);

            assertThat(log.repair().damagedSegments()).containsExactly(1L);
            assertThat(isCompressed(FIRST)).isFalse();
        }
    }

    @Test
    void aTruncationDuringACompressionWins() throws IOException {
        try (SegmentLog log = filled(600)) {
            long lastOfFirst =
                    log.compressor().finishedBy(log.lastIndex()).get(1).firstIndex() - 1;
            Path draft = SegmentRewrite.toCompress(FIRST.file(folder)).draft();
            var done = new AtomicBoolean();
            disk.afterSync(() -> {
                if (Files.exists(draft) && !done.getAndSet(true)) log.truncateAfter(lastOfFirst);
            });

            assertThat(compress(log, FIRST)).isInstanceOf(Outcome.Declined.class);

            expected.truncateAfter(lastOfFirst);
            log.append(expected.grow(20));
            expected.assertHeldBy(log);
        }
    }

    @Test
    void damageCostsOnlyItsBlockAndAPeerMakesItGood() throws IOException {
        try (SegmentLog log = filled(600)) {
            compress(log, FIRST);
            flip(FIRST.file(folder), 0.5);

            var scrubbed = log.repair().scrub(1, _ -> {});
            assertThat(scrubbed.damagedEntries()).isBetween(1L, scrubbed.lastIndex() / 3);
            assertThat(expected.unreadableIn(log)).isPositive();
            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isNotEmpty();

            assertThat(log.repair().repair(1, expected.asPeer()).firstUnreadableIndex())
                    .isZero();
            expected.assertHeldBy(log);
            assertThat(disk.filesIn(folder.resolve("damaged"))).isNotEmpty();
            assertThat(compress(log, FIRST)).isInstanceOf(Outcome.Compressed.class);
            expected.assertHeldBy(log);
        }
    }

    @Test
    void aScrubFindsAFlippedBitOrABadSectorAnywhereInTheFile() throws IOException {
        try (SegmentLog log = filled(600)) {
            var random = new SplittableRandom(3);
            for (int round = 0; round < 160; round++) {
                long size = ((Outcome.Compressed) compress(log, FIRST)).storedBytes();
                // Every byte of the header and the table, and then some of the blocks.
                int at = round < 130 ? round : random.nextInt((int) size);
                if (round >= 150) disk.spoilSectorAt(FIRST.file(folder), round == 150 ? 0 : at);
                else disk.tamper(FIRST.file(folder), bytes -> flipped(bytes, at));

                var scrubbed = log.repair().scrub(1, _ -> {});
                boolean onlyTheHeader = round < 32;
                if (onlyTheHeader)
                    assertThat(scrubbed.damagedHeader()).as("at byte %d", at).isTrue();
                else assertThat(scrubbed.damagedEntries()).as("at byte %d", at).isPositive();
                assertThat(log.repair().damagedSegments()).containsExactly(1L);
                if (round % 10 == 0) expected.unreadableIn(log);
                assertThat(log.repair().repair(1, expected.asPeer()).firstUnreadableIndex())
                        .isZero();
            }
            expected.assertHeldBy(log);
        }
    }

    @Test
    void aFlippedBitInTheHeaderCostsNoEntryAndNeedsNoPeer() throws IOException {
        filled(600).close();
        for (int at = 0; at < 32; at++) {
            try (SegmentLog log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                assertThat(compress(log, FIRST)).isInstanceOf(Outcome.Compressed.class);
            }
            int flippedAt = at;
            disk.tamper(FIRST.file(folder), bytes -> flipped(bytes, flippedAt));
            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isNotEmpty();

            try (SegmentLog log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                expected.assertHeldBy(log);
                assertThat(log.repair().repair(1, (_, _, _) -> List.of()).firstUnreadableIndex())
                        .isZero();
                assertThat(log.repair().damagedSegments()).isEmpty();
            }
            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isEmpty();
            assertThat(disk.filesIn(folder.resolve("damaged"))).hasSize(at + 1);
        }
    }

    @Test
    void aLostFirstSectorCostsOnlyTheBlocksWhoseRowsItHeld(@TempDir Path real) throws IOException {
        LogOptions large = OPTIONS.withSegmentBytes(12 << 20);
        try (SegmentLog log = SegmentLog.openUnwatched(real, large)) {
            while (log.compressor().finishedBy(log.lastIndex()).isEmpty()) log.append(expected.grow(5000));
            compress(log, FIRST);
            try (var file = Disk.openForWriting(FIRST.file(real))) {
                Disk.writeZeros(file, 0, 4096);
            }

            var scrubbed = log.repair().scrub(1, _ -> {});
            assertThat(scrubbed.damagedEntries()).isBetween(1L, scrubbed.lastIndex() / 2);
            assertThat(log.entry(scrubbed.lastIndex())).isEqualTo(expected.entry(scrubbed.lastIndex()));
        }
    }

    @Test
    void withNoPeerToAskADamagedFileIsLeftAsItIs() throws IOException {
        try (SegmentLog log = filled(600)) {
            compress(log, FIRST);
            flip(FIRST.file(folder), 0.5);
            byte[] damaged = Files.readAllBytes(FIRST.file(folder));

            assertThat(log.repair().repair(1, (_, _, _) -> List.of()).firstUnreadableIndex())
                    .isPositive();

            assertThat(Files.readAllBytes(FIRST.file(folder))).isEqualTo(damaged);
        }
    }

    @Test
    void aClosedLogIsNotTouched() throws IOException {
        SegmentLog log = filled(600);
        log.close();
        assertThatThrownBy(() -> compress(log, FIRST)).isInstanceOf(CancellationException.class);
    }

    /** On a real disk, with segments that are large enough to be read past the page cache. */
    @Test
    void readersNoticeNothingWhileSegmentsAreReplacedUnderThem(@TempDir Path real) throws IOException {
        try (SegmentLog log = SegmentLog.open(real, OPTIONS.withSegmentBytes(600_000))) {
            log.append(expected.grow(6000));
            var done = new AtomicBoolean();
            var reading = CompletableFuture.runAsync(
                    () -> {
                        do expected.assertHeldBy(log);
                        while (!done.get());
                    },
                    task -> Thread.ofPlatform().start(task));
            List<Segment> finished = log.compressor().finishedBy(log.lastIndex());
            try {
                for (int round = 0; round < 10; round++) {
                    for (Segment segment : finished) {
                        SegmentRewrite.decompress(real, segment);
                        assertThat(compress(log, segment)).isInstanceOf(Outcome.Compressed.class);
                    }
                }
            } finally {
                done.set(true);
            }
            reading.join();
            assertThat(finished).hasSizeGreaterThan(2);
            assertThat(log.repair().damagedSegments()).isEmpty();
            expected.assertHeldBy(log);
            assertThat(log.cachedBlockAt(1)).as("a read that must not wait").isNull();
        }
        LogCheck check = LogCheck.of(real, ChainHead.EMPTY, _ -> {});
        assertThat(check.problems()).isEmpty();
        assertThat(check.notes()).isEmpty();
    }

    private SegmentLog filled(int entries) {
        SegmentLog log = SegmentLog.openUnwatched(folder, OPTIONS);
        log.append(expected.grow(entries));
        while (log.compressor().finishedBy(log.lastIndex()).size() < entries / 250) log.append(expected.grow(20));
        return log;
    }

    private static Outcome compress(SegmentLog log, Segment segment) throws IOException {
        return log.compressor().compress(segment, _ -> {});
    }

    private boolean isCompressed(Segment segment) throws IOException {
        try (var file = SegmentFile.open(segment.file(folder))) {
            return file.isCompressed();
        }
    }

    private void flip(Path file, double share) {
        disk.tamper(file, bytes -> flipped(bytes, (int) (share * bytes.length)));
    }

    private static byte[] flipped(byte[] bytes, int at) {
        bytes[at] ^= 4;
        return bytes;
    }
}
