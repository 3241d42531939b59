package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.rocks.RocksErrors;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/** RocksDB's own writes cannot be intercepted from Java, so these are its messages, as it words them. */
class FailedSyncTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aFullDiskIsWaitedOutAndAFailedSyncIsNeverTriedAgain(@TempDir Path folder) {
        var history = new History(ChainHead.EMPTY);
        var traffic = new RandomTraffic(random, 5);
        var options = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));
        try (var index = EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
            while (history.head().position() == 0) traffic.commitTo(history);
            history.after(index.head()).forEach(index::add);

            flushFailing(index, "While appending to file: 000009.sst: No space left on device");
            assertThat(index.failure()).isNotDone();
            flushFailing(index, "While fdatasync: MANIFEST-000005: Input/output error");
            assertThat(index.failure()).isDone();

            assertThat(index.flusher().flushOne(random)).isFalse();
            assertThat(index.flushedThrough()).isZero();
            traffic.commitTo(history);
            assertThatThrownBy(() -> history.after(index.head()).forEach(index::add))
                    .isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void onlyAFailedChangeCountsAgainstTheDisk() {
        assertThat(hasFailed("While fsync: 000009.sst: Input/output error")).isTrue();
        assertThat(hasFailed("While appending to file: 000009.sst: Read-only file system"))
                .isTrue();
        assertThat(hasFailed("While pread offset 0 len 53: 000009.sst: Input/output error"))
                .isFalse();
        assertThat(hasFailed("While open a file for appending: 000009.sst: Too many open files"))
                .isFalse();
        assertThat(hasFailed("while link file to 000009.sst: 1.sst: File exists"))
                .isFalse();
    }

    private void flushFailing(EventIndex index, String message) {
        boolean flushed = index.flusher().flushOne(random, _ -> {
            throw RocksErrors.asIoFailure(new RocksDBException(message));
        });
        assertThat(flushed).isFalse();
    }

    private static boolean hasFailed(String message) {
        return Disk.hasFailed(RocksErrors.asIoFailure(new RocksDBException(message)));
    }
}
