package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The last byte of a backup's only segment cannot be read. */
@SuppressWarnings("NullAway.Init")
class UnreadableSectorTest {
    private final AtomicInteger failuresLeft = new AtomicInteger();
    private final MemoryLog source = new MemoryLog("SeatSold").grow(2000);
    private ArchivedLog backup;
    private long reached;

    @BeforeEach
    void backUp(@TempDir Path folder) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeReadingRange(Path file, long from, long to) throws IOException {
                if (file.toString().contains("/log/") && to >= Files.size(file) && failuresLeft.getAndDecrement() > 0)
                    throw new IOException("Input/output error");
            }
        };
        Path place = new FaultyDisk(folder.resolve("undo"), health, _ -> true).wrap(folder.resolve("backup"));
        backup = Archive.of(
                        UUID.randomUUID(), Archive.Kind.BACKUP, new ArchiveLocation.Folder(place).open(), Duration.ZERO)
                .log();
        var appender = new BatchAppender(backup, ArchiveReader.START, 64 << 20);
        var end = ArchiveReader.START.chain();
        for (var record : source.records) {
            if (record.batch() instanceof Batch batch && end.isBefore(batch.head())) appender.add(batch);
        }
        appender.finish();
    }

    @Test
    void theEventsBeforeItsBlockAreReadAndTheSegmentIsNamed() {
        failuresLeft.set(Integer.MAX_VALUE);

        assertThatThrownBy(this::readAll)
                .isInstanceOf(ArchiveException.class)
                .hasMessageContainingAll("the segment", "cannot be read", "Input/output error");
        assertThat(reached).isGreaterThan(lastPosition() * 9 / 10);
    }

    @Test
    void aFailureThatPassesCostsNothing() throws IOException {
        failuresLeft.set(12);

        readAll();

        assertThat(reached).isEqualTo(lastPosition());
    }

    private long lastPosition() {
        return source.fingerprintAt(source.lastIndex()).chain().position();
    }

    private void readAll() throws IOException {
        var reader = new ArchiveReader(backup, ArchiveReader.START);
        while (reader.next() instanceof Batch batch) reached = batch.head().position();
    }
}
