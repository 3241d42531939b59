package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.ChainHead;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Really fills a disk, since RocksDB's own writes cannot be intercepted from Java. It needs a small file system to itself:
 *
 * <pre>mount -t tmpfs -o size=40m tmpfs DIR; mvn test -Dtest=FullDiskTest -Dkestrel.smallDisk=DIR</pre>
 */
@EnabledIfSystemProperty(named = "kestrel.smallDisk", matches = ".+")
class FullDiskTest {
    private static final long MAX_DISK_BYTES = 256 << 20;

    private final Path disk = Path.of(System.getProperty("kestrel.smallDisk"));
    private final Path folder = disk.resolve("index");
    private final Path filler = disk.resolve("filler");
    private final SplittableRandom random = new SplittableRandom(1);
    private final RandomTraffic traffic = new RandomTraffic(random, 5);
    private final History history = new History(ChainHead.EMPTY);

    @Test
    void aFullDiskDelaysFlushesAndRestartsButSpoilsNoAnswer() throws IOException {
        assertThat(Files.getFileStore(disk).getTotalSpace()).isLessThan(MAX_DISK_BYTES);
        EventIndex index = open();
        try {
            for (int round = 0; round < 30; round++) {
                addWhileThereIsRoom(index, 30);
                fillDiskBut(random.nextInt(4) == 0 ? 0 : random.nextInt(150_000));
                addWhileThereIsRoom(index, 100);
                if (round % 3 == 0) {
                    index.close(random.nextBoolean());
                    index = open();
                    addWhileThereIsRoom(index, 100);
                }
                for (int n = 0; n < 20; n++) traffic.interrogate(index.view(), history);
                Files.delete(filler);
                catchUp(index);
            }
        } finally {
            index.close();
            Files.deleteIfExists(filler);
            EventIndex.destroy(folder);
        }
    }

    private EventIndex open() {
        return EventIndex.open(folder, IndexOptions.TINY.withFlushAge(Duration.ofMillis(1)), () -> Long.MAX_VALUE);
    }

    private void addWhileThereIsRoom(EventIndex index, int batches) {
        for (int n = 0; n < batches && index.hasRoom(); n++) {
            if (index.head().equals(history.head())) traffic.commitTo(history);
            index.add(history.after(index.head()).getFirst());
            traffic.interrogate(index.view(), history);
        }
    }

    private void catchUp(EventIndex index) {
        history.after(index.head()).forEach(index::add);
        Waiting.until(
                "all is flushed", () -> index.flushedThrough() == history.head().position() || index.damage() != null);
        index.verify(_ -> {});
        for (int n = 0; n < 20; n++) traffic.interrogate(index.view(), history);
    }

    private void fillDiskBut(long freeBytes) throws IOException {
        byte[] page = new byte[4096];
        try (OutputStream out = Files.newOutputStream(filler)) {
            while (Files.getFileStore(disk).getUsableSpace() > freeBytes) out.write(page);
        } catch (IOException e) {
            assertThat(e).hasMessageContaining("No space left");
        }
    }
}
