package io.kestrel.node.archive;

import io.kestrel.model.Member;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this voter uploads, from what it sees in the archive alone. The first follower by id does, several times an
 * interval. Every other voter, the leader too, stands in before the archive lacks more than one interval. They stop
 * when another moves it and the lag is short. So it does not matter why a voter fails to upload, or whether it only falls behind.
 * Two that upload at once only waste work.
 */
final class UploadDuty {
    /** What a healthy follower uploads may be seen only two looks later. So it takes a third to tell a slow one. */
    private static final int LOOKS_PER_INTERVAL = 3;

    /** Ranks, in the order in which they upload. */
    private static final int FIRST = 0;

    private static final int STAND_IN = 1;

    /** More than a voter takes before it is its turn. */
    private static final int MOST_LOOKS = 256;

    /** What this voter had committed at that time. */
    private record Look(long committedIndex, long nanos) {}

    private final long intervalNanos;
    /** Those that the archive has yet to reach, oldest first. */
    private final Deque<Look> unmet = new ArrayDeque<>();

    private long knownEnd = -1;
    private long completeAsOfNanos;
    private boolean standsIn;

    UploadDuty(Duration interval) {
        intervalNanos = interval.toNanos();
    }

    long nanosBetweenLooks() {
        return intervalNanos / LOOKS_PER_INTERVAL;
    }

    /** The leader is first only if it is alone, since commits wait for it. -1 if this node is no voter. */
    static int rankOf(String id, List<Member> members, @Nullable Member leader) {
        int place = members.stream()
                .filter(Member::voter)
                .map(Member::id)
                .sorted(Comparator.comparing((String voter) -> leader != null && voter.equals(leader.id()))
                        .thenComparing(Comparator.naturalOrder()))
                .toList()
                .indexOf(id);
        return Math.min(place, STAND_IN);
    }

    boolean isMine(int rank, long archivedIndex, long committedIndex, long nowNanos) {
        if (knownEnd < 0) completeAsOfNanos = nowNanos;
        if (unmet.size() == MOST_LOOKS) unmet.removeLast();
        unmet.addLast(new Look(committedIndex, nowNanos));
        while (unmet.peekFirst() instanceof Look oldest && oldest.committedIndex() <= archivedIndex)
            completeAsOfNanos = unmet.removeFirst().nanos();

        if (archivedIndex > knownEnd) standsIn = false;
        knownEnd = archivedIndex;
        if (rank > FIRST && nowNanos - completeAsOfNanos >= patienceNanos()) standsIn = true;
        return rank == FIRST || (rank > FIRST && standsIn);
    }

    /** Less half a look, since a look may come a little early. */
    private long patienceNanos() {
        return intervalNanos - nanosBetweenLooks() / 2;
    }

    void onUploaded(long throughIndex) {
        knownEnd = Math.max(knownEnd, throughIndex);
    }
}
