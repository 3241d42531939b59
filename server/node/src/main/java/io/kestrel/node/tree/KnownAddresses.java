package io.kestrel.node.tree;

import io.kestrel.model.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The gRPC addresses at which this node has seen its cluster. Only clients of e82adefd read them: given a list with no
 * id, they would otherwise take a hung replica for another cluster's voter, and refuse a healthy cluster. Delete this with that release.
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
