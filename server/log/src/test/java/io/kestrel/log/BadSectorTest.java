package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.EntrySource;
import io.kestrel.log.repair.RecoveryResult;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Sectors that fail every read, and every write that covers only a part of them. */
class BadSectorTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(20_000);

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path folder = disk.path("/log");
    private final Path firstSegment = new Segment(1, 1).file(folder);
    private final ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));

    @Test
    void theyAreNeverReadAsDataAndAreRepairedWhereverTheyLie() throws IOException {
        for (long seed = 0; seed < 300; seed++) {
            try {
                spoilAndHeal(new SplittableRandom(seed));
            } catch (RuntimeException | AssertionError | IOException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    @Test
    void oneInTheSyncMarkDoesNotKeepTheLogFromOpening() {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(expected.grow(20));
        }
        disk.spoilSectorAt(folder.resolve("synced"), 0);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(expected.grow(3));
            expected.assertHeldBy(log);
        }
    }

    private static void spoilAndHeal(SplittableRandom random) throws IOException {
        var disk = new MemoryDisk(random.split());
        Path folder = disk.path("/log");
        var expected = new ExpectedLog(ChainHead.EMPTY, random.split());
        SegmentLog log = SegmentLog.openUnwatched(folder, OPTIONS);
        log.append(expected.grow(150));
        log.keepUp();
        boolean stopped = random.nextBoolean();
        if (stopped) log.close();

        Path tail = SegmentCatalog.list(folder, ChainHead.EMPTY).getLast().file(folder);
        List<Path> files = disk.filesIn(folder).stream()
                .filter(file -> file.toString().contains("-") || file.toString().endsWith("seals"))
                .toList();
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            Path file = files.get(random.nextInt(files.size()));
            int bytes = sizeOf(file) - (file.equals(tail) ? 3 * BadSectors.BYTES : 0);
            if (bytes > 0) disk.spoilSectorAt(file, random.nextInt(bytes));
        }

        if (stopped) log = SegmentLog.openUnwatched(folder, OPTIONS);
        assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
        if (random.nextBoolean()) expected.unreadableIn(log);
        for (int pass = 0; pass < 2; pass++) heal(log, expected.asPeer());
        log.append(expected.grow(3));
        log.close();

        assertThat(disk.filesIn(folder)).noneMatch(disk::hasBadSectors);
        try (var restarted = SegmentLog.openUnwatched(folder, OPTIONS)) {
            expected.assertHeldBy(restarted);
        }
    }

    @Test
    void whatNoPeerHasIsLeftAloneAndIsBackIfTheDiskRecovers() {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(expected.grow(150));
            disk.spoilSectorAt(firstSegment, 5000);
            assertThat(expected.unreadableIn(log)).isPositive();
            heal(log, (_, _, _) -> List.of());
            assertThat(log.repair().damagedSegments()).containsExactly(1L);

            disk.mendSectors();
            heal(log, (_, _, _) -> List.of());
            expected.assertHeldBy(log);
        }
    }

    @Test
    void aSectorThatStaysBadIsNotRepairedForEver() {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(expected.grow(150));
            assertThatThrownBy(() -> {
                        for (int round = 0; round <= BadSectors.MOST; round++) {
                            disk.spoilSectorAt(firstSegment, 5000);
                            heal(log, expected.asPeer());
                        }
                    })
                    .hasCauseInstanceOf(DyingDiskException.class);
        }
    }

    @Test
    void aSegmentFullOfBadSectorsIsNotRepairedAtAll() throws IOException {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS.withSegmentBytes(1 << 20))) {
            log.append(expected.grow(1500));
            for (int sector = 0; sector <= BadSectors.MOST; sector++)
                disk.spoilSectorAt(firstSegment, sector * BadSectors.BYTES);

            assertThatThrownBy(() -> log.entry(1)).isInstanceOf(DamagedLogException.class);
            assertThatThrownBy(() -> log.repair().repair(1, expected.asPeer()))
                    .hasCauseInstanceOf(DyingDiskException.class);
        }
    }

    @Test
    void aStartNeverCutsOffWhatItCannotRead() throws IOException {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS.withPrepareBytes(0))) {
            log.append(expected.grow(20));
        }
        for (int at = 0; at < sizeOf(firstSegment); at += BadSectors.BYTES) disk.spoilSectorAt(firstSegment, at);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(expected.unreadableIn(log)).isPositive();
            assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
        }

        disk.mendSectors();
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            expected.assertHeldBy(log);
        }
    }

    @Test
    void anEndThatNoMarkDescribesKeepsTheLogFromOpeningAndIsNotCutOff() throws IOException {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS.withPrepareBytes(0))) {
            log.append(expected.grow(20));
        }
        Files.delete(folder.resolve("synced"));
        for (int at = 0; at < sizeOf(firstSegment); at += BadSectors.BYTES) disk.spoilSectorAt(firstSegment, at);

        assertThatThrownBy(() -> SegmentLog.openUnwatched(folder, OPTIONS))
                .hasCauseInstanceOf(DyingDiskException.class);

        disk.mendSectors();
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            expected.assertHeldBy(log);
        }
    }

    /** Until the log is open, its node cannot ask the other voters for that write. */
    @Test
    void oneUnderTheLastWriteDoesNotKeepTheLogFromOpening() throws IOException {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS.withPrepareBytes(0))) {
            log.append(expected.grow(150));
        }
        Path tail = SegmentCatalog.list(folder, ChainHead.EMPTY).getLast().file(folder);
        disk.spoilSectorAt(tail, sizeOf(tail) - 1);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
            for (long segment : log.repair().damagedSegments()) log.repair().repair(segment, expected.asPeer());
            expected.assertHeldBy(log);
        }
        assertThat(disk.hasBadSectors(tail)).isFalse();
    }

    @Test
    void anyInTheLastSegmentCostNoEntryWhateverComesBeforeTheRepair() {
        for (long seed = 0; seed < 300; seed++) {
            try {
                spoilTheEndAndHeal(new SplittableRandom(seed));
            } catch (RuntimeException | AssertionError | IOException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    private static void spoilTheEndAndHeal(SplittableRandom random) throws IOException {
        var disk = new MemoryDisk(random.split());
        Path folder = disk.path("/log");
        var expected = new ExpectedLog(ChainHead.EMPTY, random.split());
        LogOptions options = OPTIONS.withPrepareBytes(random.nextInt(2) * 4 * BadSectors.BYTES);
        SegmentLog log = SegmentLog.openUnwatched(folder, options);
        boolean witnessed = random.nextBoolean();
        log.witnessEveryWriteWhile(() -> witnessed);
        for (int left = 1 + random.nextInt(40); left > 0; left--) log.append(expected.grow(1 + random.nextInt(3)));
        if (!witnessed) log.close();
        disk.losePower();
        Path tail = SegmentCatalog.list(folder, ChainHead.EMPTY).getLast().file(folder);
        for (int left = 1 + random.nextInt(3); left > 0; left--) disk.spoilSectorAt(tail, random.nextInt(sizeOf(tail)));

        log = SegmentLog.openUnwatched(folder, options);
        for (int left = random.nextInt(4); left > 0; left--) {
            if (random.nextBoolean()) log.append(expected.grow(2));
            if (random.nextBoolean()) continue;
            log.close();
            log = SegmentLog.openUnwatched(folder, options);
        }
        assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
        expected.unreadableIn(log);
        boolean recovers = random.nextInt(3) == 0;
        if (recovers) disk.mendSectors();
        for (int pass = 0; pass < 2; pass++) heal(log, recovers ? (_, _, _) -> List.of() : expected.asPeer());
        expected.assertHeldBy(log);
        log.append(expected.grow(3));
        log.close();

        try (var restarted = SegmentLog.openUnwatched(folder, options)) {
            expected.assertHeldBy(restarted);
            heal(restarted, (_, _, _) -> List.of());
        }
        assertThat(disk.filesIn(folder)).noneMatch(disk::hasBadSectors);
    }

    /** The mark may lag after a power cut, so nothing on this disk says what the sector held. */
    @Test
    void oneUnderWritesThatTheMarkMayHaveMissedCountsAsALoss() throws IOException {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS.withPrepareBytes(0))) {
            log.append(expected.grow(3));
        }
        SegmentLog crashing = SegmentLog.openUnwatched(folder, OPTIONS.withPrepareBytes(0));
        crashing.append(expected.grow(3));
        byte[] mark = Files.readAllBytes(folder.resolve("synced"));
        crashing.append(expected.grow(3));
        disk.tamper(folder.resolve("synced"), _ -> mark);
        for (int at = 0; at < sizeOf(firstSegment); at += BadSectors.BYTES) disk.spoilSectorAt(firstSegment, at);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.lastIndex()).isEqualTo(6);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    @Test
    void aSmallFileCountsAsDamagedAndIsWrittenAgainFromMemory() throws IOException {
        Disk.createDirectory(folder);
        var file = new CheckedFile(folder.resolve("vote"), 1);
        file.write(new byte[] {7});
        disk.spoilSectorAt(folder.resolve("vote"), 0);

        assertThatThrownBy(file::read).isInstanceOf(DamagedFileException.class);
        assertThat(file.mend()).isPresent();
        assertThat(file.read().orElseThrow()).containsExactly(7);
    }

    private static void heal(SegmentLog log, EntrySource peer) {
        for (long index = 1; index <= log.lastIndex(); )
            index = log.repair().scrub(index, _ -> {}).lastIndex() + 1;
        log.repair().mendSegmentDigests();
        for (long segment : log.repair().damagedSegments()) log.repair().repair(segment, peer);
    }

    private static int sizeOf(Path file) throws IOException {
        try (var channel = Files.newByteChannel(file)) {
            return (int) channel.size();
        }
    }
}
