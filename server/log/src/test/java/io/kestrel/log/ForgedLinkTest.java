package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryLink;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * As {@link ForgedHeaderTest}, where the entry chain has begun or is about to. The forgery has the best link that a client could
 * work out, and ends where its real record does. Then the starts of any of the records are wiped.
 */
@ParameterizedClass(name = "format {0}")
@ValueSource(ints = {3, 4})
class ForgedLinkTest {
    @Parameter
    int format;

    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(1 << 20);
    private static final Segment FIRST = new Segment(1, 1);
    private static final int ENTRIES = 6;
    private static final String PROBE = "?".repeat(RecordHeader.MOST_BYTES);

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "4, true", "4, false"})
    void itIsNeverTakenForAnEntryAndKeepsNoRepairBack(int firstLinked, boolean hasALink) throws IOException {
        for (int holder = 2; holder <= ENTRIES; holder++) {
            if (holder == firstLinked) continue;
            for (int claimed = 2; claimed <= ENTRIES + 1; claimed++) {
                List<LogRecord> records = withAForgery(firstLinked, holder, claimed, hasALink);
                for (int wiped = 1; wiped < 1 << ENTRIES; wiped++)
                    assertHeals(records, wiped, "in %d, as %d, wiped %d".formatted(holder, claimed, wiped));
            }
        }
    }

    /** @param wiped a bit for each record */
    private static void assertHeals(List<LogRecord> records, int wiped, String which) throws IOException {
        var disk = new MemoryDisk(new SplittableRandom(1));
        Path folder = write(disk, records);
        // They would give it away, and a log need not have them.
        Files.deleteIfExists(folder.resolve("digests"));
        disk.tamper(FIRST.file(folder), bytes -> {
            for (int slot = 0; slot < ENTRIES; slot++) {
                int at = endOf(slot, records);
                LogRecord record = records.get(slot);
                int length = record.header().headerBytes() + Math.min(Batch.HEADER_BYTES, record.payload().length);
                if ((wiped >> slot & 1) != 0) Arrays.fill(bytes, at, at + length, (byte) 0);
            }
            return bytes;
        });
        List<LogEntry> entries = records.stream().map(LogRecord::entry).toList();

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.lastIndex()).as(which).isLessThanOrEqualTo(ENTRIES);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).as(which).isEqualTo(log.lastIndex() < ENTRIES);
            for (LogRecord record : records.subList(0, (int) log.lastIndex())) {
                try {
                    assertThat(log.fingerprintAt(record.header().index()))
                            .as(which)
                            .isEqualTo(record.header().fingerprint());
                } catch (DamagedLogException _) {
                    // It is repaired below.
                }
            }
            log.repair().repair(1, (first, last, _) -> entries.subList((int) first - 1, (int) last));
            for (LogEntry entry : entries.subList(0, (int) log.lastIndex()))
                assertThat(log.entry(entry.index())).as(which).isEqualTo(entry);
        }
    }

    private List<LogRecord> withAForgery(int firstLinked, int holder, int claimed, boolean hasALink)
            throws IOException {
        List<LogRecord> probed = records(firstLinked, holder, PROBE.getBytes(StandardCharsets.ISO_8859_1));
        Path file = FIRST.file(write(new MemoryDisk(new SplittableRandom(1)), probed));
        int at = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(PROBE);
        Fingerprint known = probed.get(Math.min(holder, claimed) - 2).header().fingerprint();
        var entry = new Fingerprint(claimed, 9, known.chain());
        EntryLink link = hasALink ? new EntryLink(known.link(), ChainHash.of(new byte[0], 0)) : null;
        if (link != null) entry = link.applyTo(entry, Kind.NO_OP, false);
        int payloadBytes = endOf(holder, probed) - at - (hasALink ? RecordHeader.MOST_BYTES : RecordHeader.BYTES);
        byte[] forged = new RecordHeader(entry, Kind.NO_OP, false, payloadBytes, 0, claimed - 1, link).encode(at);
        return records(firstLinked, holder, Arrays.copyOf(forged, PROBE.length()));
    }

    private List<LogRecord> records(int firstLinked, int holder, byte[] data) {
        List<LogRecord> records = new ArrayList<>();
        var last = new Fingerprint(0, 0, ChainHead.EMPTY);
        for (int index = 1; index <= ENTRIES; index++) {
            Event event = Event.of("Sold").withData(Data.wrap(index == holder ? data : new byte[1]));
            Batch batch = Batch.seal(
                    last.chain(), 1, index, List.of(EncodedAppend.of("key", List.of(event))), List.of(), format);
            LogEntry entry = index == firstLinked
                    ? new LogEntry(index, 1, Kind.BARRIER, EntryLink.beginningTheChain(new byte[0]))
                    : new LogEntry(index, 1, Kind.BATCH, batch.bytes());
            records.add(LogRecord.following(last, entry, 0));
            last = records.getLast().header().fingerprint();
        }
        return records;
    }

    private static int endOf(int count, List<LogRecord> records) {
        return records.stream()
                .limit(count)
                .mapToInt(record -> (int) record.header().recordBytes())
                .sum();
    }

    private static Path write(MemoryDisk disk, List<LogRecord> records) {
        try (var log = SegmentLog.openUnwatched(disk.path("/log"), OPTIONS)) {
            log.append(records.stream().map(LogRecord::entry).toList());
        }
        return disk.path("/log");
    }
}
