package io.kestrel.lab.bench.fleet;

import io.kestrel.model.NodeStatus;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Holds each node's hash against one voter's hash of the same entry. An election or a late Declined adds an entry and no event,
 * so the hash may move on while the nodes are being asked. Any thread may use it.
 */
final class HashComparison {
    private final Supplier<Optional<NodeStatus>> voter;
    private final long head;
    private final long lastEntry;
    private final Map<Long, String> votersHashes = new ConcurrentHashMap<>();

    record Hashes(long entry, String own, String voters) {
        boolean differ() {
            return !own.equals(voters);
        }
    }

    /** @param lastEntry the least that a hash must cover. It may lie beyond the entry of {@code head}. */
    HashComparison(Supplier<Optional<NodeStatus>> voter, long head, long lastEntry) {
        this.voter = voter;
        this.head = head;
        this.lastEntry = lastEntry;
    }

    /** Whether this status covers the whole stage, and ends at an entry whose hash the voter has told. It asks the voter. */
    boolean canJudge(NodeStatus node) {
        if (FleetNode.number(node, "healing", "agreedPosition") < head || entryOf(node) < lastEntry) return false;
        voter.get().ifPresent(status -> votersHashes.putIfAbsent(entryOf(status), hashOf(status)));
        return votersHashes.containsKey(entryOf(node));
    }

    /** For a status that it {@link #canJudge}. */
    Hashes of(NodeStatus node) {
        return new Hashes(entryOf(node), hashOf(node), Objects.requireNonNull(votersHashes.get(entryOf(node))));
    }

    private static long entryOf(NodeStatus status) {
        return FleetNode.number(status, "healing", "agreedIndex");
    }

    private static String hashOf(NodeStatus status) {
        return String.valueOf(FleetNode.detail(status, "healing", "agreedHash"));
    }
}
