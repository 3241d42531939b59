package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One log's life on a faulty disk, all of it drawn from one seed: crashes inside any operation, recovery and repair
 * included; power losses; failed syncs; full disks; compression; and damage to its files. After each restart it checks that:
 *
 * <ul>
 *   <li>without damage, nothing acknowledged is gone and no loss or damage is reported;
 *   <li>with damage, acknowledged entries are gone only if a loss is reported, and no read is ever wrong;
 *   <li>a scrub finds the damage, and a healthy peer heals all of it.
 * </ul>
 */
final class LogSimulation {
    private static final int RESTARTS = 8;

    private final SplittableRandom random;
    private final MemoryDisk disk;
    private final Path directory;
    private final LogOptions options;
    private final ExpectedLog expected;

    /** Then there is no blind spot: whatever is gone is reported. */
    private final boolean witnessesEveryWrite;

    /** For each entry, the last one acknowledged before it was written. */
    private final Map<Long, Long> acknowledgedBefore = new HashMap<>();

    private long acknowledged;

    /** What the mark on disk vouches for. Later entries that vanish along with the power leave no trace. */
    private long settled;

    private boolean compresses;
    private int compressions;
    private boolean damaged;
    private boolean mayHaveVanished;
    private boolean mayReportLoss;

    LogSimulation(long seed, boolean witnessesEveryWrite) {
        this.witnessesEveryWrite = witnessesEveryWrite;
        random = new SplittableRandom(seed);
        disk = new MemoryDisk(random.split());
        directory = disk.path("/log");
        options = LogOptions.tiny()
                .withSegmentBytes(1 + random.nextInt(6000))
                .withOpenFiles(2 + random.nextInt(6))
                .withPrepareBytes(random.nextInt(3) * 2048)
                .startingAfter(random.nextBoolean() ? 0 : 30_000_000_000L);
        expected = new ExpectedLog(options.origin(), random.split());
    }

    LogSimulation onADiskThatIgnoresSyncs() {
        disk.ignoreSyncs();
        return this;
    }

    LogSimulation withControlRecords() {
        expected.addControlRecords();
        return this;
    }

    LogSimulation withLinks() {
        expected.linkEntries();
        return this;
    }

    /** Any finished segment may be compressed, so truncations and a lost end of the log reach compressed ones too. */
    LogSimulation withCompression() {
        compresses = true;
        return this;
    }

    int compressions() {
        return compressions;
    }

    void run() {
        for (int restart = 0; restart < RESTARTS; restart++) {
            disk.crashAfter(random.nextInt(random.nextInt(4) == 0 ? 15 : compresses ? 400 : 120));
            try {
                live();
            } catch (MemoryDisk.Crash crash) {
                // The next start has to cope with whatever this left.
            } catch (UncheckedIOException e) {
                assertThat(e).hasRootCauseMessage("Input/output error");
            }
            disk.calm();
            if (random.nextBoolean()) {
                disk.losePower();
                if (mayHaveVanished && !witnessesEveryWrite) acknowledged = Math.min(acknowledged, settled);
            }
        }
        start();
    }

    private void live() {
        SegmentLog log = start();
        for (int steps = random.nextInt(12); steps > 0; steps--) {
            if (random.nextInt(40) == 0) disk.failNextSync();
            switch (random.nextInt(12)) {
                case 0 -> truncate(log);
                case 1 -> damageWhileRunning(log);
                case 2, 3 -> keepUp(log);
                default -> append(log);
            }
            if (compresses && random.nextBoolean()) compressSome(log);
        }
        if (random.nextBoolean()) {
            log.close();
            settled = acknowledged;
        }
        if (random.nextBoolean()) damageWhileStopped();
    }

    private SegmentLog start() {
        SegmentLog log = SegmentLog.openUnwatched(directory, options);
        log.witnessEveryWriteWhile(() -> witnessesEveryWrite);
        if (log.recovery().mayHaveLostAcknowledgedData()) {
            assertThat(mayReportLoss)
                    .as("a loss is reported only if there was one")
                    .isTrue();
        } else {
            assertThat(log.lastIndex())
                    .as("the last entry, with no loss reported")
                    .isGreaterThanOrEqualTo(acknowledged);
        }
        for (long index = acknowledged + 1; index <= log.lastIndex(); index++)
            acknowledgedBefore.putIfAbsent(index, acknowledged);
        acknowledged = log.lastIndex();
        settled = acknowledged;
        expected.truncateAfter(acknowledged);
        log.forgetLoss();
        mayReportLoss = damaged;
        if (damaged) heal(log);
        assertThat(log.repair().damagedSegments()).isEmpty();
        assertThat(disk.filesIn(directory)).noneMatch(file -> file.toString().contains(".log."));
        expected.assertHeldBy(log);
        return log;
    }

    private void append(SegmentLog log) {
        List<LogEntry> entries = expected.grow(1 + random.nextInt(4));
        entries.forEach(entry -> acknowledgedBefore.put(entry.index(), acknowledged));
        boolean noSpace = random.nextInt(10) == 0;
        if (noSpace) disk.runOutOfSpaceOnce();
        log.append(entries);
        acknowledged = expected.lastIndex();
    }

    /** It is also called while there is damage, which it must neither hide nor make worse. */
    private void compressSome(SegmentLog log) {
        for (Segment segment : log.compressor().finishedBy(acknowledged)) {
            if (random.nextInt(3) == 0) continue;
            if (random.nextInt(10) == 0) disk.runOutOfSpaceOnce();
            try {
                if (log.compressor().compress(segment, _ -> {}) instanceof SegmentCompressor.Outcome.Compressed)
                    compressions++;
            } catch (IOException e) {
                if (!Disk.isFull(e)) throw new UncheckedIOException(e);
            }
            disk.findSpace();
        }
    }

    private void keepUp(SegmentLog log) {
        try {
            log.keepUp();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        settled = acknowledged;
    }

    private void truncate(SegmentLog log) {
        acknowledged = Math.max(0, acknowledged - random.nextInt(12));
        settled = Math.min(settled, acknowledged);
        if (random.nextInt(4) == 0) {
            mayReportLoss = true;
            log.setAsideAfter(acknowledged);
        } else {
            log.truncateAfter(acknowledged);
        }
        expected.truncateAfter(acknowledged);
    }

    private void damageWhileRunning(SegmentLog log) {
        damage(1 + random.nextInt(3), false);
        if (compresses && random.nextBoolean()) compressSome(log);
        heal(log);
        expected.assertHeldBy(log);
    }

    private void damageWhileStopped() {
        boolean afterPowerLoss = random.nextInt(3) == 0;
        if (afterPowerLoss) {
            // The one blind spot: a bit flipped in the very last write looks like a write that the power loss tore.
            disk.losePower();
            if (!witnessesEveryWrite) acknowledged = acknowledgedBefore.getOrDefault(acknowledged, 0L);
        }
        boolean oneBit = afterPowerLoss && !witnessesEveryWrite;
        damage(oneBit ? 1 : 1 + random.nextInt(3), oneBit);
    }

    private void damage(int times, boolean onlyBits) {
        damaged = true;
        mayReportLoss = true;
        for (int i = 0; i < times; i++) {
            List<Path> files = disk.filesIn(directory).stream()
                    .filter(file ->
                            file.toString().contains("-") || file.toString().endsWith("/seals"))
                    .toList();
            if (files.isEmpty()) return;
            Path tail = files.reversed().stream()
                    .filter(name -> !name.endsWith("seals"))
                    .findFirst()
                    .orElse(files.getLast());
            Path file = random.nextInt(3) == 0 ? tail : files.get(random.nextInt(files.size()));
            mayHaveVanished |= !onlyBits && isLastSegment(file, files);
            disk.tamper(file, bytes -> injure(bytes, onlyBits ? 0 : random.nextInt(6)));
        }
    }

    /** Damage to any other file leaves a later segment to bear witness. */
    private static boolean isLastSegment(Path file, List<Path> files) {
        return file.toString().endsWith(".log")
                && files.stream()
                        .noneMatch(other -> other.toString().endsWith(".log")
                                && other.toString().compareTo(file.toString()) > 0);
    }

    private byte @Nullable [] injure(byte[] bytes, int how) {
        if (bytes.length == 0) return bytes;
        int from = random.nextInt(bytes.length);
        int to = Math.min(bytes.length, from + 1 + random.nextInt(1024));
        switch (how) {
            case 2 -> Arrays.fill(bytes, from, to, (byte) 0);
            case 3 -> System.arraycopy(bytes, random.nextInt(bytes.length - (to - from) + 1), bytes, from, to - from);
            case 4 -> {
                return Arrays.copyOf(bytes, from);
            }
            case 5 -> {
                return null;
            }
            default -> bytes[from] ^= (byte) (1 << random.nextInt(8));
        }
        return bytes;
    }

    private void heal(SegmentLog log) {
        if (random.nextBoolean()) expected.unreadableIn(log);
        for (long index = 1; index <= log.lastIndex(); ) {
            LogRepair.Scrubbed scrubbed = log.repair().scrub(index, bytes -> {});
            assertThat(scrubbed.brokenAtIndex()).isZero();
            index = scrubbed.lastIndex() + 1;
        }
        for (long segment : log.repair().damagedSegments()) {
            assertThat(log.repair().repair(segment, expected.asPeer()).firstUnreadableIndex())
                    .isZero();
        }
        damaged = false;
        mayHaveVanished = false;
    }
}
