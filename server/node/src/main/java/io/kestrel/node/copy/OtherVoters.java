package io.kestrel.node.copy;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The voters but this node, as sources and as witnesses.
 *
 * @param peers the leader comes last, since commits wait for it, and the rest in any order, to share the work
 * @param majority of all voters, this node included if it is one
 */
record OtherVoters(List<CopyPeer> peers, int majority) {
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
        var enough = new CompletableFuture<Boolean>();
        var agreeing = new AtomicInteger();
        CompletableFuture.allOf(peers.stream()
                        .map(peer -> peer.servesWith(entry).thenAccept(agrees -> {
                            if (agrees && agreeing.incrementAndGet() >= majority) enough.complete(true);
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> enough.complete(false));
        return enough;
    }
}
