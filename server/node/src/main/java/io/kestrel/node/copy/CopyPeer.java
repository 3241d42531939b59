package io.kestrel.node.copy;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Another voter's {@link FileService}. No call blocks. */
record CopyPeer(Member member, PeerNetwork network) {
    /** A peer that is dead or frozen is noticed sooner, by the silence of its connection. */
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(60);

    /** The other voters. The leader comes last, since commits wait for it, and the rest in any order, to share the work. */
    static List<CopyPeer> others(Consensus consensus, PeerNetwork network) {
        String leader = consensus.leader() instanceof Member known ? known.id() : "";
        List<CopyPeer> others = new ArrayList<>();
        for (Member member : consensus.members()) {
            if (member.voter() && !member.id().equals(network.self().id())) others.add(new CopyPeer(member, network));
        }
        Collections.shuffle(others);
        others.sort(Comparator.comparing(peer -> peer.id().equals(leader)));
        return others;
    }

    String id() {
        return member.id();
    }

    /** Fails unless its files reach that position. */
    CompletableFuture<Listing> listIndex(long leastPosition) {
        return call(
                        PeerServices.INDEX_FILES,
                        new Encoder().number(leastPosition).toBytes())
                .thenApply(Listing::decode);
    }

    CompletableFuture<Long> indexDigestAt(ChainHead head) {
        return call(PeerServices.INDEX_DIGEST, Listing.encode(head)).thenApply(answer -> new Decoder(answer).number());
    }

    FileSource filesOf(Listing listing) {
        return (name, offset, length) -> call(
                PeerServices.FILE_RANGE,
                new Encoder()
                        .text(listing.folder())
                        .text(name)
                        .number(offset)
                        .number(length)
                        .toBytes());
    }

    private CompletableFuture<byte[]> call(int service, byte[] request) {
        return network.call(member.peerAddress(), PeerNetwork.Lane.BULK, service, request, ANSWER_LIMIT);
    }
}
