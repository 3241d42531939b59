package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.repair.RecoveryResult;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The digests can be worked out again, so no fault of theirs may cost a sound entry or stop the log. */
class StaleDigestsTest {
    private static final LogOptions OPTIONS = LogOptions.tiny();
    private static final int ENTRIES = 20;

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path folder = disk.path("/log");

    /** It replaces entries without a look at their digests, and writes only the start of the mark's slots. */
    @Test
    void thoseThatAnEarlierReleaseLeftBehindCondemnNothing() throws IOException {
        write(folder, List.of(noOp(1, 1), noOp(2, 1)));
        byte[] digests = Files.readAllBytes(folder.resolve("digests"));
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.truncateAfter(1);
            log.append(List.of(noOp(2, 2)));
        }
        disk.tamper(folder.resolve("digests"), _ -> digests);
        disk.tamper(folder.resolve("synced"), bytes -> {
            for (int slot = 0; slot < bytes.length; slot += 512) Arrays.fill(bytes, slot + 12, slot + 72, (byte) 0);
            return bytes;
        });

        assertHolds(List.of(noOp(1, 1), noOp(2, 2)));
    }

    /** Until its first event, each log has the same hash chain. */
    @ParameterizedTest
    @ValueSource(ints = {ENTRIES / 2, 2 * ENTRIES})
    void norDoThoseOfAnotherLog(int itsEntries) throws IOException {
        List<LogEntry> own = entriesOf(1, ENTRIES);
        write(folder, own);
        write(disk.path("/other"), entriesOf(2, itsEntries));
        byte[] foreign = Files.readAllBytes(disk.path("/other/digests"));
        disk.tamper(folder.resolve("digests"), _ -> foreign);

        assertHolds(own);
    }

    @Test
    void evenIfThatLogHasHadNoEvent() throws IOException {
        write(folder, entriesOf(1, ENTRIES));
        write(disk.path("/other"), List.of(noOp(1, 2)));
        byte[] foreign = Files.readAllBytes(disk.path("/other/digests"));
        disk.tamper(folder.resolve("digests"), _ -> foreign);

        assertHolds(entriesOf(1, ENTRIES));
    }

    /** Then it may as well be the entries that have changed. So they wait for a peer's word, but none is given up. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orNeitherHas(boolean aPeerHasThem) throws IOException {
        List<LogEntry> own = List.of(noOp(1, 1), noOp(2, 2), noOp(3, 3));
        write(folder, own);
        write(disk.path("/other"), List.of(noOp(1, 2), noOp(2, 2), noOp(3, 2), noOp(4, 2)));
        byte[] foreign = Files.readAllBytes(disk.path("/other/digests"));
        disk.tamper(folder.resolve("digests"), _ -> foreign);

        for (int start = 0; start < 2; start++) {
            try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
                log.repair().repair(1, (_, _, _) -> List.of());
                assertThat(log.repair().damagedSegments()).containsExactly(1L);
                assertThatThrownBy(() -> log.entry(1)).isInstanceOf(DamagedLogException.class);
            }
        }
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            if (!aPeerHasThem) log.repair().keepSuspects();
            log.repair()
                    .repair(1, (first, last, _) -> aPeerHasThem ? own.subList((int) first - 1, (int) last) : List.of());
            assertThat(log.repair().damagedSegments()).isEmpty();
        }
        assertHolds(own);
    }

    /** As at the first start after an upgrade. */
    @Test
    void aLogWithoutThemOpensOnAFullDisk() throws IOException {
        write(folder, List.of(noOp(1, 1)));
        Files.delete(folder.resolve("digests"));
        disk.setFull(true);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.lastIndex()).isEqualTo(1);
        }
    }

    private void assertHolds(List<LogEntry> entries) throws IOException {
        assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isEmpty();
        for (int start = 0; start < 2; start++) {
            try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
                assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
                for (LogEntry entry : entries)
                    assertThat(log.entry(entry.index())).isEqualTo(entry);
            }
        }
    }

    private static List<LogEntry> entriesOf(long firstTerm, int count) {
        List<LogEntry> entries = new ArrayList<>(List.of(noOp(1, firstTerm)));
        for (LogEntry entry : new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(firstTerm)).grow(count - 1))
            entries.add(new LogEntry(entry.index() + 1, entry.term() + firstTerm, entry.kind(), entry.payload()));
        return entries;
    }

    private static LogEntry noOp(long index, long term) {
        return new LogEntry(index, term, Kind.NO_OP, new byte[0]);
    }

    private static void write(Path folder, List<LogEntry> entries) {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(entries);
        }
    }
}
