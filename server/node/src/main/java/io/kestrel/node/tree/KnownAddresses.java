package io.kestrel.node.tree;

import io.kestrel.model.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The gRPC addresses at which this node has seen its cluster. A replica that hangs drops out of the members, and a client must tell it
 * from the paused voter of another cluster. See {@link io.kestrel.model.Unheard}.
 */
final class KnownAddresses {
    private static final int MOST = 128;

    private final SequencedSet<String> oldestFirst = new LinkedHashSet<>();

    synchronized void note(List<Member> members) {
        for (Member member : members) {
            if (!member.grpcAddress().isEmpty()) oldestFirst.addLast(member.grpcAddress());
            if (oldestFirst.size() > MOST) oldestFirst.removeFirst();
        }
    }

    synchronized List<String> all() {
        return oldestFirst.stream().sorted().toList();
    }
}
