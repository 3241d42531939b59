package io.kestrel.node.archive;

import io.kestrel.model.Member;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this voter uploads, from what it sees in the archive alone. The first follower by id does. Each other voter
 * stands in once the archive's lag is too old, the later in that order the later, and stops when another moves it and the lag is
 * short. So it does not matter why a voter fails to upload, or whether it only falls behind. Two that upload at once only waste work.
 */
final class UploadDuty {
    private static final int INTERVALS_PER_RANK = 3;

    /** More than a voter takes before it is its turn. */
    private static final int MOST_LOOKS = 256;

    /** What this voter had committed at that time. */
    private record Look(long committedIndex, long nanos) {}

    private final long takeOverDelayNanos;
    /** Those that the archive has yet to reach, oldest first. */
    private final Deque<Look> unmet = new ArrayDeque<>();

    private long knownEnd = -1;
    private long completeAsOfNanos;
    private boolean standsIn;

    UploadDuty(Duration interval) {
        takeOverDelayNanos = INTERVALS_PER_RANK * interval.toNanos();
    }

    /** The leader comes last, since commits wait for it. -1 if this node is no voter. */
    static int rankOf(String id, List<Member> members, @Nullable Member leader) {
        return members.stream()
                .filter(Member::voter)
                .map(Member::id)
                .sorted(Comparator.comparing((String voter) -> leader != null && voter.equals(leader.id()))
                        .thenComparing(Comparator.naturalOrder()))
                .toList()
                .indexOf(id);
    }

    boolean isMine(int rank, long archivedIndex, long committedIndex, long nowNanos) {
        if (knownEnd < 0) completeAsOfNanos = nowNanos;
        if (unmet.size() == MOST_LOOKS) unmet.removeLast();
        unmet.addLast(new Look(committedIndex, nowNanos));
        while (unmet.peekFirst() instanceof Look oldest && oldest.committedIndex() <= archivedIndex)
            completeAsOfNanos = unmet.removeFirst().nanos();

        if (archivedIndex > knownEnd) standsIn = false;
        knownEnd = archivedIndex;
        if (rank > 0 && nowNanos - completeAsOfNanos >= rank * takeOverDelayNanos) standsIn = true;
        return rank == 0 || (rank > 0 && standsIn);
    }

    void onUploaded(long throughIndex) {
        knownEnd = Math.max(knownEnd, throughIndex);
    }
}
