package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LogFillerTest {
    private volatile boolean isOverItsQuota;

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWriteThatFindsNoRoomEndsTheCommandThoughTheDiskShowsSome(@TempDir Path root) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                if (isOverItsQuota && needsSpace) throw new IOException("Disk quota exceeded");
            }

            @Override
            public void beforeSync() {}
        };
        Path data = new FaultyDisk(root.resolve("undo"), health, _ -> false)
                .wrap(Files.createDirectory(root.resolve("data")));
        try (var filler = new LogFiller(data, data.resolve("log"))) {
            addOneTo(filler);
            filler.written();
            addOneTo(filler);
            isOverItsQuota = true;

            assertThatThrownBy(filler::written)
                    .isInstanceOf(UncheckedIOException.class)
                    .rootCause()
                    .hasMessageContaining("Make room");
            isOverItsQuota = false;
        }

        try (var again = new LogFiller(data, data.resolve("log"))) {
            assertThat(again.nextIndex()).isEqualTo(2);
            addOneTo(again);
            assertThat(again.written().lastIndex()).isEqualTo(2);
        }
    }

    /** It is larger than the space that the log fills ahead. */
    private static void addOneTo(LogFiller filler) {
        byte[] data = new byte[600_000];
        new Random(1).nextBytes(data);
        var sale = EncodedAppend.of(
                "order-" + filler.nextIndex(), List.of(Event.of("Sold").withData(Data.wrap(data))));
        Batch batch = Batch.seal(filler.written().head(), 1, 1, List.of(sale));
        filler.add(new LogEntry(filler.nextIndex(), 1, LogEntry.Kind.BATCH, batch.bytes()));
    }
}
