package io.kestrel.index.keys;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Arguments: a copy of an aged model's index, which it changes; its number of keys; and the MiB of each of 1,700 made-up pages. */
public final class Costs {
    static final SplittableRandom RANDOM = new SplittableRandom();

    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        long keys = Long.parseLong(arguments[1]);
        // The same share of the cache that was advised without the filter.
        var options = IndexOptions.DEFAULT.withCacheBytes((long) (48.0 * (1 << 30) * keys / 18e9));
        for (int round = 0; round < 3; round++) {
            Disk.deleteTree(folder.resolve("keys"));
            try (var index = open(folder, options)) {
                lookUp("new key, no filter", index, 50_000);
                if (round == 0) measure("build", keys, index.keyFilter()::settle);
            }
            Path kept = folder.resolveSibling("kept");
            if (round > 0) {
                Disk.deleteTree(folder.resolve("keys"));
                Files.move(kept, folder.resolve("keys"));
            }
            try (var index = open(folder, options)) {
                measure("load", keys, () -> {
                    while (index.keyFilter().isLoading()) index.keyFilter().upkeep();
                });
                System.out.printf("%.1f bits a key%n", 8.0 * index.keyFilter().bytes() / keys);
                lookUp("new key, filter", index, 1_000_000);
            }
            Files.move(folder.resolve("keys"), kept);
        }
        manyPages(1700, Long.parseLong(arguments[2]) << 20);
    }

    static EventIndex open(Path folder, IndexOptions options) {
        return EventIndex.openWithoutFlushing(new RocksStore(folder, options), options, () -> 0, ChainHead.EMPTY);
    }

    static void lookUp(String what, EventIndex index, int count) throws Exception {
        byte[] all = new byte[2 * 36 * count];
        for (int n = 0; n < 2 * count; n++) {
            var key = new UUID((RANDOM.nextLong() & ~0xF000L) | 0x4000, RANDOM.nextLong());
            System.arraycopy(key.toString().getBytes(), 0, all, 36 * n, 36);
        }
        var view = index.view();
        for (int n = count; n < 2 * count; n++) if (view.lookUp(all, 36 * n, 36) != null) throw new AssertionError();
        long before = index.fileReads();
        measure(what, count, () -> {
            for (int n = 0; n < count; n++) if (view.lookUp(all, 36 * n, 36) != null) throw new AssertionError();
        });
        System.out.printf("  %.4f asked RocksDB%n", (double) (index.fileReads() - before) / count);
    }

    static void manyPages(int count, long bytes) throws Exception {
        List<Partition> pages = new ArrayList<>();
        long step = Long.divideUnsigned(-1, count);
        for (int n = 0; n < count; n++)
            pages.add(new Partition(name(n * step), n + 1 == count ? Partitions.end() : name((n + 1) * step), new BloomPage(bytes, n)));
        var partitions = new Partitions(pages);
        var key = ByteBuffer.wrap(name(0));
        for (int round = 0; round < 3; round++) {
            long seed = RANDOM.nextLong();
            measure("add", 2_000_000, () -> {
                var random = new SplittableRandom(seed);
                var adder = new KeyAdder(partitions, 1);
                for (int n = 0; n < 2_000_000; n++) adder.add(key.putLong(1, random.nextLong()).array(), 0, 17);
                adder.finish();
            });
            measure("probe", 2_000_000, () -> {
                var random = new SplittableRandom(seed);
                for (int n = 0; n < 2_000_000; n++)
                    if (!partitions.mayHold(key.putLong(1, random.nextLong()).array(), 17)) throw new AssertionError();
            });
        }
    }

    static byte[] name(long start) {
        return ByteBuffer.allocate(17).put((byte) (Name.TEXT_KEY + 1)).putLong(start).array();
    }

    static void measure(String what, long count, Runnable work) throws Exception {
        var threads = ManagementFactory.getThreadMXBean();
        long reads = reads();
        long cpu = threads.getCurrentThreadCpuTime();
        work.run();
        System.out.printf("%s: %.1f ns, %.4f reads%n", what, (double) (threads.getCurrentThreadCpuTime() - cpu) / count, (double) (reads() - reads) / count);
    }

    static long reads() throws Exception {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/thread-self/io")).get(2).split(" ")[1]);
    }
}
