package io.kestrel.node.heal;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.UnlinkedOutline;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.Unavailable;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers other replicas' questions about this log. It does so before the node is ready: all may need repair at once. */
final class RepairService implements AutoCloseable {
    private static final int THREADS = 2;
    private static final int MOST_QUEUED = 256;
    private static final int ANSWER_BYTES = 1 << 20;

    private final SegmentLog log;
    private final LongFunction<ChainReport> reportOn;
    private final BooleanSupplier apart;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_QUEUED),
            Thread.ofPlatform().name("kestrel-repair-service-", 0).daemon().factory());

    RepairService(SegmentLog log, LongFunction<ChainReport> reportOn, BooleanSupplier apart) {
        this.apart = apart;
        this.log = log;
        this.reportOn = reportOn;
    }

    void serveOn(PeerNetwork network) {
        serveReports(network, PeerServices.CHAIN_REPORT, reportOn);
        network.serve(PeerServices.ENTRIES, request -> later(() -> entries(EntryRequest.decode(request))));
    }

    void serveOutline(PeerNetwork network, Supplier<@Nullable UnlinkedOutline> outlines) {
        network.serve(
                PeerServices.UNLINKED_OUTLINE,
                _ -> later(() -> outlines.get() instanceof UnlinkedOutline outline ? outline.bytes() : new byte[0]));
    }

    void serveReports(PeerNetwork network, int service, LongFunction<ChainReport> reports) {
        network.serve(
                service,
                request -> later(
                        () -> reports.apply(ByteBuffer.wrap(request).getLong()).encode()));
    }

    @Override
    public void close() {
        threads.shutdown();
    }

    private byte[] entries(EntryRequest request) {
        return EntryRequest.encodeAnswer(
                log.repair().entriesFor(request.firstIndex(), request.lastIndex(), request.anchor(), ANSWER_BYTES));
    }

    private CompletableFuture<byte[]> later(Supplier<byte[]> answer) {
        if (apart.getAsBoolean()) return CompletableFuture.failedFuture(Unavailable.notReady());
        try {
            return CompletableFuture.supplyAsync(answer, threads);
        } catch (RejectedExecutionException busyOrStopping) {
            return CompletableFuture.failedFuture(busyOrStopping);
        }
    }
}
