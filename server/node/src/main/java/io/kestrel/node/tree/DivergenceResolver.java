package io.kestrel.node.tree;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.Member;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.heal.Resync;
import io.kestrel.node.tree.FeedResponse.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Settles whose log is wrong when a read replica's differs from another node's. A voter decides, since it answers only
 * while a majority backs its own log. The replica serves nothing meanwhile.
 */
final class DivergenceResolver {
    private static final Duration ASK_LIMIT = Duration.ofSeconds(2);

    private final PeerNetwork network;
    private final TreePosition treePosition;
    private final Incidents incidents;
    private final Resync resync;

    DivergenceResolver(PeerNetwork network, TreePosition treePosition, Incidents incidents, Resync resync) {
        this.network = network;
        this.treePosition = treePosition;
        this.incidents = incidents;
        this.resync = resync;
    }

    void settle(List<Member> voters) {
        List<Member> judges = new ArrayList<>(voters);
        Collections.shuffle(judges);
        for (Member judge : judges) {
            try {
                if (settleWith(judge.peerAddress(), Math.max(treePosition.disputedIndex(), treePosition.startIndex())))
                    return;
            } finally {
                network.hangUp(judge.peerAddress(), PeerNetwork.Lane.BULK);
            }
        }
    }

    private boolean settleWith(String judge, long index) {
        Verdict verdict = compare(judge, index);
        if (verdict == Verdict.SAME) treePosition.dispute(TreePosition.UNDISPUTED);
        if (verdict != Verdict.DIFFERENT) return verdict == Verdict.SAME;
        // If even a small replica's start differs, it is left with no entry at all.
        long same = Math.max(0, treePosition.startIndex() - 1);
        for (long different = index; different - same > 1; ) {
            long middle = (same + different) >>> 1;
            switch (compare(judge, middle)) {
                case SAME -> same = middle;
                case DIFFERENT -> different = middle;
                case BEHIND, FULL, UNFIT -> {
                    return false;
                }
            }
        }
        incidents.report(
                "This node's log is intact, but differs from the voters' after entry %d. The rest is set aside in log/damaged and fetched again."
                        .formatted(same));
        resync.refetchAfter(same);
        return true;
    }

    /** An entry that is unreadable here counts as different, which only sets more aside. */
    private Verdict compare(String judge, long index) {
        try {
            FeedResponse answer = new FeedRequest(
                            FeedRequest.Wish.COMPARISON, network.self(), treePosition.fingerprintAt(index), null)
                    .send(network, judge, ASK_LIMIT)
                    .join();
            boolean differsSooner = answer.verdict() == Verdict.BEHIND
                    && answer.tip().index() < index
                    && !treePosition.fingerprintAt(answer.tip().index()).equals(answer.tip());
            return differsSooner ? Verdict.DIFFERENT : answer.verdict();
        } catch (DamagedLogException _) {
            return Verdict.DIFFERENT;
        } catch (CompletionException _) {
            return Verdict.UNFIT;
        }
    }
}
