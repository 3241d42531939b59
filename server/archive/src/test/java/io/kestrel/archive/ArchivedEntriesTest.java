package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ArchivedEntriesTest {
    private final MemoryStore store = new MemoryStore();
    private final MemoryLog log = new MemoryLog("SeatSold").grow(100);

    @Test
    void entriesOfEveryKindAreGivenAcrossSegments() throws IOException {
        List<LogEntry> entries = archiveOf(log).leadingTo(log.fingerprintAt(70), 15, 60, Long.MAX_VALUE);

        assertThat(store.keysWith(".full.")).hasSizeGreaterThan(5);
        assertThat(entries)
                .usingRecursiveFieldByFieldElementComparator()
                .isEqualTo(log.records.subList(14, 60).stream()
                        .map(record -> record.entry())
                        .toList());
    }

    @Test
    void anotherLogsEntriesAreRefusedEvenIfOnlyTheFirstFewWouldBeGiven() throws IOException {
        MemoryLog other = new MemoryLog("SeatHeld").grow(100);
        ArchivedEntries archived = archiveOf(other);

        assertThat(archived.leadingTo(other.fingerprintAt(70), 15, 60, 1)).hasSize(1);
        assertThatThrownBy(() -> archived.leadingTo(log.fingerprintAt(70), 15, 60, 1))
                .hasMessageContaining("entry 70 is not the one");
    }

    @Test
    void nothingIsGivenUnlessTheArchiveLeadsAllTheWayToTheAnchor() throws IOException {
        ArchivedEntries archived = archiveOf(log);

        assertThat(archived.leadingTo(log.grow(1).fingerprintAt(101), 15, 60, 1))
                .isEmpty();
        store.objects.remove(store.keysWith(".full.").get(3));
        assertThatThrownBy(() -> archived.leadingTo(log.fingerprintAt(100), 1, 2, 1))
                .hasMessageContaining("a segment is missing");
    }

    private ArchivedEntries archiveOf(MemoryLog source) throws IOException {
        ArchivedLog archived = Archive.of(new UUID(1, 1), Archive.Kind.CLUSTER, store, Duration.ZERO)
                .log();
        var uploader = new LogUploader(archived, source, 2_000);
        while (uploader.findEnd().index() < source.lastIndex()) uploader.uploadNext(source.lastIndex());
        return new ArchivedEntries(archived, () -> {});
    }
}
