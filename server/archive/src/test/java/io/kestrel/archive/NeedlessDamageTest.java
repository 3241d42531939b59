package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Damage stops a reader only at an entry that it needs, and that no segment has intact. */
class NeedlessDamageTest {
    private final MemoryStore store = new MemoryStore();
    private final MemoryLog log = new MemoryLog("SeatSold").grow(3_000);

    @Test
    void aReaderFindsItsFirstEntryBeyondDamagedBlocks() throws IOException {
        uploadAsOneSegment();
        spoilAt(0.05, 0.3);

        assertThat(rest(new ArchiveReader(archived(), log.fingerprintAt(2_000))))
                .isEqualTo(entries(2_001, 3_000));
        assertThatThrownBy(() -> rest(new ArchiveReader(archived(), log.fingerprintAt(500))))
                .hasMessageContaining("damaged after position");
    }

    @Test
    void aRepairTakesEntriesFromBetweenTwoDamagedBlocksAndStillNeedsItsAnchor() throws IOException {
        uploadAsOneSegment();
        spoilAt(0.1, 0.9);
        var entries = new ArchivedEntries(archived(), () -> {});
        MemoryLog other = new MemoryLog("SeatHeld").grow(1_510);

        assertThat(entries.leadingTo(log.fingerprintAt(1_510), 1_500, 1_505, Long.MAX_VALUE))
                .isEqualTo(entries(1_500, 1_505));
        assertThatThrownBy(() -> entries.leadingTo(other.fingerprintAt(1_510), 1_500, 1_505, 1))
                .hasMessageContaining("is not the one");
        assertThatThrownBy(() -> entries.leadingTo(log.fingerprintAt(1_510), 1, 1_505, 1))
                .hasMessageContaining("Delete nothing");
    }

    @Test
    void anEntryComesFromAnotherSegmentThatHasItButACheckNamesTheDamage() throws IOException {
        var neverDeletes = new LogUploader(archived(), log, log.bytesAfter(0), (_, _) -> {});
        for (long through : new long[] {500, 1_500, 3_000}) {
            neverDeletes.findEnd();
            neverDeletes.uploadNext(through);
        }
        spoilAt(0.3);

        assertThat(rest(new ArchiveReader(archived(), ArchiveReader.START))).isEqualTo(entries(1, 3_000));
        assertThatThrownBy(() -> rest(ArchiveReader.checking(archived(), ArchiveReader.START)))
                .hasMessageContaining(".full.");
    }

    @Test
    void theLogsOwnEntriesLeadToAnAnchorThatIsDamagedInTheArchive() throws IOException {
        uploadAsOneSegment();
        spoilAt(0.5);
        var reader = new ArchiveReader(archived(), ArchiveReader.START);
        assertThatThrownBy(() -> rest(reader)).isInstanceOf(ArchiveException.class);
        int lost = (int) reader.reached().index();
        log.damaged.add(2_900L);
        MemoryLog forked = log.forkAfter(lost - 10, "SeatHeld").grow(20);

        for (long anchor : new long[] {lost + 1, 2_901})
            assertThat(toRepair(log).leadingTo(log.fingerprintAt(anchor), lost, lost, 1))
                    .isEqualTo(entries(lost, lost));
        assertThatThrownBy(() -> toRepair(forked).leadingTo(forked.fingerprintAt(lost + 1), lost, lost, 1))
                .hasMessageContaining("is not the one");
        log.damaged.add(lost + 1L);
        assertThatThrownBy(() -> toRepair(log).leadingTo(log.fingerprintAt(lost + 2), lost, lost, 1))
                .hasMessageContaining("Delete nothing");
    }

    private ArchivedEntries toRepair(MemoryLog own) throws IOException {
        return new ArchivedEntries(
                archived(),
                () -> {},
                index -> own.damaged.contains(index) ? Optional.empty() : Optional.of(own.entry(index)));
    }

    private void uploadAsOneSegment() throws IOException {
        new LogUploader(archived(), log, log.bytesAfter(0)).uploadNext(log.lastIndex());
    }

    private void spoilAt(double... shares) {
        byte[] segment =
                store.objects.ceilingEntry(store.keysWith(".full.").getFirst()).getValue();
        for (double share : shares) segment[(int) (share * segment.length)] ^= 1;
    }

    private ArchivedLog archived() throws IOException {
        return Archive.of(new UUID(1, 1), Archive.Kind.CLUSTER, store, Duration.ZERO)
                .log();
    }

    private List<LogEntry> entries(int first, int last) {
        return log.records.subList(first - 1, last).stream()
                .map(LogRecord::entry)
                .toList();
    }

    private static List<LogEntry> rest(ArchiveReader reader) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        while (reader.nextRecord() instanceof LogRecord record) entries.add(record.entry());
        return entries;
    }
}
