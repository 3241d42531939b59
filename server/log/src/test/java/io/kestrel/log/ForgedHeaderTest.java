package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.write.SyncMark;
import io.kestrel.log.write.SyncMark.Reading;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The data of an event is a record's header, made for the offset at which it lies. The real header is then damaged. */
@ParameterizedClass(name = "format {0}")
@ValueSource(ints = {3, 4})
class ForgedHeaderTest {
    @Parameter
    int format;

    private static final LogOptions OPTIONS = LogOptions.tiny();
    private static final Segment FIRST = new Segment(1, 1);
    private static final int VERSION_AT = 5;

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));

    @Test
    void oneThatClaimsToBeTheNextEntryIsNotBelieved() throws IOException {
        assertHeals(1);
    }

    @Test
    void oneOfAnUnknownFormatDoesNotStopTheStart() throws IOException {
        assertHeals(2);
    }

    @Test
    void oneInTheLastRecordDoesNotBecomeTheEndOfTheLog() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(4, 5, 1);
        Path folder = write("/log", entries);
        flipHeaders(folder, entries, 4);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.lastIndex()).isEqualTo(3);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    @Test
    void oneInATornWriteIsCutOffWithIt() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(4, 5, 1);
        Path folder = write("/log", entries.subList(0, 3));
        byte[] mark = Files.readAllBytes(folder.resolve("synced"));

        write("/log", entries.subList(3, 4));
        disk.tamper(folder.resolve("synced"), _ -> mark);

        wipeStarts(folder, entries, 4);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.lastIndex()).isEqualTo(3);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
            assertThat(log.repair().damagedSegments()).isEmpty();
        }
    }

    /** Or any writer could have a power cut leave a majority that counts as having lost data. */
    @Test
    void noPowerCutMakesALossOfAnEventThatIsFullOfThem() throws IOException {
        List<LogEntry> entries = entriesWithForgeries(4, 5, 1, 20);
        List<String> losses = new ArrayList<>();
        for (int seed = 0; seed < 50; seed++) {
            for (int step = 0; step < 12; step++) {
                var failing = new MemoryDisk(new SplittableRandom(seed));
                SegmentLog crashing = SegmentLog.openUnwatched(failing.path("/log"), OPTIONS);
                crashing.append(entries.subList(0, 3));
                failing.crashAfter(step);
                boolean acknowledged = catchThrowable(() -> crashing.append(entries.subList(3, 4))) == null;
                failing.calm();
                failing.losePower();

                try (var log = SegmentLog.openUnwatched(failing.path("/log"), OPTIONS)) {
                    assertThat(log.lastIndex()).isBetween(acknowledged ? 4L : 3L, 4L);
                    if (log.recovery().mayHaveLostAcknowledgedData()) losses.add("seed " + seed + ", step " + step);
                }
            }
        }
        assertThat(losses).isEmpty();
    }

    /** The mark that was synced for it must not go on saying that nothing later was acknowledged. */
    @Test
    void theMarkBindsOnlyUntilTheNextOrdinaryWrite() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(3, 4, 1);
        Path folder = disk.path("/log");
        SegmentLog crashing = SegmentLog.openUnwatched(folder, OPTIONS);
        crashing.append(entries.subList(0, 3));
        disk.losePower();
        assertThat(SyncMark.read(folder))
                .extracting(Reading::index, Reading::binding)
                .containsExactly(3L, true);

        crashing.append(entries.subList(3, 4));
        disk.losePower();
        assertThat(SyncMark.read(folder))
                .extracting(Reading::index, Reading::binding)
                .containsExactly(4L, false);
    }

    @Test
    void oneInALastRecordWhoseStartIsGoneDoesNotBecomeTheEndOfTheLog() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(4, 5, 1);
        Path folder = write("/log", entries);
        wipeStarts(folder, entries, 4);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.lastIndex()).isEqualTo(3);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    @Test
    void oneInASecondRecordWhoseStartIsGoneContradictsNoRealOne() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(3, 2, 1);
        Path folder = write("/log", entries);
        wipeStarts(folder, entries, 1, 3);
        assertHeals(folder, entries);
    }

    /** No real header is left that would contradict it. */
    @Test
    void oneThatClaimsAnEntryWhoseOwnHeaderIsGoneIsNotBelieved() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(3, 2, 1);
        Path folder = write("/log", entries);
        wipeStarts(folder, entries, 1, 2, 3);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThatThrownBy(() -> log.entry(2)).isInstanceOf(DamagedLogException.class);
        }
        assertHeals(folder, entries);
    }

    @Test
    void oneInASecondDamagedRecordContradictsNoRealOne() throws IOException {
        List<LogEntry> entries = entriesWithAForgery(3, 2, 1);
        Path folder = write("/log", entries);
        flipHeaders(folder, entries, 1, 3);
        assertHeals(folder, entries);
    }

    private void assertHeals(int version) throws IOException {
        List<LogEntry> entries = entriesWithAForgery(1, 2, version);
        Path flipped = write("/flipped", entries);
        flipHeaders(flipped, entries, 1);
        assertHeals(flipped, entries);

        // With the start of its batch gone too, nothing says where the record ends.
        Path folder = write("/log", entries);
        disk.tamper(FIRST.file(folder), bytes -> {
            Arrays.fill(bytes, 0, RecordHeader.BYTES + Batch.HEADER_BYTES, (byte) 0);
            return bytes;
        });
        assertHeals(folder, entries);
    }

    private static void assertHeals(Path folder, List<LogEntry> entries) {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.repair().repair(1, (first, last, _) -> entries.subList((int) first - 1, (int) last));

            for (LogEntry entry : entries) assertThat(log.entry(entry.index())).isEqualTo(entry);
        }
    }

    private void flipHeaders(Path folder, List<LogEntry> entries, int... indexes) throws IOException {
        disk.tamper(FIRST.file(folder), bytes -> {
            for (int index : indexes) bytes[offsetOf(index, entries) + 30] ^= 1;
            return bytes;
        });
    }

    private void wipeStarts(Path folder, List<LogEntry> entries, int... indexes) {
        disk.tamper(FIRST.file(folder), bytes -> {
            for (int index : indexes) {
                int at = offsetOf(index, entries);
                Arrays.fill(bytes, at, at + RecordHeader.BYTES + Batch.HEADER_BYTES, (byte) 0);
            }
            return bytes;
        });
    }

    private static int offsetOf(int index, List<LogEntry> entries) {
        return entries.stream()
                .limit(index - 1)
                .mapToInt(entry -> RecordHeader.BYTES + entry.payload().length)
                .sum();
    }

    private List<LogEntry> entriesWithAForgery(long inIndex, long claimedIndex, int version) throws IOException {
        return entriesWithForgeries(inIndex, claimedIndex, version, 1);
    }

    private List<LogEntry> entriesWithForgeries(long inIndex, long claimedIndex, int version, int count)
            throws IOException {
        String probe = "?".repeat(count * RecordHeader.BYTES);
        write("/probe", entriesWith(inIndex, probe.getBytes(StandardCharsets.ISO_8859_1)));
        int start = Files.readString(FIRST.file(disk.path("/probe")), StandardCharsets.ISO_8859_1)
                .indexOf(probe);
        var chain = new ChainHead(inIndex - 1, ChainHead.EMPTY.hash(), 0);
        var claimed = new Fingerprint(claimedIndex, 1, chain);
        var data = ByteBuffer.allocate(probe.length());
        while (data.hasRemaining()) {
            int at = start + data.position();
            byte[] forged =
                    new RecordHeader(claimed, LogEntry.Kind.NO_OP, false, 0, 0, claimedIndex - 1, null).encode(at);
            forged[VERSION_AT] = (byte) version;
            Bytes.putInt(forged, 0, Bytes.checksum(forged, Integer.BYTES, forged.length) ^ at);
            data.put(forged);
        }
        return entriesWith(inIndex, data.array());
    }

    private List<LogEntry> entriesWith(long inIndex, byte[] data) {
        List<LogEntry> entries = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (long index = 1; index <= 4; index++) {
            Event event = Event.of("Sold").withData(Data.wrap(index == inIndex ? data : new byte[1]));
            Batch batch =
                    Batch.seal(head, 1, index, List.of(EncodedAppend.of("key", List.of(event))), List.of(), format);
            entries.add(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        return entries;
    }

    private Path write(String folder, List<LogEntry> entries) {
        try (var log = SegmentLog.openUnwatched(disk.path(folder), OPTIONS)) {
            log.append(entries);
        }
        return disk.path(folder);
    }
}
