package io.kestrel.node.copy;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.index.EventIndex;
import io.kestrel.log.FinishedSegment;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.DirectIo;
import io.kestrel.log.io.WriteFailedException;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.watch.AppendWaits;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's side of a copy: it gives its files, or its word on another voter's. It offers neither unless it is ready. */
public final class FileService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileService.class);
    private static final int READING_THREADS = 4;
    private static final int MOST_QUEUED = 64;
    private static final int MOST_RANGE_BYTES = 1 << 20;

    private static final long GIVING_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A source's files lag its log by a few memtables. This bounds what a question about a digest can cost. */
    private static final long MOST_EVENTS_UNDONE = 50_000_000;

    private interface Answer {
        byte[] to(byte[] request) throws IOException;
    }

    private final Path logFolder;
    private final LocalState state;
    private final Consensus consensus;
    private final IndexExports exports;
    private final AppendWaits waits;
    private final Loop tidying;
    private final ThreadPoolExecutor reading = newPool("kestrel-files-", READING_THREADS);
    /** Apart, so that its answers do not wait for the disk behind ranges of files. */
    private final ThreadPoolExecutor answering = newPool("kestrel-files-witness-", 1);

    private volatile long givingUntilNanos = System.nanoTime();

    public FileService(
            Path dataFolder,
            LocalState state,
            Consensus consensus,
            PeerNetwork network,
            AppendWaits waits,
            Consumer<Throwable> onFatal) {
        this.state = state;
        this.waits = waits;
        exports = new IndexExports(dataFolder.resolve("index.exports"));
        this.consensus = consensus;
        logFolder = dataFolder.resolve("log");
        serve(network, PeerServices.VOTERS, answering, _ -> voters());
        serve(network, PeerServices.SERVES_WITH_ENTRY, answering, this::servesWith);
        serve(network, PeerServices.APPEND_WAITS, answering, _ -> waits.report().encode());
        serve(network, PeerServices.SEGMENT_FILES, reading, this::listSegments);
        serve(network, PeerServices.OUTLINE_DIGEST, reading, this::outlineDigest);
        serve(network, PeerServices.INDEX_FILES, reading, this::listIndex);
        serve(network, PeerServices.INDEX_DIGEST, reading, this::indexDigest);
        serve(network, PeerServices.FILE_RANGE, reading, this::range);
        tidying = new Loop("index-exports", this::tidy, onFatal);
        tidying.start();
    }

    /** Whether a peer is fetching segments, or is about to. A file that is compressed under it makes its copy start again. */
    public boolean isGivingSegments() {
        return System.nanoTime() - givingUntilNanos < 0;
    }

    @Override
    public void close() {
        reading.shutdown();
        answering.shutdown();
        tidying.close();
    }

    private static ThreadPoolExecutor newPool(String name, int threads) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MOST_QUEUED),
                Thread.ofPlatform().name(name, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static void serve(PeerNetwork network, int service, Executor threads, Answer answer) {
        network.serve(
                service,
                request -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return answer.to(request);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        threads));
    }

    private byte[] voters() {
        if (!state.readiness().isReady()) throw Unavailable.notReady();
        var out = new Encoder();
        consensus.members().stream().filter(Member::voter).forEach(out::member);
        return out.toBytes();
    }

    private byte[] servesWith(byte[] request) {
        // A copier asks this all along, also while it checks what it has and fetches nothing.
        if (isGivingSegments()) givingUntilNanos = System.nanoTime() + GIVING_NANOS;
        boolean serves = state.readiness().isReady()
                && consensus.waitingFor() == null
                && state.log().hasRoom();
        return new Encoder()
                .flag(serves && hasCommitted(SegmentListing.decodeFingerprint(request)))
                .toBytes();
    }

    private boolean hasCommitted(Fingerprint entry) {
        return entry.index() >= 0
                && entry.index() <= consensus.durableIndex()
                && state.log()
                        .repair()
                        .readableFingerprint(entry.index())
                        .filter(entry::equals)
                        .isPresent();
    }

    private byte[] listSegments(byte[] request) throws IOException {
        Fingerprint tip = SegmentListing.decodeFingerprint(request);
        if (!state.readiness().isReady()) throw Unavailable.notReady();
        if (!hasCommitted(tip)) throw new CopyFailedException("it has not committed that entry");
        List<SegmentListing.Item> items = new ArrayList<>();
        for (FinishedSegment finished :
                state.log().finishedSegments(tip.index(), consensus.durableIndex(), SegmentListing.MOST_ITEMS))
            items.add(itemOf(finished));
        if (items.size() >= SegmentCopy.LEAST_SEGMENTS) givingUntilNanos = System.nanoTime() + GIVING_NANOS;
        return items.isEmpty() ? new byte[0] : new SegmentListing(items).encode();
    }

    private SegmentListing.Item itemOf(FinishedSegment finished) throws IOException {
        try (var file = SegmentFile.open(finished.segment().file(logFolder))) {
            return new SegmentListing.Item(finished, file.storedBytes(), file.size());
        }
    }

    private byte[] outlineDigest(byte[] request) {
        if (!state.readiness().isReady()) throw Unavailable.notReady();
        long committed = consensus.durableIndex();
        List<Long> indexes = new ArrayList<>();
        for (var in = new Decoder(request); in.hasMore(); ) indexes.add(in.number());
        if (indexes.stream().anyMatch(index -> index > committed))
            throw new CopyFailedException("it has not committed those entries");
        return state.log().outlineDigest(indexes);
    }

    private byte[] listIndex(byte[] request) throws IOException {
        EventIndex index = readyIndex();
        if (index.flushedThrough() < new Decoder(request).number())
            throw new CopyFailedException("its index's files do not reach far enough");
        return exports.add(index).encode();
    }

    private byte[] indexDigest(byte[] request) {
        ChainHead head = IndexListing.decodeHead(request);
        EventIndex index = readyIndex();
        if (head.position() < Math.max(0, index.head().position() - MOST_EVENTS_UNDONE))
            throw new CopyFailedException("that position is too long ago");
        long digest = index.quickDigestAt(head, new AppliedBatches(state.applied(), head)::next)
                .orElseThrow(() -> new CopyFailedException("it has no digest for that position"));
        return new Encoder().number(digest).toBytes();
    }

    private byte[] range(byte[] request) throws IOException {
        var in = new Decoder(request);
        String folder = in.text();
        boolean isSegment = folder.equals(SegmentListing.FOLDER);
        if (isSegment) givingUntilNanos = System.nanoTime() + GIVING_NANOS;
        Path file = (isSegment ? logFolder : exports.use(folder)).resolve(ListedFile.requireName(in.text()));
        long offset = in.number();
        long length = in.number();
        if (offset < 0 || length < 0 || length > MOST_RANGE_BYTES) throw new MalformedException("that is no range");
        byte[] bytes = new byte[(int) length];
        // Through the page cache, terabytes would push the index out of memory, and decisions would queue behind the
        // read-ahead.
        if (DirectIo.read(file, offset, bytes) < length) throw new CopyFailedException("the file is shorter");
        return bytes;
    }

    /** Whatever a ready node's index holds is committed, in a log that a majority has backed. */
    private EventIndex readyIndex() {
        if (!state.readiness().isReady()
                || !(state.indexer().index() instanceof EventIndex index)
                || index.damage() != null) throw Unavailable.notReady();
        return index;
    }

    private long tidy() {
        waits.sample();
        try {
            exports.tidy(state.log().hasRoom());
        } catch (WriteFailedException e) {
            throw new UncheckedIOException("cannot delete a checkpoint of the index", e);
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("Cannot delete a checkpoint of the index, and will try again", e);
        }
        return AppendWaits.SAMPLE_EVERY.toNanos();
    }
}
