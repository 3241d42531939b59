package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan.Routine;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scrub in the background hashes few compressed batches, and must find as much all the same. */
class RoutineScrubTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"3,true", "100,true", "100,false"})
    void aChangedBatchWithFittingChecksumsIsFoundEveryTime(int batches, boolean keepsItsOffsets) throws IOException {
        try (var log = logOf(batches)) {
            Segment first = Segment.after(log.fingerprintAt(0));
            assertThat(log.repair().scrub(1, new Routine(_ -> {})).damagedEntries())
                    .isZero();

            forgeFirstRecordOf(first.file(directory));
            if (!keepsItsOffsets) Files.delete(first.offsetIndex(directory));

            for (int pass = 0; pass < 20; pass++)
                assertThat(log.repair().scrub(1, new Routine(_ -> {})).damagedEntries())
                        .isOne();
        }
    }

    @Test
    void compressedBatchesArePacedByTheirPlainSizeUpToALimit() {
        try (var log = logOf(100)) {
            var stored = new AtomicLong();
            var paced = new AtomicLong();

            log.repair().scrub(1, stored::addAndGet);
            log.repair().scrub(1, new Routine(paced::addAndGet));

            assertThat(paced.get()).isBetween(2 * stored.get(), 4 * stored.get());
        }
    }

    private SegmentLog logOf(int batches) {
        var log = SegmentLog.open(directory, LogOptions.tiny());
        for (int index = 1; index <= batches; index++) {
            var append =
                    EncodedAppend.of("key" + index, List.of(Event.of("Sold").withData(Data.wrap(new byte[10_000]))));
            Batch batch = Batch.seal(log.head(), 1, 5, List.of(append), List.of(), EntryFormat.COMPRESSED_BATCHES);
            log.append(List.of(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes())));
        }
        return log;
    }

    private static void forgeFirstRecordOf(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        RecordHeader was = Objects.requireNonNull(RecordHeader.decode(bytes, 0, 0));
        int end = (int) was.recordBytes();
        bytes[end - 1] ^= 1;
        int checksum = Bytes.checksum(bytes, was.headerBytes(), end);
        byte[] header = new RecordHeader(
                        was.fingerprint(),
                        was.kind(),
                        was.chained(),
                        was.payloadBytes(),
                        checksum,
                        was.syncedThrough(),
                        was.link())
                .encode(0);
        System.arraycopy(header, 0, bytes, 0, header.length);
        Files.write(file, bytes);
    }
}
