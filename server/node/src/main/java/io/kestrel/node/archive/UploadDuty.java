package io.kestrel.node.archive;

import io.kestrel.model.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this voter uploads, from what it sees in the archive alone. The first follower by id does. Each other voter
 * stands in if the archive falls behind and does not move, the later in that order the later, and stops when another moves it.
 * So it does not matter why a voter fails to upload. Two that upload at once only waste work.
 */
final class UploadDuty {
    private static final int INTERVALS_PER_RANK = 3;

    private final long takeOverDelayNanos;
    private long knownEnd = -1;
    private long stuckSinceNanos;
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
        if (archivedIndex > knownEnd) standsIn = false;
        if (archivedIndex > knownEnd || archivedIndex >= committedIndex) stuckSinceNanos = nowNanos;
        knownEnd = archivedIndex;
        if (rank > 0 && nowNanos - stuckSinceNanos >= rank * takeOverDelayNanos) standsIn = true;
        return rank == 0 || (rank > 0 && standsIn);
    }

    void onUploaded(long throughIndex) {
        knownEnd = Math.max(knownEnd, throughIndex);
    }
}
