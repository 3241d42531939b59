package io.kestrel.node.config;

import io.kestrel.model.ClusterId;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the tree of read replicas.
 *
 * @param replicaOf peer addresses of any members, through which a read replica finds the cluster; empty on a voter
 * @param cluster the one that a read replica with an empty folder is to follow, if the addresses name it
 * @param fanOut the most children of a read replica. A voter takes an eighth as many: each child costs it a copy
 *     of the log, read, compressed and sent, on the cores that buyers wait for.
 * @param pace the least time between two deliveries from a voter. Everything below moves in those waves.
 * @param keepLocal null unless it is a small replica
 * @param spare whether it was started as one. That stays so when it has become a voter.
 */
public record TreeOptions(
        List<String> replicaOf,
        @Nullable ClusterId cluster,
        int fanOut,
        Duration pace,
        @Nullable KeepLocal keepLocal,
        boolean spare) {
    public static final TreeOptions VOTER = new TreeOptions(List.of(), 8, Duration.ofMillis(10));

    public TreeOptions {
        if (keepLocal != null && (replicaOf.isEmpty() || spare))
            throw new IllegalArgumentException("a voter keeps the whole log");
        replicaOf = List.copyOf(replicaOf);
    }

    public TreeOptions(List<String> replicaOf, int fanOut, Duration pace) {
        this(replicaOf, null, fanOut, pace, null);
    }

    public TreeOptions(
            List<String> replicaOf,
            @Nullable ClusterId cluster,
            int fanOut,
            Duration pace,
            @Nullable KeepLocal keepLocal) {
        this(replicaOf, cluster, fanOut, pace, keepLocal, false);
    }

    /** Whether it votes, or may come to. */
    public boolean mayVote() {
        return spare || !isReadReplica();
    }

    public boolean isReadReplica() {
        return !replicaOf.isEmpty();
    }

    public int mostChildren(NodeStatus.Role role) {
        return role == NodeStatus.Role.REPLICA ? fanOut : Math.max(1, fanOut / 8);
    }
}
