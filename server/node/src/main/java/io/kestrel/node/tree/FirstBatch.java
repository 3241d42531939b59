package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.api.PeerServices;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tells a history that was restored from this one from another cluster's. A restore by an earlier release records no parent, but any keeps the hash
 * chain, so both logs begin with the same batch.
 *
 * <p>So does the history that this one was restored from, with which a voter's old disk may return. But that has no leader, and
 * its events end sooner.
 */
record FirstBatch(PeerNetwork network, SegmentLog log) {
    void serve(BooleanSupplier hasLeader) {
        network.serve(
                PeerServices.FIRST_BATCH,
                _ -> offThread(() -> first().writeTo(ByteBuffer.allocate(ChainHead.BYTES + Long.BYTES + 1))
                        .putLong(lastTimestampMillis())
                        .put((byte) (hasLeader.getAsBoolean() ? 1 : 0))
                        .array()));
    }

    /** Blocks. False too if either log has no batch or cannot be read, or that node does not answer. */
    boolean showsARestoreAt(String address, Duration limit) {
        return network.callAcrossHistories(address, PeerServices.FIRST_BATCH, new byte[0], limit)
                .thenCompose(answer -> offThread(() -> isOfARestore(ByteBuffer.wrap(answer))))
                .exceptionally(_ -> false)
                .join();
    }

    private boolean isOfARestore(ByteBuffer theirs) {
        ChainHead first = ChainHead.readFrom(theirs);
        boolean endsLater = theirs.getLong() > lastTimestampMillis();
        boolean hasLeader = theirs.get() == 1;
        return (hasLeader || endsLater) && !first.equals(ChainHead.EMPTY) && first.equals(first());
    }

    private ChainHead first() {
        ChainHead origin = log.chainAt(0);
        for (long index = 1; index <= log.lastIndex(); index++) {
            ChainHead head = log.chainAt(index);
            if (!head.equals(origin)) return head;
        }
        return ChainHead.EMPTY;
    }

    private long lastTimestampMillis() {
        return log.chainAt(log.lastIndex()).timestampMillis();
    }

    private static <T> CompletableFuture<T> offThread(Supplier<T> read) {
        return CompletableFuture.supplyAsync(
                read, Thread.ofPlatform().name("kestrel-first-batch").daemon()::start);
    }
}
