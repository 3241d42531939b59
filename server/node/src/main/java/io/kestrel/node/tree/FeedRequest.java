package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * From a read replica to a node above it.
 *
 * @param last the entry that the asker's log ends with, or the one to compare
 * @param subtree the asker and all below it; sent now and then
 */
record FeedRequest(
        Wish wish, Member asker, Fingerprint last, @Nullable SubtreeSummary subtree) {
    enum Wish {
        /** A place among the children, and nothing more yet. */
        PLACE,
        /** What follows {@code last}. The answer waits a while for there to be something. */
        ENTRIES,
        /** Only whether {@code last} is the cluster's. */
        COMPARISON
    }

    CompletableFuture<FeedResponse> send(PeerNetwork network, String address, Duration timeout) {
        Encoder out = new Encoder().choice(wish);
        out.member(asker);
        TreeCodec.fingerprint(last, out);
        TreeCodec.optional(out, subtree, SubtreeSummary::writeTo);
        return network.call(address, PeerNetwork.Lane.BULK, PeerServices.FEED, out.toBytes(), timeout)
                .thenApply(answer -> {
                    try (var turn = LargeEntryLock.forEntryOf(answer.length)) {
                        turn.leaveBehind(answer);
                        return FeedResponse.decode(answer);
                    }
                });
    }

    static FeedRequest decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new FeedRequest(
                in.choice(Wish.values()),
                in.member(),
                TreeCodec.readFingerprint(in),
                in.flag() ? SubtreeSummary.readFrom(in) : null);
    }
}
