package io.kestrel.node.copy;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's side of a copy: it gives its files, or its word on another voter's. It offers neither unless it is ready. */
public final class FileService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileService.class);
    private static final int THREADS = 2;
    private static final int MOST_QUEUED = 64;
    private static final int MOST_RANGE_BYTES = 1 << 20;
    private static final long TIDY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A source's files lag its log by a few memtables. This bounds what a question about a digest can cost. */
    private static final long MOST_EVENTS_UNDONE = 50_000_000;

    private interface Answer {
        byte[] to(byte[] request) throws IOException;
    }

    private final LocalState state;
    private final IndexExports exports;
    private final Loop tidying;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_QUEUED),
            Thread.ofPlatform().name("kestrel-files-", 0).daemon().factory());

    public FileService(Path dataFolder, LocalState state, PeerNetwork network, Consumer<Throwable> onFatal) {
        this.state = state;
        exports = new IndexExports(dataFolder.resolve("index.exports"));
        threads.allowCoreThreadTimeOut(true);
        serve(network, PeerServices.INDEX_FILES, this::listIndex);
        serve(network, PeerServices.INDEX_DIGEST, this::indexDigest);
        serve(network, PeerServices.FILE_RANGE, this::range);
        tidying = new Loop("index-exports", this::tidy, onFatal);
        tidying.start();
    }

    @Override
    public void close() {
        threads.shutdown();
        tidying.close();
    }

    private void serve(PeerNetwork network, int service, Answer answer) {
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

    private byte[] listIndex(byte[] request) throws IOException {
        EventIndex index = readyIndex();
        if (index.flushedThrough() < new Decoder(request).number())
            throw new CopyFailedException("its index's files do not reach far enough");
        return exports.add(index).encode();
    }

    private byte[] indexDigest(byte[] request) {
        ChainHead head = Listing.decodeHead(request);
        EventIndex index = readyIndex();
        if (head.position() < Math.max(0, index.head().position() - MOST_EVENTS_UNDONE))
            throw new CopyFailedException("that position is too long ago");
        long digest = index.digestAt(head, new AppliedBatches(state.applied(), head)::next)
                .orElseThrow(() -> new CopyFailedException("it has no digest for that position"));
        return new Encoder().number(digest).toBytes();
    }

    private byte[] range(byte[] request) throws IOException {
        var in = new Decoder(request);
        Path file = exports.use(in.text()).resolve(ListedFile.requireName(in.text()));
        long offset = in.number();
        long length = in.number();
        if (offset < 0 || length < 0 || length > MOST_RANGE_BYTES) throw new MalformedException("that is no range");
        byte[] bytes = new byte[(int) length];
        try (var channel = FileChannel.open(file)) {
            if (Disk.read(channel, offset, bytes, 0) < length) throw new CopyFailedException("the file is shorter");
        }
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
        try {
            exports.tidy(state.log().hasRoom());
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("Cannot delete a checkpoint of the index, and will try again", e);
        }
        return TIDY_NANOS;
    }
}
