package io.kestrel.lab.bench.scale;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.lab.bench.load.PastOrders;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The data folders of a cluster that has run for a long time, written with the log and index modules and no node. That
 * is several times faster than appending. The same past always gives the same log.
 *
 * @param founders peer addresses by node id
 * @param entryFormat the newest that the voters read
 */
public record Past(String cluster, Map<String, String> founders, OnSalePlan plan, int dataBytes, int entryFormat) {
    private static final long TERM = 1;
    private static final long START_MILLIS =
            Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
    /** As the leader makes them at the full rate. A log of a few large entries would be much easier to replicate. */
    public static final int APPENDS_PER_BATCH = 32;

    private static final int BATCHES_PER_WRITE = 256;
    private static final int WRITES_AHEAD = 8;
    private static final long UNLIMITED_BYTES_PER_SECOND = 4L << 30;

    public Past(String cluster, Map<String, String> founders, OnSalePlan plan, int dataBytes) {
        this(cluster, founders, plan, dataBytes, EntryFormat.NEWEST);
    }

    public Past inFormat(int format) {
        return new Past(cluster, founders, plan, dataBytes, format);
    }

    /** Gives each of {@code nodes}, which have never run, at least this many events. Returns the head. */
    public static long give(
            LocalCluster cluster,
            List<LocalNode> nodes,
            OnSalePlan plan,
            int dataBytes,
            long events,
            Consumer<String> progress) {
        return of(cluster, plan, dataBytes).give(nodes, events, progress);
    }

    public static Past of(LocalCluster cluster, OnSalePlan plan, int dataBytes) {
        Map<String, String> founders = new TreeMap<>();
        for (LocalNode voter : cluster.voters())
            founders.put(voter.id(), voter.spec().advertisedPeer());
        return new Past(cluster.name(), founders, plan, dataBytes);
    }

    long give(List<LocalNode> nodes, long events, Consumer<String> progress) {
        Path first = nodes.getFirst().dataDir();
        long head = writeEvents(first, events, progress);
        nodes.stream().skip(1).parallel().map(LocalNode::dataDir).forEach(folder -> Folders.copy(first, folder));
        for (LocalNode node : nodes) assign(node.dataDir(), node.id());
        return head;
    }

    /** Writes the log and the index into an empty folder, and returns the head. */
    public long writeEvents(Path folder, long events, Consumer<String> progress) {
        var orders = new PastOrders(plan, dataBytes);
        return writeEvents(
                folder,
                LogOptions.defaults(),
                IndexOptions.DEFAULT,
                number -> makeUp(orders, number),
                events,
                EventIndex::settle,
                progress);
    }

    /**
     * The same with other events and other sizes of files.
     *
     * @param writes gives the batches of the first write, the second and so on. Several threads ask it ahead of time.
     * @param upkeep does what a real past has had quiet moments for
     */
    public long writeEvents(
            Path folder,
            LogOptions logOptions,
            IndexOptions indexOptions,
            LongFunction<List<List<EncodedAppend>>> writes,
            long events,
            Consumer<EventIndex> upkeep,
            Consumer<String> progress) {
        IndexOptions options = indexOptions.withCompactionBytesPerSecond(UNLIMITED_BYTES_PER_SECOND);
        try (SegmentLog log = SegmentLog.open(folder.resolve("log"), logOptions);
                EventIndex index = EventIndex.open(
                        folder.resolve("index"), options, () -> log.head().position());
                ExecutorService indexing = Executors.newSingleThreadExecutor()) {
            byte[] voters = Voters.of(founders.keySet()).writeTo(new Encoder()).toBytes();
            log.append(List.of(new LogEntry(1, TERM, LogEntry.Kind.CONFIGURATION, voters)));

            Deque<CompletableFuture<List<List<EncodedAppend>>>> coming = new ArrayDeque<>();
            CompletableFuture<Void> indexed = CompletableFuture.completedFuture(null);
            long tenthsDone = 0;
            for (long next = 0; log.head().position() < events; ) {
                while (coming.size() < WRITES_AHEAD) {
                    long number = next++;
                    coming.add(CompletableFuture.supplyAsync(() -> writes.apply(number)));
                }
                List<Batch> batches = write(log, coming.remove().join(), events);
                indexed.join();
                indexed = CompletableFuture.runAsync(() -> batches.forEach(index::add), indexing);
                long head = log.head().position();
                if (10 * head / events > tenthsDone)
                    progress.accept("Wrote %,d of %,d earlier events".formatted(head, events));
                tenthsDone = 10 * head / events;
            }
            indexed.join();
            upkeep.accept(index);
            return log.head().position();
        }
    }

    /** Makes a folder with a log that of one voter, which had applied all of it when it stopped. */
    public void assign(Path folder, String node) {
        DataFolder files = DataFolder.inspect(folder, cluster, node);
        files.saveIdentity(new Identity(cluster, node, Identity.Stage.FOUNDER, history(), founders, false));
        files.saveVote(new Vote(TERM, node));
        // As founders do. Otherwise limits would be refused until every voter, the absent one too, had shown its
        // release.
        FormatFile.inspect(folder, entryFormat).raiseTo(entryFormat);
        try (SegmentLog log = SegmentLog.open(folder.resolve("log"), LogOptions.defaults())) {
            files.saveCheckpoint(
                    new Checkpoint(log.lastIndex(), TERM, Voters.of(founders.keySet()), Map.of(), Map.of()));
        }
        files.adoptLog();
    }

    /** An id's bits say whether it has a parent, so they cannot be the seed's own. */
    public UUID history() {
        return UUID.nameUUIDFromBytes((cluster + "/" + plan.seed()).getBytes(StandardCharsets.UTF_8));
    }

    private List<List<EncodedAppend>> makeUp(PastOrders orders, long writeNumber) {
        var random = new SplittableRandom(plan.seed() + writeNumber).split();
        List<List<EncodedAppend>> batches = new ArrayList<>();
        for (int i = 0; i < BATCHES_PER_WRITE; i++) {
            long batchNumber = writeNumber * BATCHES_PER_WRITE + i;
            List<EncodedAppend> appends = new ArrayList<>();
            while (appends.size() < APPENDS_PER_BATCH) {
                for (List<Event> events : orders.next(batchNumber * APPENDS_PER_BATCH, random)) {
                    appends.add(EncodedAppend.of(key(START_MILLIS + batchNumber, random), events));
                }
            }
            batches.add(appends);
        }
        return batches;
    }

    private static List<Batch> write(SegmentLog log, List<List<EncodedAppend>> contents, long enoughEvents) {
        List<Batch> batches = new ArrayList<>();
        ChainHead head = log.head();
        for (int i = 0; i < contents.size() && head.position() < enoughEvents; i++) {
            long index = log.lastIndex() + 1 + i;
            Batch batch = Batch.seal(head, TERM, START_MILLIS + index, contents.get(i));
            batches.add(batch);
            head = batch.head();
        }
        long first = log.lastIndex() + 1;
        // Compressing them is most of the work.
        log.append(IntStream.range(0, batches.size())
                .parallel()
                .mapToObj(i -> new LogEntry(
                        first + i, TERM, LogEntry.Kind.BATCH, batches.get(i).bytes()))
                .toList());
        return batches;
    }

    /** A UUIDv7, as our client makes them, but with more random bits, so that it takes no less room in the index. */
    private static String key(long millis, RandomGenerator random) {
        return new UUID(millis << 16 | 0x7000 | random.nextInt(0x1000), random.nextLong() >>> 2 | Long.MIN_VALUE)
                .toString();
    }
}
