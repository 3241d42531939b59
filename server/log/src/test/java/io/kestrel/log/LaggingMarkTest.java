package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.repair.EntrySource;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.repair.RecoveryResult;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six entries were acknowledged, and a power cut has left the mark at the third. Then the disk fails too. */
class LaggingMarkTest {
    private static final LogOptions OPTIONS =
            LogOptions.tiny().withSegmentBytes(20_000).withPrepareBytes(0);
    private static final Segment FIRST = new Segment(1, 1);
    private static final int MARKED = 3;
    private static final int ACKNOWLEDGED = 6;

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path folder = disk.path("/log");
    private final List<LogEntry> entries = new ArrayList<>();
    private final EntrySource peer = (first, last, _) -> entries.subList((int) first - 1, (int) last);
    private final byte[] laggingMark;

    LaggingMarkTest() throws IOException {
        ChainHead head = ChainHead.EMPTY;
        for (long index = 1; index <= ACKNOWLEDGED; index++) {
            Event event = Event.of("Sold").withData(Data.wrap(new byte[100]));
            Batch batch = Batch.seal(head, 1, index, List.of(EncodedAppend.of("key", List.of(event))));
            entries.add(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        SegmentLog crashing = open();
        crashing.append(entries.subList(0, MARKED));
        crashing.keepUp();
        laggingMark = Files.readAllBytes(folder.resolve("synced"));

        for (LogEntry entry : entries.subList(MARKED, ACKNOWLEDGED)) crashing.append(List.of(entry));
        disk.tamper(folder.resolve("synced"), _ -> laggingMark);
    }

    @Test
    void aWipedHeaderBeforeAWholeBatchIsAHole() {
        wipeStartOf(MARKED + 1, RecordHeader.BYTES);

        try (var log = open()) {
            assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
            log.repair().repair(1, peer);
            assertHoldsAll(log);
        }
    }

    /** They might be a client's data, so they are no entries. But they might not, so this is no mere torn write. */
    @Test
    void laterRecordsThatNothingVouchesForCountAsALoss() {
        wipeStartOf(MARKED + 1, RecordHeader.BYTES + Batch.HEADER_BYTES);

        try (var log = open()) {
            assertThat(log.lastIndex()).isEqualTo(MARKED);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    @Test
    void aReadFaultCountsAsALossOnlyUntilItHasPassed() {
        spoilTheFile();
        for (int start = 0; start < 2; start++) {
            try (var log = open()) {
                assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
            }
        }
        disk.mendSectors();

        try (var log = open()) {
            assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
            assertHoldsAll(log);
        }
    }

    @Test
    void unlessARepairHasWrittenOverWhatItHid() {
        spoilTheFile();
        open().repair().repair(1, peer);
        assertLostForGood();
    }

    @Test
    void orTheLogHasGoneOnWithoutIt() {
        spoilTheFile();
        open().append(List.of(entries.get(MARKED)));
        assertLostForGood();
    }

    @Test
    void orHasBeenCut() {
        spoilTheFile();
        SegmentLog log = open();
        disk.mendSectors();
        log.truncateAfter(0);
        assertLostForGood();
    }

    /** The file that was left as it was holds more entries than its segment. It must not pass for the end of the log. */
    @Test
    void theSegmentThatWasBegunAfterAnUnreadableEndIsNoStray() throws IOException {
        replaceWhatAReadFaultHides(ACKNOWLEDGED);
        Files.delete(FIRST.offsetIndex(folder));

        try (var log = open()) {
            assertThat(log.termAt(ACKNOWLEDGED)).isEqualTo(2);
            assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {MARKED + 1, ACKNOWLEDGED})
    void itsLossIsReportedThoughTheFileBeforeItReachesTheMark(int replacedThrough) throws IOException {
        replaceWhatAReadFaultHides(replacedThrough);
        deleteTheLastFile();

        assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isNotEmpty();
        for (int start = 0; start < 2; start++) assertLostForGood();
    }

    @Test
    void alsoIfItsOffsetIndexIsGone() throws IOException {
        replaceWhatAReadFaultHides(ACKNOWLEDGED);
        deleteTheLastFile();
        Files.delete(FIRST.offsetIndex(folder));

        assertLostForGood();
    }

    /** The mark must not put its entry after ones that never led up to it. */
    @Test
    void alsoIfOnlyAPartOfThatFileHasRecovered() throws IOException {
        try (var log = open()) {
            log.append(List.of(new LogEntry(ACKNOWLEDGED + 1, 1, LogEntry.Kind.BARRIER, new byte[BadSectors.BYTES])));
            log.append(List.of(new LogEntry(ACKNOWLEDGED + 2, 1, LogEntry.Kind.BARRIER, new byte[1])));
        }
        disk.tamper(folder.resolve("synced"), _ -> laggingMark);
        disk.spoilSectorAt(FIRST.file(folder), BadSectors.BYTES);
        replaceWhatAReadFaultHides(ACKNOWLEDGED + 2);
        deleteTheLastFile();
        disk.spoilSectorAt(FIRST.file(folder), BadSectors.BYTES);

        try (var log = open()) {
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
            assertThat(log.termAt(log.lastIndex())).isEqualTo(1);
        }
    }

    /** It may as well name an entry of a file that is gone, and nothing else on the disk says which. No entry is dropped. */
    @Test
    void aMarkThatNamesAnEntryOfALaterTermCountsAsALoss() throws IOException {
        takeTheMarkOfALogThatHolds(new LogEntry(1, 2, LogEntry.Kind.BARRIER, new byte[1]));

        try (var log = open()) {
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
            for (LogEntry entry : entries) assertThat(log.entry(entry.index())).isEqualTo(entry);
        }
    }

    @Test
    void oneThatNamesAnEntryWhichALaterTermHasReplacedDoesNot() throws IOException {
        takeTheMarkOfALogThatHolds(new LogEntry(1, 0, LogEntry.Kind.BARRIER, new byte[1]));

        try (var log = open()) {
            assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
        }
    }

    private void takeTheMarkOfALogThatHolds(LogEntry entry) throws IOException {
        Path other = disk.path("/other");
        try (var log = SegmentLog.openUnwatched(other, OPTIONS)) {
            log.append(List.of(entry));
        }
        byte[] foreign = Files.readAllBytes(other.resolve("synced"));
        disk.tamper(folder.resolve("synced"), _ -> foreign);
    }

    /** Or the mark would lag with no power cut, and pass for exact. */
    @Test
    void anAppendWaitsForRoomToRaiseTheMark() {
        try (var log = open()) {
            disk.afterSync(() -> disk.setFull(true));
            var append = CompletableFuture.runAsync(
                    () -> log.append(List.of(new LogEntry(ACKNOWLEDGED + 1, 1, LogEntry.Kind.NO_OP, new byte[0]))));
            while (log.hasRoom() && !append.isDone()) LockSupport.parkNanos(1_000_000);
            boolean waited = !append.isDone();

            disk.afterSync(() -> {});
            disk.setFull(false);
            append.join();
            assertThat(waited).isTrue();
        }
    }

    private void deleteTheLastFile() throws IOException {
        Files.delete(SegmentCatalog.list(folder, ChainHead.EMPTY).getLast().file(folder));
    }

    private void replaceWhatAReadFaultHides(int through) {
        spoilTheFile();
        try (var log = open()) {
            for (long index = MARKED + 1; index <= through; index++)
                log.append(List.of(new LogEntry(index, 2, LogEntry.Kind.BARRIER, new byte[1])));
            log.forgetLoss();
        }
        disk.mendSectors();
    }

    private void assertLostForGood() {
        disk.mendSectors();
        try (var log = open()) {
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    private void assertHoldsAll(SegmentLog log) {
        for (LogEntry entry : entries) assertThat(log.entry(entry.index())).isEqualTo(entry);
    }

    private void spoilTheFile() {
        assertThat(offsetOf(ACKNOWLEDGED + 1)).isLessThan(BadSectors.BYTES);
        disk.spoilSectorAt(FIRST.file(folder), 0);
    }

    private void wipeStartOf(int index, int length) {
        disk.tamper(FIRST.file(folder), bytes -> {
            Arrays.fill(bytes, offsetOf(index), offsetOf(index) + length, (byte) 0);
            return bytes;
        });
    }

    private int offsetOf(int index) {
        return (index - 1) * (RecordHeader.BYTES + entries.getFirst().payload().length);
    }

    private SegmentLog open() {
        return SegmentLog.openUnwatched(folder, OPTIONS);
    }
}
