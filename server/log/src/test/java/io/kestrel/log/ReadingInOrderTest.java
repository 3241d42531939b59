package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** On a real disk, with segments large enough for direct I/O. */
class ReadingInOrderTest {
    private static final LogOptions OPTIONS = LogOptions.defaults().withSegmentBytes(1_200_000);
    private static final int ENTRIES = 600;

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    @Test
    void readersAtDifferentPlacesEachGetTheirOwnEntries() {
        try (var log = SegmentLog.open(directory, OPTIONS)) {
            List<LogEntry> written = grow(log, 1);
            BatchCursor cursor = log.batchesAfter(ChainHead.EMPTY);
            for (int i = 0; i < ENTRIES; i++) {
                int other = (i + 50) % ENTRIES;
                assertThat(cursor.next())
                        .extracting(Batch::bytes)
                        .isEqualTo(written.get(i).payload());
                assertThat(log.termAt(other + 1)).isEqualTo(1);
                assertThat(log.entry(other + 1)).isEqualTo(written.get(other));
                assertThat(log.batchAt(i + 1).bytes()).isEqualTo(written.get(i).payload());
            }
            assertThat(log.repair().scrub(1, _ -> {}).damagedEntries()).isZero();
        }
    }

    @Test
    void whatWasReadAheadIsNotServedOnceItHasBeenReplaced() {
        try (var log = SegmentLog.open(directory, OPTIONS)) {
            grow(log, 1);
            for (int index = 1; index <= 3; index++) log.entry(index);

            log.truncateAfter(3);
            List<LogEntry> replacements = grow(log, 2);

            assertThat(log.termAt(4)).isEqualTo(2);
            assertThat(log.entry(4)).isEqualTo(replacements.getFirst());
        }
    }

    @Test
    void damageAheadOfAReaderIsReportedAndNotReturned() throws IOException {
        try (var log = SegmentLog.open(directory, OPTIONS)) {
            List<LogEntry> written = grow(log, 1);
            try (var file = FileChannel.open(new Segment(1, 1).file(directory), StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(8), 400_000);
            }

            assertThatThrownBy(() -> written.forEach(
                            entry -> assertThat(log.entry(entry.index())).isEqualTo(entry)))
                    .isInstanceOf(DamagedLogException.class);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void oldEventsThatAreWrittenInCatchingUpDoNotStayInThePageCache() throws IOException {
        assumeThat(Files.getFileStore(directory).type()).isIn("ext4", "xfs", "btrfs");
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
            grow(log, 1);

            log.keepUp();

            try (var file = FileChannel.open(new Segment(1, 1).file(directory))) {
                assertThat(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size())
                                .isLoaded())
                        .isFalse();
            }
        }
    }

    /** One event an entry, so that positions equal indexes. */
    private List<LogEntry> grow(SegmentLog log, long term) {
        List<LogEntry> entries = new ArrayList<>();
        ChainHead head = log.head();
        for (int i = 1; i <= ENTRIES; i++) {
            byte[] data = new byte[random.nextInt(20_000)];
            random.nextBytes(data);
            var append = EncodedAppend.of("key" + i, List.of(Event.of("Noted").withData(Data.wrap(data))));
            Batch batch = Batch.seal(head, term, 0, List.of(append));
            entries.add(new LogEntry(log.lastIndex() + i, term, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        log.append(entries);
        return entries;
    }
}
