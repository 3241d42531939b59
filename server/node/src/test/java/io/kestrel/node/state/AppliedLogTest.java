package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppliedLogTest {
    @Test
    void whileTheDiskStallsOnlyTheNewestBatchesAreKeptUnpacked(@TempDir Path directory) {
        Event blank = Event.of("Poster").withData(Data.wrap(new byte[300_000]));
        try (var log = SegmentLog.open(directory, LogOptions.tiny())) {
            var applied = new AppliedLog(log, ChainHead.EMPTY, () -> 0, 256 << 10);
            List<byte[]> unpacked = new ArrayList<>();
            for (int position = 1; position <= 20; position++) {
                Batch sealed = Batch.seal(applied.head(), 1, 1, List.of(EncodedAppend.of("key", List.of(blank))));
                applied.apply(position, Batch.parse(sealed.bytes()));
                unpacked.add(plainBytesAt(position, applied));
            }

            assertThat(IntStream.rangeClosed(1, 20)
                            .filter(position -> unpacked.contains(plainBytesAt(position, applied))))
                    .containsExactly(18, 19, 20);
            assertThat(applied.event(1).event()).isEqualTo(blank);
        }
    }

    private static byte[] plainBytesAt(long position, AppliedLog applied) {
        return applied.batchAt(position).blockAt(position).array();
    }
}
