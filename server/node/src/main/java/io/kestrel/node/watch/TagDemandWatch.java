package io.kestrel.node.watch;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.TagNeed;
import io.kestrel.index.tags.TagSummaries;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.watch.TagDemandWire.TagsInDemand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Warms a voter that nobody asks about limits, so that it can take over clients or the lead at any moment. It copies what the busy
 * voters have learned of the tags in demand. Only they answer, so what is out of date does not go round among idle ones.
 */
final class TagDemandWatch {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final LocalState state;
    private final Consensus consensus;
    private final PeerNetwork network;
    private long samples;
    private int turns;
    private volatile boolean isBusy;

    TagDemandWatch(LocalState state, Consensus consensus, PeerNetwork network) {
        this.state = state;
        this.consensus = consensus;
        this.network = network;
        network.serve(PeerServices.TAG_DEMAND, _ -> CompletableFuture.completedFuture(answer()));
    }

    /** For one thread, about once a second. */
    void turn() {
        if (!(summaries() instanceof TagSummaries summaries)) return;
        long before = samples;
        samples = summaries.demand().samples();
        isBusy = samples != before;
        if (isBusy || summaries.fitInMemory()) return;
        List<Member> others = consensus.members().stream()
                .filter(voter -> !voter.id().equals(network.self().id()))
                .filter(voter -> network.versionsAt(voter.peerAddress()) instanceof Versions theirs
                        && theirs.newestProtocol() > Versions.PREVIOUS_PROTOCOL)
                .toList();
        if (others.isEmpty()) return;
        Member asked = others.get(Math.floorMod(turns++, others.size()));
        var _ = network.call(asked.peerAddress(), PeerServices.TAG_DEMAND, new byte[0], TIMEOUT)
                .thenAccept(answer -> summaries.demand().adopt(decode(answer)));
    }

    private @Nullable TagSummaries summaries() {
        return state.indexer().index() instanceof EventIndex index ? index.summaries() : null;
    }

    private byte[] answer() {
        var answer = TagsInDemand.newBuilder();
        if (isBusy && summaries() instanceof TagSummaries summaries) {
            for (TagNeed need : summaries.demand().needs())
                answer.addEntriesBuilder()
                        .setPrefix(ByteString.copyFrom(need.prefix()))
                        .setIsForCounts(need.isForCounts())
                        .setLookUps(need.lookUps())
                        .setMisses(need.misses())
                        .setReads(need.reads());
        }
        return answer.build().toByteArray();
    }

    private static List<TagNeed> decode(byte[] answer) {
        try {
            return TagsInDemand.parseFrom(answer).getEntriesList().stream()
                    .map(entry -> new TagNeed(
                            entry.getPrefix().toByteArray(),
                            entry.getIsForCounts(),
                            entry.getLookUps(),
                            entry.getMisses(),
                            entry.getReads()))
                    .toList();
        } catch (InvalidProtocolBufferException _) {
            return List.of();
        }
    }
}
