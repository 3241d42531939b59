package io.kestrel.index.bench;

import com.sun.management.ThreadMXBean;
import io.kestrel.index.ContentCheck;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.query.LayeredView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * What the index's write side costs for each append, by thread, and with {@code -Dcheck=true} what checking a copy of that index costs. The
 * batches are made beforehand. A rate of 0 means as fast as it goes. Linux only.
 *
 * <pre>WriteBenchmark NEW_FOLDER APPENDS RATE onsale|spread timed|random</pre>
 */
public final class WriteBenchmark {
    private static final int APPENDS_PER_BATCH = 120;
    /** As on a node with a heap of 6 GiB. With less memory, a short run has enough flushes for merges. */
    private static final IndexOptions OPTIONS = IndexOptions.DEFAULT
            .withMemoryBytes(Long.getLong("memoryMib", 2944) << 20)
            .withCacheBytes(800L << 20);

    private WriteBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createDirectory(Path.of(arguments[0]));
        int appends = Integer.parseInt(arguments[1]);
        List<Batch> batches = batches(appends, arguments[3].equals("spread"), arguments[4].equals("random"));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long digest;
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            Map<String, Long> before = nanosByThread();
            long allocated = threads.getTotalThreadAllocatedBytes();
            long start = System.nanoTime();
            long[] waits = feed(index, batches, Integer.parseInt(arguments[2]));
            double fed = (System.nanoTime() - start) / 1e9;
            // The last memtables have cost the writer its share, and the flusher nothing yet.
            double flushed = (double) index.flushedThrough() / index.head().position();
            System.out.printf(
                    "%,.0f appends/s added, %,.0f flushed; %d bytes allocated an append%n",
                    appends / fed,
                    flushed * appends / fed,
                    (threads.getTotalThreadAllocatedBytes() - allocated) / appends);
            nanosByThread().forEach((name, nanos) -> {
                double micros = (nanos - before.getOrDefault(name, 0L)) / 1e3 / appends;
                if (micros > 0.02)
                    System.out.printf("%s %.2f; ", name, name.equals("java") ? micros : micros / flushed);
            });
            Arrays.sort(waits);
            System.out.printf(
                    "us an append%nadding a batch: p50 %d, p99 %d, p99.9 %d, longest %d us%n",
                    waits[waits.length / 2] / 1000,
                    waits[waits.length * 99 / 100] / 1000,
                    waits[(int) (waits.length * 0.999)] / 1000,
                    waits[waits.length - 1] / 1000);
            long waiting =
                    ((LayeredView) index.view()).memory().layers().memtables().getLast().after;
            while (index.flushedThrough() < waiting) LockSupport.parkNanos(1_000_000);
            System.out.printf(
                    "%,.0f appends/s, until every full memtable was flushed%n",
                    1e9 * appends * waiting / index.head().position() / (System.nanoTime() - start));
            digest = index.view().end().digest().orElseThrow();
        }
        if (Boolean.getBoolean("check")) check(folder, batches.getLast().head(), digest);
        Disk.deleteTree(folder);
    }

    private static void check(Path folder, ChainHead head, long digest) {
        long start = System.nanoTime();
        long cpu = processMillis();
        ContentCheck.require(folder, OPTIONS, head, digest, () -> {});
        System.out.printf(
                "checked in %.1f s, and %.1f s of processor time%n",
                (System.nanoTime() - start) / 1e9, (processMillis() - cpu) / 1e3);
    }

    private static long processMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static List<Batch> batches(int appends, boolean spread, boolean randomKeys) {
        var traffic = new TicketTraffic(spread ? 10L * appends : 2_000_000, randomKeys);
        List<Batch> batches = new ArrayList<>();
        for (ChainHead head = ChainHead.EMPTY; batches.size() < appends / APPENDS_PER_BATCH; ) {
            List<EncodedAppend> some = new ArrayList<>();
            while (some.size() < APPENDS_PER_BATCH) {
                if (spread) traffic.addSale(some);
                else traffic.addOrder(some);
            }
            batches.add(Batch.seal(head, 1, System.currentTimeMillis(), some));
            head = batches.getLast().head();
        }
        // As a follower has them.
        IntStream.range(0, batches.size())
                .parallel()
                .forEach(i -> batches.set(i, Batch.parse(batches.get(i).bytes())));
        System.gc();
        return batches;
    }

    /** Returns how long each batch took. */
    private static long[] feed(EventIndex index, List<Batch> batches, int rate) {
        long[] nanos = new long[batches.size()];
        long start = System.nanoTime();
        for (int i = 0; i < nanos.length; i++) {
            if (rate > 0)
                LockSupport.parkNanos(start + 1_000_000_000L * i * APPENDS_PER_BATCH / rate - System.nanoTime());
            long before = System.nanoTime();
            index.add(batches.get(i));
            nanos[i] = System.nanoTime() - before;
        }
        return nanos;
    }

    /** RocksDB's threads for the parts of a merge end with it, and show as the rest. */
    private static Map<String, Long> nanosByThread() throws IOException {
        Map<String, Long> nanos = new TreeMap<>();
        try (var tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path task : tasks) {
                try {
                    String name = Files.readString(task.resolve("comm")).replaceAll("[-#\\d\\s]+$", "");
                    String times = Files.readString(task.resolve("schedstat"));
                    nanos.merge(name, Long.parseLong(times.substring(0, times.indexOf(' '))), Long::sum);
                } catch (IOException ended) {
                    // It counts towards the rest.
                }
            }
        }
        nanos.put(
                "the rest",
                processMillis() * 1_000_000 - nanos.values().stream().reduce(0L, Long::sum));
        return nanos;
    }
}
