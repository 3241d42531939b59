import io.kestrel.index.*;
import io.kestrel.index.api.*;
import io.kestrel.log.batch.*;
import io.kestrel.log.io.Disk;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/**
 * What a follower spends on each append, at 120,000 a second: unpacking, a third of the look-ups, indexing, and its background threads.
 * Arguments: a file of MakeBatches, a new folder. With -Dold=true it reads seats as the gateway did before summarizeLatest.
 */
public class VoterCosts implements Batch.Visitor {
    static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final boolean OLD = Boolean.getBoolean("old");
    final List<byte[]> keys = new ArrayList<>(), seats = new ArrayList<>(), limits = new ArrayList<>();
    long appends, first;
    boolean mine, hold;

    public void key(long from, long to, byte[] b, int at, int n) {
        first = from;
        if (mine = ++appends % 3 == 0) keys.add(Arrays.copyOfRange(b, at, at + n));
    }

    public void type(long position, byte[] b, int at, int n) {
        hold = mine && b[at + 4] == 'H';
    }

    public void tag(long position, byte[] b, int at, int n) {
        if (hold && b[at + 1] == 'e') seats.add(Arrays.copyOfRange(b, at, at + n));
        else if (hold && position == first && (b[at] == 'f' || b[at] == 'p')) limits.add(Arrays.copyOfRange(b, at, at + n));
    }

    static final Map<String, Long> NANOS = new TreeMap<>();
    static long last, sum;

    static void lap(String name) {
        long now = THREADS.getCurrentThreadCpuTime();
        NANOS.merge(name, now - last, Long::sum);
        last = now;
    }

    static void read(IndexView view, byte[] tag, TagSummary into) {
        if (OLD) {
            long recent = view.memoryStart();
            if (recent > 0) view.summarizeAfter(recent, tag, 0, tag.length, into);
            if (recent == 0 || into.size() == 0) view.summarizeAfter(0, tag, 0, tag.length, into);
        } else view.summarizeLatest(0, tag, 0, tag.length, into);
        sum += into.last();
    }

    void step(EventIndex index, byte[] payload, TagSummary into) {
        lap("(driver)");
        Batch batch = Batch.parse(payload);
        lap("unpack");
        keys.clear(); seats.clear(); limits.clear();
        batch.scan(this);
        IndexView view = index.view();
        lap("(driver)");
        // In a cluster a condition comes milliseconds after its read, with cold caches. So each gets half of the seats.
        for (int i = 0; i < seats.size(); i += 2) read(view, seats.get(i), into);
        lap("reads/2");
        for (int i = 1; i < seats.size(); i += 2) {
            view.summarizeAfter(Math.max(0, view.head() - 1000), seats.get(i), 0, seats.get(i).length, into);
            sum += into.last();
        }
        lap("conditions/2");
        for (byte[] tag : limits) {
            view.summarize(tag, 0, tag.length, into);
            for (int row = 0; row < into.size(); row++) sum += into.count(row);
        }
        lap("limits");
        for (byte[] key : keys) if (view.lookUp(key, 0, key.length) != null) throw new AssertionError();
        lap("keys");
        index.add(batch);
        lap("memtable");
    }

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectory(Path.of(args[1]));
        var options = IndexOptions.DEFAULT.withMemoryBytes(2944L << 20).withCacheBytes(800L << 20);
        var costs = new VoterCosts();
        var into = new TagSummary();
        try (var index = EventIndex.open(folder, options, () -> Long.MAX_VALUE);
                var in = new DataInputStream(new FileInputStream(args[0]))) {
            long start = System.nanoTime();
            while (in.available() > 0) {
                byte[] payload = new byte[in.readInt()];
                in.readFully(payload);
                LockSupport.parkNanos(start + costs.appends * 1_000_000_000L / Integer.getInteger("rate", 120_000) - System.nanoTime());
                costs.step(index, payload, into);
            }
            long waiting = ((io.kestrel.index.query.LayeredView) index.view()).memory().layers().memtables().getLast().after;
            while (index.flushedThrough() < waiting) LockSupport.parkNanos(1_000_000);
            double flushed = (double) index.flushedThrough() / index.head().position();
            for (Path task : Files.newDirectoryStream(Path.of("/proc/self/task"))) {
                String name = Files.readString(task.resolve("comm")).replaceAll("[-#\\d\\s]+$", "");
                if (name.startsWith("index") || name.startsWith("rocks"))
                    NANOS.merge(name, (long) (Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]) / flushed), Long::sum);
            }
            NANOS.remove("(driver)");
            double all = 0;
            for (var row : NANOS.entrySet()) {
                double micros = row.getValue() / 1e3 / costs.appends * (row.getKey().endsWith("/2") ? 2 : 1);
                all += micros;
                if (micros > 0.005) System.out.printf("%s %.2f; ", row.getKey().replace("/2", ""), micros);
            }
            System.out.printf("all %.2f us, %d bytes; answers %d%n", all, THREADS.getTotalThreadAllocatedBytes() / costs.appends, sum);
        }
        Disk.deleteTree(folder);
    }
}
