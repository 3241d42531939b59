package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class IndexAuditTest {
    @TempDir
    Path dir;

    @Test
    @EnabledOnOs(OS.LINUX)
    void whenTheDiskFillsUpItLetsGoOfTheSummariesThatMergesHaveReplaced() throws IOException {
        var full = new AtomicBoolean();
        var health = new DiskHealth() {
            @Override
            public boolean isFull() {
                return full.get();
            }
        };
        Path logFolder = new FaultyDisk(dir.resolve("undo"), health, _ -> false)
                .wrap(dir)
                .resolve("log");
        try (var log = SegmentLog.open(logFolder, LogOptions.defaults());
                var index = EventIndex.open(dir.resolve("index"), IndexOptions.TINY, () -> Long.MAX_VALUE);
                var audit = new IndexAudit(log, () -> 0, new KnownMismatches(new Incidents()), null)) {
            sellSeats(index);
            int steps = 0;
            while (audit.advance(index, _ -> {})) steps++;
            audit.repeat();
            for (int step = 1; step < steps; step++) audit.advance(index, _ -> {});
            sellSeats(index);
            assertThat(deletedRunsThatAreOpen()).isPositive();

            full.set(true);
            while (log.hasRoom()) LockSupport.parkNanos(1_000_000);
            assertThat(audit.advance(index, _ -> {})).isTrue();

            assertThat(deletedRunsThatAreOpen()).isZero();
            while (audit.advance(index, _ -> {})) assertThat(index.damage()).isNull();
        }
    }

    private static void sellSeats(EventIndex index) {
        for (int batch = 0; batch < 10; batch++) {
            long first = index.head().position();
            List<Event> sales = IntStream.range(0, 2000)
                    .mapToObj(n -> Event.of("Sold", "seat:" + (first + n)))
                    .toList();
            index.add(Batch.seal(index.head(), 1, 1, List.of(EncodedAppend.of("key" + first, sales))));
        }
        index.settle();
    }

    private long deletedRunsThatAreOpen() throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.filter(this::isOfADeletedRun).count();
        }
    }

    private boolean isOfADeletedRun(Path descriptor) {
        try {
            Path file = Files.readSymbolicLink(descriptor);
            return file.startsWith(dir.toRealPath()) && file.toString().endsWith(".tags (deleted)");
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }
}
