package io.kestrel.node.tree;

import io.kestrel.model.Member;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The read replicas that a node feeds. Each holds its place by asking, and loses it by falling silent. */
final class Children {
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int LEAST_ANSWER_BYTES = 128 << 10;
    /** Well below the size beyond which a link no longer compresses, which would halve its speed when it matters most. */
    private static final int MOST_ANSWER_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() >> 9, LEAST_ANSWER_BYTES, 4 << 20);

    /** All but the subtree belongs to the feeder's thread. */
    static final class Child {
        final Member member;
        volatile SubtreeSummary subtree = new SubtreeSummary(1, List.of(), null);
        long heardNanos;
        /** The size of its last answer, which may be on this node's heap until it asks again. */
        int underWayBytes;
        /** Where its next answer ends. */
        int answerBytes = LEAST_ANSWER_BYTES;

        Feeder.@Nullable Call held;

        @Nullable
        ClusterView told;

        private Child(Member member) {
            this.member = member;
        }

        /**
         * It has one request out at a time, so each round trip must bring more than the log grows meanwhile. Yet on a slow
         * link an answer must arrive before the child gives up on it.
         */
        private void onAsking(long nowNanos) {
            if (nowNanos - heardNanos > QUICK_NANOS) answerBytes = Math.max(answerBytes / 2, LEAST_ANSWER_BYTES);
            else if (underWayBytes >= answerBytes / 2) answerBytes = Math.min(answerBytes * 2, MOST_ANSWER_BYTES);
            heardNanos = nowNanos;
            underWayBytes = 0;
        }
    }

    /** Oldest first. */
    private final List<Child> children = new CopyOnWriteArrayList<>();

    /** Null if there is no room for it, which can also befall a child whose parent has become the leader. */
    @Nullable
    Child admit(Member member, int most, long nowNanos) {
        int rank = 0;
        while (rank < children.size() && !children.get(rank).member.equals(member)) rank++;
        if (rank >= most) {
            if (rank < children.size()) children.remove(rank);
            return null;
        }
        if (rank == children.size()) children.add(new Child(member));
        Child child = children.get(rank);
        child.onAsking(nowNanos);
        return child;
    }

    void dropSilent(long nowNanos) {
        children.removeIf(child -> child.held == null && nowNanos - child.heardNanos > LEASE_NANOS);
    }

    long underWayBytes() {
        long bytes = 0;
        for (Child child : children) bytes += child.underWayBytes;
        return bytes;
    }

    List<Child> all() {
        return children;
    }

    List<SubtreeSummary> subtrees() {
        return children.stream().map(child -> child.subtree).toList();
    }

    List<Vacancy> vacancies() {
        return subtrees().stream()
                .flatMap(subtree -> Stream.ofNullable(subtree.vacancy()))
                .toList();
    }
}
