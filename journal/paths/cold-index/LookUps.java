import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.rocksdb.RocksDB;

/** A thousandth of 30 billion events' keys and tags in seven runs. Usage: build|probe|files|rewrite FOLDER [CACHE-MIB]. */
public class LookUps {
    static final long KEYS = 18_000_000, TAGS = 6_000_000;
    static final int RUNS = 7, PER_FILE = 300_000, PROBES = 30_000;

    static final byte UUID_KEY = Name.key(new UUID(0, 0).toString()).bytes[0];

    static long mix(long x) { return new SplittableRandom(x).nextLong(); }

    static byte[] key(long i, long salt) {
        long step = Long.divideUnsigned(-1, KEYS);
        return ByteBuffer.allocate(17).put(UUID_KEY).putLong(i * step + Long.remainderUnsigned(mix(i + salt), step)).putLong(mix(~i)).array();
    }

    static byte[] tag(long i) { return Name.tag("fan:" + (100_000_000 + i)).bytes; }

    static int runOf(long i) {
        double share = (mix(i * 31) >>> 11) / (double) (1L << 53);
        return (int) (-Math.log(1 - share * (1 - Math.pow(1.3, -RUNS))) / Math.log(1.3));
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[1]);
        var options = IndexOptions.DEFAULT.withCacheBytes((args.length > 2 ? Long.parseLong(args[2]) : 48) << 20);
        IndexFolder.prepare(folder);
        try (var store = new RocksStore(folder, options)) {
            long began = System.nanoTime();
            switch (args[0]) {
                case "build" -> {
                    store.discardNewFiles();
                    IntStream.range(0, RUNS).parallel().mapToObj(run -> {
                        List<String> files = new ArrayList<>();
                        write(store, run, "tags", TAGS, LookUps::tag, 24, files);
                        write(store, run, "keys", KEYS, i -> key(i, 0), 6, files);
                        return files;
                    }).toList().forEach(store::ingest);
                }
                case "files" -> store.call(RocksDB::getPropertiesOfAllTables).values().stream().limit(12).forEach(p -> System.out.printf(
                        "%d entries, filter %d, index %d in %d, top %d%n", p.getNumEntries(), p.getFilterSize(), p.getIndexSize(), p.getIndexPartitions(), p.getTopLevelIndexSize()));
                case "rewrite" -> {
                    // By reflection, so that this also compiles against the parent. It takes no rests.
                    Class<?> type = Class.forName("io.kestrel.index.rocks.OutdatedFiles");
                    Object outdated = type.getConstructor(RocksStore.class).newInstance(store);
                    store.limitCompaction(1L << 30);
                    while ((boolean) type.getMethod("rewriteOne").invoke(outdated)) {}
                }
                default -> {
                    var random = new SplittableRandom(1);
                    for (boolean shown : new boolean[] {false, true}) {
                        probe(store, shown ? "new" : null, _ -> key(random.nextLong(KEYS), 1L << 40), false);
                        probe(store, shown ? "known" : null, _ -> key(random.nextLong(KEYS), 0), true);
                        probe(store, shown ? "tag" : null, _ -> tag(random.nextLong(TAGS)), true);
                    }
                }
            }
            System.out.printf("load %s, %.1f s, %.1f s of CPU%n", Files.readString(Path.of("/proc/loadavg")).split(" ")[0], (System.nanoTime() - began) / 1e9,
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3);
        }
    }

    static void write(RocksStore store, int run, String kind, long count, LongFunction<byte[]> name, int valueBytes, List<String> files) {
        var random = new SplittableRandom(run);
        byte[] value = new byte[valueBytes];
        for (long i = 0; i < count; ) {
            try (SortedFile file = store.newFile(kind + run + "-" + i + ".sst")) {
                for (int n = 0; n < PER_FILE && i < count; i++) {
                    if (runOf(i) != run) continue;
                    random.nextBytes(value);
                    file.put(name.apply(i), value);
                    n++;
                }
                file.finish(files);
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        }
    }

    static void probe(RocksStore store, String label, LongFunction<byte[]> name, boolean present) throws Exception {
        var threads = ManagementFactory.getThreadMXBean();
        long reads = reads(), cpu = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < PROBES; i++)
            if (store.get(name.apply(i), value -> value != null) != present) throw new AssertionError("a wrong answer");
        if (label != null)
            System.out.printf("%s %.2f reads %.1f us | ", label, (reads() - reads) / (double) PROBES, (threads.getCurrentThreadCpuTime() - cpu) / 1e3 / PROBES);
    }

    static long reads() throws Exception {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/thread-self/io")).get(2).split(" ")[1]);
    }
}
