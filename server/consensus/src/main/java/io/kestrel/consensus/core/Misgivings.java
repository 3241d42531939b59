package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.List;

/**
 * Rejoin rule 12: why a node's vote must not help a candidate whose log may be from before the voters changed.
 *
 * @param listening voters that it does not know of have not yet had the time to call it
 * @param unheard the nodes on its command line that founded nothing and have not answered, and callers that have yet
 *     to read their logs
 */
public record Misgivings(boolean listening, List<String> unheard, LaterLog later) {
    public static final Misgivings NONE = new Misgivings(false, List.of(), LaterLog.NONE);

    /** Where a peer's log ends, and who votes by it. */
    public record LaterLog(String holder, LogPoint end, List<String> voters) {
        static final LaterLog NONE = new LaterLog("", LogPoint.START, List.of());

        static LaterLog of(PeerStatus peer) {
            return new LaterLog(peer.id(), peer.lastEntry(), peer.voters().all());
        }

        /** Removals alone do not matter: the voters that are left are all known, and too many to have forgotten. */
        public boolean hasGoneOnFrom(PeerStatus node) {
            return end.isAfter(node.lastEntry()) && !node.voters().all().containsAll(voters);
        }
    }

    boolean allow(PeerStatus candidate) {
        // Rule 10 covers a node that needs no other's vote.
        if (candidate.voters().all().equals(List.of(candidate.id()))) return true;
        return !listening && unheardOutside(candidate).isEmpty() && !later.hasGoneOnFrom(candidate);
    }

    public List<String> unheardOutside(PeerStatus candidate) {
        return unheard.stream()
                .filter(node -> !candidate.voters().contains(node))
                .toList();
    }

    Encoder writeTo(Encoder out) {
        out.flag(listening).texts(unheard).text(later.holder);
        return later.end.writeTo(out).texts(later.voters);
    }

    static Misgivings readFrom(Decoder in) {
        return new Misgivings(in.flag(), in.texts(), new LaterLog(in.text(), LogPoint.readFrom(in), in.texts()));
    }
}
