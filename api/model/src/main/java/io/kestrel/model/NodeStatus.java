package io.kestrel.model;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself. It is the one thing that a node serves before it is ready.
 *
 * @param leader the leader's id, if this node knows of one
 * @param history names this log's history; null until the cluster is founded. A vouch or a restore makes a new one.
 * @param waitingFor why the node is not ready or the cluster cannot commit, and what an operator can do about it
 * @param details figures and reports for operators, as JSON-like values: strings, numbers, booleans, lists and maps
 * @param ancestors the histories that this one has come from, its parent first
 */
public record NodeStatus(
        String node,
        Role role,
        boolean ready,
        @Nullable String leader,
        Position head,
        long term,
        @Nullable UUID history,
        @Nullable String waitingFor,
        List<Member> members,
        Map<String, Object> details,
        List<Ancestor> ancestors) {
    public enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        REPLICA
    }

    public NodeStatus {
        members = List.copyOf(members);
        ancestors = List.copyOf(ancestors);
    }

    /** Of a history that has no ancestors. */
    public NodeStatus(
            String node,
            Role role,
            boolean ready,
            @Nullable String leader,
            Position head,
            long term,
            @Nullable UUID history,
            @Nullable String waitingFor,
            List<Member> members,
            Map<String, Object> details) {
        this(node, role, ready, leader, head, term, history, waitingFor, members, details, List.of());
    }

    public NodeStatus withAncestors(List<Ancestor> changed) {
        return new NodeStatus(node, role, ready, leader, head, term, history, waitingFor, members, details, changed);
    }
}
