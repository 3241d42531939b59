package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.api.PeerServices;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a history that was restored from this one from another cluster's. A restore records no parent, but it keeps the hash
 * chain, so both logs begin with the same batch.
 */
record FirstBatch(PeerNetwork network, SegmentLog log) {
    void serve() {
        network.serve(PeerServices.FIRST_BATCH, _ -> read());
    }

    /** Blocks. False too if either log has no batch or cannot be read, or that node does not answer. */
    boolean isSharedWith(String address, Duration limit) {
        return network.callAcrossHistories(address, PeerServices.FIRST_BATCH, new byte[0], limit)
                .thenCombine(read(), (theirs, own) -> own.length > 0 && Arrays.equals(theirs, own))
                .exceptionally(_ -> false)
                .join();
    }

    private CompletableFuture<byte[]> read() {
        return CompletableFuture.supplyAsync(
                this::encodedHead,
                Thread.ofPlatform().name("kestrel-first-batch").daemon()::start);
    }

    private byte[] encodedHead() {
        ChainHead origin = log.chainAt(0);
        for (long index = 1; index <= log.lastIndex(); index++) {
            ChainHead head = log.chainAt(index);
            if (!head.equals(origin))
                return head.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array();
        }
        return new byte[0];
    }
}
