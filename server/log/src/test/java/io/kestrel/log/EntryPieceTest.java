package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryPieceTest {
    private static final int PIECE_BYTES = 100_000;

    @Test
    void aLargeBatchIsReadInPiecesAndTheFirstFindsDamageAnywhereInIt(@TempDir Path folder) throws IOException {
        byte[] data = new byte[500_000];
        new Random(1).nextBytes(data);
        try (SegmentLog log = SegmentLog.open(folder, LogOptions.defaults())) {
            var append = EncodedAppend.of("large", List.of(Event.of("T").withData(Data.wrap(data))));
            byte[] batch = Batch.seal(log.head(), 1, 1, List.of(append)).bytes();
            log.append(List.of(new LogEntry(1, 1, LogEntry.Kind.BATCH, batch)));

            assertThat(log.entry(1, batch.length)).isEqualTo(log.entry(1));
            assertThat(log.entry(1, batch.length - 1)).isNull();
            var joined = new ByteArrayOutputStream();
            while (joined.size() < batch.length)
                joined.write(log.piece(1, joined.size(), PIECE_BYTES).toArray());
            assertThat(joined.toByteArray()).isEqualTo(batch);

            try (var file = new RandomAccessFile(new Segment(1, 1).file(folder).toFile(), "rw")) {
                file.seek(4 * PIECE_BYTES);
                file.writeLong(0);
            }
            assertThatThrownBy(() -> log.piece(1, 0, PIECE_BYTES)).isInstanceOf(DamagedLogException.class);
            assertThat(log.repair().damagedSegments()).containsExactly(1L);
        }
    }
}
