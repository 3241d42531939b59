package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Really fills a disk, since RocksDB's own writes cannot be intercepted from Java. A second process mounts a small one in
 * a namespace of its own, which needs no root. Where the system does not allow that, the test is skipped.
 */
@Tag("slow")
class FullDiskTest {
    private static final long MAX_DISK_BYTES = 256 << 20;

    @Test
    void aFullDiskDelaysFlushesAndRestartsButSpoilsNoAnswer(@TempDir Path root) throws Exception {
        requirePasses(Scenario.class, root);
    }

    @Test
    void tagSummariesThatDoNotFitLeaveTheLogItsRoomAndAreBuiltOnceTheyDo(@TempDir Path root) throws Exception {
        requirePasses(Build.class, root);
    }

    @Test
    void aFilterOfKeysThatDoesNotFitLeavesTheLogItsRoomAndIsSavedOnceItDoes(@TempDir Path root) throws Exception {
        requirePasses(Save.class, root);
    }

    private static void requirePasses(Class<?> program, Path root) throws Exception {
        Path disk = Files.createDirectory(root.resolve("disk"));
        Path output = root.resolve("output");
        assumeTrue(onASmallDisk(disk, output, "true"), "this system lets no user mount a file system");

        boolean passed = onASmallDisk(
                disk,
                output,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName(),
                disk.toString());

        assertThat(passed).as(Files.readString(output)).isTrue();
    }

    private static boolean onASmallDisk(Path disk, Path output, String... command) throws InterruptedException {
        String script = "mount -t tmpfs -o size=40m tmpfs \"$0\" && exec \"$@\"";
        var line =
                new ArrayList<>(List.of("unshare", "--map-root-user", "--mount", "sh", "-c", script, disk.toString()));
        line.addAll(List.of(command));
        try {
            Process process = new ProcessBuilder(line)
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            boolean ended = process.waitFor(10, TimeUnit.MINUTES);
            process.destroyForcibly();
            return ended && process.exitValue() == 0;
        } catch (IOException noSuchCommand) {
            return false;
        }
    }

    static final class Build {
        private static final IndexOptions OPTIONS = IndexOptions.TINY.withMemoryBytes(256 << 20);

        private Build() {}

        public static void main(String[] arguments) throws IOException {
            var small = new Scenario(Path.of(arguments[0]));
            Event[] sales = Stream.generate(() -> Event.of("Sold", "fan:" + small.random.nextLong()))
                    .limit(200_000)
                    .toArray(Event[]::new);
            try (EventIndex index = open(small.folder)) {
                index.add(small.history.append("sales", sales));
            }
            try (var runs = Files.newDirectoryStream(small.folder, "*.tags")) {
                for (Path run : runs) Files.delete(run);
            }

            try (EventIndex index = open(small.folder)) {
                small.fillDiskBut(3 << 20);
                for (int steps = 0; index.summaries().step(); steps++) {
                    assertThat(Files.getFileStore(small.disk).getUsableSpace()).isGreaterThan(1 << 20);
                    assertThat(steps).as("it does not try again in vain").isLessThan(100);
                }
                assertThat(index.summaries().isWhole()).isFalse();

                Files.delete(small.filler);
                index.summaries().settle();
                assertThat(index.summaries().isWhole()).isTrue();
            }
        }

        private static EventIndex open(Path folder) {
            return EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY);
        }
    }

    static final class Save {
        /** With pages of 2 MiB. */
        private static final IndexOptions OPTIONS =
                IndexOptions.TINY.withMemoryBytes(128 << 20).withKeyFilterBytes(1 << 30);

        private Save() {}

        public static void main(String[] arguments) throws IOException {
            var small = new Scenario(Path.of(arguments[0]));
            try (var index =
                    EventIndex.openWithoutFlushing(small.folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
                small.fillDiskBut(5 << 19);
                index.keyFilter().settle();
                assertThat(Files.getFileStore(small.disk).getUsableSpace()).isGreaterThan(1 << 20);

                Files.delete(small.filler);
                index.keyFilter().settle();
                assertThat(small.folder.resolve("keys")).isDirectoryContaining("glob:**.page");
            }
        }
    }

    static final class Scenario {
        private final Path disk;
        private final Path folder;
        private final Path filler;
        private final SplittableRandom random = new SplittableRandom(1);
        private final RandomTraffic traffic = new RandomTraffic(random, 5);
        private final History history = new History(ChainHead.EMPTY);

        private Scenario(Path disk) {
            this.disk = disk;
            folder = disk.resolve("index");
            filler = disk.resolve("filler");
        }

        public static void main(String[] arguments) throws IOException {
            new Scenario(Path.of(arguments[0])).run();
        }

        private void run() throws IOException {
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
                    "all is flushed",
                    () -> index.flushedThrough() == history.head().position() || index.damage() != null);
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
}
