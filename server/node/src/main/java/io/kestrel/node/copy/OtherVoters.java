package io.kestrel.node.copy;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentOutline;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * The voters but this node, as sources and as witnesses.
 *
 * @param peers the leader comes last, since commits wait for it, and the rest in any order, to share the work
 * @param majority of all voters, this node included if it is one
 */
record OtherVoters(List<CopyPeer> peers, int majority) {
    enum Verdict {
        CONFIRMED,
        CONTRADICTED,
        TOO_FEW_ANSWERS
    }

    static OtherVoters among(List<Member> voters, Member leader, PeerNetwork network) {
        List<CopyPeer> peers = new ArrayList<>();
        for (Member voter : voters) {
            if (!voter.id().equals(network.self().id())) peers.add(new CopyPeer(voter, network));
        }
        Collections.shuffle(peers);
        peers.sort(Comparator.comparing(peer -> peer.id().equals(leader.id())));
        return new OtherVoters(peers, voters.size() / 2 + 1);
    }

    /** Whether so many of them are ready, wait for nothing, and have committed this entry. */
    CompletableFuture<Boolean> majorityServesWith(Fingerprint entry) {
        return backingOf(entry).thenApply(Verdict.CONFIRMED::equals);
    }

    /** The same, for those who tell a no from no answer. */
    CompletableFuture<Verdict> backingOf(Fingerprint entry) {
        return poll(peer -> peer.servesWith(entry));
    }

    /**
     * Whether so many of them have these very entries in their logs. One witness besides the source would not do, since a
     * file that is kept from an earlier attempt may have come from that witness.
     */
    CompletableFuture<Verdict> judge(SegmentOutline outline) {
        return poll(peer ->
                peer.outlineDigest(outline.indexes()).thenApply(digest -> Arrays.equals(digest, outline.digest())));
    }

    private CompletableFuture<Verdict> poll(Function<CopyPeer, CompletableFuture<Boolean>> question) {
        var verdict = new CompletableFuture<Verdict>();
        var agreeing = new AtomicInteger();
        var contradicted = new AtomicBoolean();
        CompletableFuture.allOf(peers.stream()
                        .map(peer -> question.apply(peer).thenAccept(agrees -> {
                            if (!agrees) contradicted.set(true);
                            else if (agreeing.incrementAndGet() >= majority) verdict.complete(Verdict.CONFIRMED);
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) ->
                        verdict.complete(contradicted.get() ? Verdict.CONTRADICTED : Verdict.TOO_FEW_ANSWERS));
        return verdict;
    }
}
