package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.Fingerprint;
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
 * @param pieces matters only with a wish for entries
 */
record FeedRequest(
        Wish wish, Member asker, Fingerprint last, @Nullable SubtreeSummary subtree, Pieces pieces) {
    /**
     * How the asker takes a large batch.
     *
     * @param mostWholeBytes a batch that is larger comes in pieces, one to an answer
     * @param receivedBytes how much it has of the entry after {@code last}
     */
    record Pieces(int mostWholeBytes, int receivedBytes) {
        static final Pieces NONE = new Pieces(0, 0);
    }

    /** For a wish that brings no entries. */
    FeedRequest(Wish wish, Member asker, Fingerprint last, @Nullable SubtreeSummary subtree) {
        this(wish, asker, last, subtree, Pieces.NONE);
    }

    enum Wish {
        /** A place among the children, and nothing more yet. */
        PLACE,
        /** What follows {@code last}. The answer waits a while for there to be something. */
        ENTRIES,
        /** Only whether {@code last} is the cluster's. */
        COMPARISON
    }

    /** The largest batch that both the asker and this node take whole. */
    long mostWholeBytes() {
        return Math.clamp(pieces.mostWholeBytes, 1, FeedResponse.MOST_WHOLE_BYTES);
    }

    CompletableFuture<FeedResponse> send(PeerNetwork network, String address, Duration timeout) {
        return network.callInTurn(address, PeerServices.FEED, encode(), timeout).thenApply(FeedResponse::decode);
    }

    byte[] encode() {
        Encoder out = new Encoder().choice(wish);
        out.member(asker);
        TreeCodec.fingerprint(last, out);
        TreeCodec.optional(out, subtree, SubtreeSummary::writeTo);
        out.number(pieces.mostWholeBytes).number(pieces.receivedBytes);
        out.text(asker.zone());
        if (subtree != null) subtree.writeZonesTo(out);
        return out.toBytes();
    }

    static FeedRequest decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        Wish wish = in.choice(Wish.values());
        Member asker = in.member();
        Fingerprint last = TreeCodec.readFingerprint(in);
        SubtreeSummary subtree = in.flag() ? SubtreeSummary.readFrom(in) : null;
        var pieces = new Pieces(TreeCodec.readSize(in), TreeCodec.readSize(in));
        return new FeedRequest(
                wish, asker.withZone(in.text()), last, subtree == null ? null : subtree.withZonesFrom(in), pieces);
    }
}
