package io.kestrel.node.tree;

import io.kestrel.model.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The read replicas that a node feeds. Each holds its place by asking, and loses it by falling silent.
 *
 * <p>A replica that is behind feeds nobody, so a few slow ones could keep all others out of the tree. While no branch has a
 * vacancy there is therefore one spare place, at which those who ask take turns. Its holder moves to a regular place once it has
 * overtaken the child there. So the one that is furthest on is never interrupted, and this node feeds only one more.
 */
final class Children {
    private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** Longer than a healthy replica takes to offer its first vacancy. */
    static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(5);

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
        private long lastIndex;
        /** When it took its place, or last had a vacancy in its branch. */
        private long turnBeganNanos;
        /** The size of its last answer, which may be on this node's heap until it asks again. */
        int underWayBytes;
        /** Where its next answer ends. */
        int answerBytes = LEAST_ANSWER_BYTES;

        Feeder.@Nullable Call held;

        @Nullable
        ClusterView told;

        private Child(Member member, long nowNanos) {
            this.member = member;
            this.turnBeganNanos = nowNanos;
        }

        private boolean hasVacancy() {
            return subtree.vacancy() != null;
        }

        private boolean hasHadItsTurn(long nowNanos) {
            return !hasVacancy() && nowNanos - turnBeganNanos >= TURN_NANOS;
        }

        private void hear(FeedRequest request, long nowNanos) {
            if (hasVacancy()) turnBeganNanos = nowNanos;
            if (request.subtree() != null) subtree = request.subtree();
            lastIndex = request.last().index();
            onAsking(nowNanos);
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

    /** The regular places, and then the spare one. */
    private final List<Child> children = new CopyOnWriteArrayList<>();

    private final Consumer<Child> onDisplaced;

    Children(Consumer<Child> onDisplaced) {
        this.onDisplaced = onDisplaced;
    }

    /** Null if there is no room for it, which can also befall a child whose parent has become the leader. */
    @Nullable
    Child admit(FeedRequest request, int most, long nowNanos) {
        int rank = 0;
        while (rank < children.size() && !children.get(rank).member.equals(request.asker())) rank++;
        if (rank == children.size()) {
            if (rank >= most && !freeSparePlace(most, nowNanos)) return null;
            rank = children.size();
            children.add(new Child(request.asker(), nowNanos));
        }
        Child child = children.get(rank);
        child.hear(request, nowNanos);
        if (rank < most) return child;
        if (children.stream().limit(most).anyMatch(Child::hasVacancy)) {
            children.remove(rank);
            return null;
        }
        promoteIfAhead(rank);
        return child;
    }

    private boolean freeSparePlace(int most, long nowNanos) {
        if (!children.stream().allMatch(child -> child.hasHadItsTurn(nowNanos))) return false;
        while (children.size() > most) onDisplaced.accept(children.removeLast());
        return true;
    }

    private void promoteIfAhead(int spareRank) {
        Child spare = children.get(spareRank);
        Child hindmost =
                Collections.min(children.subList(0, spareRank), Comparator.comparingLong(child -> child.lastIndex));
        if (spare.hasVacancy() || spare.lastIndex > hindmost.lastIndex)
            Collections.swap(children, spareRank, children.indexOf(hindmost));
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
