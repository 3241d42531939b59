package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Tells a log that merely lags from one that has forked: a voter of the new history looks for its head in the hash chain. */
final class KeptBatches {
    private KeptBatches() {}

    /** Blocks. Whether that history took over every batch up to {@code head}; empty if that node cannot say. */
    static Optional<Boolean> ask(PeerNetwork network, String address, UUID history, ChainHead head, Duration limit) {
        byte[] request = Fork.writeHead(head, new Encoder().uuid(history)).toBytes();
        return network.callAcrossHistories(address, ConsensusServices.KEPT_BATCHES, request, limit)
                .thenApply(answer -> Optional.of(new Decoder(answer).flag()))
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    /** Blocks. It fails unless this log holds the base: until then it may be short, or still have a fork of its own. */
    static byte[] answer(byte[] request, @Nullable Lineage origin, SegmentLog log) {
        Decoder in = new Decoder(request);
        if (origin == null || !origin.history().equals(in.uuid()) || !holdsBase(origin, log))
            throw new IllegalStateException("this node lacks the log that that history was begun from");
        var head = Fork.readHead(in);
        long first = 0;
        for (long last = origin.base().index(); first < last; ) {
            long middle = (first + last) >>> 1;
            if (log.chainAt(middle).isBefore(head)) first = middle + 1;
            else last = middle;
        }
        return new Encoder().flag(log.chainAt(first).equals(head)).toBytes();
    }

    private static boolean holdsBase(Lineage origin, SegmentLog log) {
        long base = origin.base().index();
        return base <= log.lastIndex() && log.chainAt(base).equals(origin.fork().head());
    }
}
