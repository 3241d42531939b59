package io.kestrel.node.copy;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.watch.AppendWaits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Another voter's {@link FileService}. No call blocks. */
record CopyPeer(Member member, PeerNetwork network) implements CopySource {
    /** A peer that is dead or frozen is noticed sooner, by the silence of its connection. */
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(60);

    private static final Duration QUICK_LIMIT = Duration.ofSeconds(1);

    @Override
    public String id() {
        return member.id();
    }

    @Override
    public CompletableFuture<IndexListing> listIndex(long leastPosition) {
        return call(
                        PeerServices.INDEX_FILES,
                        new Encoder().number(leastPosition).toBytes())
                .thenApply(IndexListing::decode);
    }

    CompletableFuture<Long> indexDigestAt(ChainHead head) {
        return call(PeerServices.INDEX_DIGEST, IndexListing.encode(head))
                .thenApply(answer -> new Decoder(answer).number());
    }

    /** Has it check its own index. If the message is lost, or it is of an earlier release, that is left to its scrubber. */
    CompletableFuture<Boolean> tellOfRejectedIndex() {
        return ask(PeerServices.INDEX_REJECTED, new byte[0]).handle((_, failure) -> failure == null);
    }

    /** Fails for a voter of the previous release. */
    CompletableFuture<AppendWaits.Report> appendWaits() {
        return ask(PeerServices.APPEND_WAITS, new byte[0]).thenApply(AppendWaits.Report::decode);
    }

    CompletableFuture<List<Member>> voters() {
        return ask(PeerServices.VOTERS, new byte[0]).thenApply(answer -> {
            List<Member> voters = new ArrayList<>();
            for (var in = new Decoder(answer); in.hasMore(); ) voters.add(in.member());
            return voters;
        });
    }

    @Override
    public CompletableFuture<@Nullable SegmentListing> listSegmentsAfter(Fingerprint tip) {
        return call(PeerServices.SEGMENT_FILES, SegmentListing.encode(tip))
                .<@Nullable SegmentListing>thenApply(
                        answer -> answer.length == 0 ? null : SegmentListing.decode(answer));
    }

    CompletableFuture<Boolean> servesWith(Fingerprint entry) {
        return ask(PeerServices.SERVES_WITH_ENTRY, SegmentListing.encode(entry))
                .thenApply(answer -> new Decoder(answer).flag());
    }

    /** Fails unless it is ready, and has committed those entries. */
    CompletableFuture<byte[]> outlineDigest(List<Long> indexes) {
        var request = new Encoder();
        indexes.forEach(request::number);
        return network.call(member.peerAddress(), PeerServices.OUTLINE_DIGEST, request.toBytes(), ANSWER_LIMIT);
    }

    @Override
    public FileSource filesIn(String folder) {
        return (name, offset, length) -> call(
                PeerServices.FILE_RANGE,
                new Encoder()
                        .text(folder)
                        .text(name)
                        .number(offset)
                        .number(length)
                        .toBytes());
    }

    /** A connection costs the voter two threads, and a whole fleet may have asked. */
    @Override
    public void hangUp() {
        network.hangUp(member.peerAddress(), PeerNetwork.Lane.FILES);
    }

    private CompletableFuture<byte[]> ask(int service, byte[] request) {
        return network.call(member.peerAddress(), service, request, QUICK_LIMIT);
    }

    private CompletableFuture<byte[]> call(int service, byte[] request) {
        return network.call(member.peerAddress(), PeerNetwork.Lane.FILES, service, request, ANSWER_LIMIT);
    }
}
