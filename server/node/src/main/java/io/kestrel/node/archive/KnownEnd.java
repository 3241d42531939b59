package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.consensus.Consensus;
import io.kestrel.node.heal.EndSurvey;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The end of the archive as this voter knows it, and who holds that. Every leader must hold what is archived, since that was committed.
 * Raft ensures it by comparing terms, but rolled-back disks can gain later terms without those entries. So a log that lacks the
 * archive's end never stands.
 */
final class KnownEnd {
    private static final Duration BETWEEN_SURVEYS = Duration.ofMillis(100);

    private final LossJudge judge;
    private final Consensus consensus;
    private final Function<ArchiveEnd, EndSurvey> survey;

    /** The latest that this voter has listed or been shown. */
    private final AtomicReference<@Nullable ArchiveEnd> end = new AtomicReference<>();

    private volatile @Nullable ArchiveEnd held;
    private volatile @Nullable ArchiveEnd heldByAnother;
    private @Nullable ArchiveEnd onceHeldByAnother;
    private volatile @Nullable ArchiveEnd notFound;
    private long nextSurveyNanos = System.nanoTime();

    KnownEnd(LossJudge judge, Consensus consensus, Function<ArchiveEnd, EndSurvey> survey) {
        this.judge = judge;
        this.consensus = consensus;
        this.survey = survey;
    }

    void onEnd(ArchiveEnd seen) {
        end.updateAndGet(known -> known == null || known.index() <= seen.index() ? seen : known);
    }

    /** Whether there is nothing to {@link #review}. */
    boolean isSettled() {
        return !(end.get() instanceof ArchiveEnd known) || known.equals(held);
    }

    /** Does not block. A confirmed log that is long enough need not wait for a review: the judge needs no leader for that. */
    boolean mayStand() {
        return !(end.get() instanceof ArchiveEnd known)
                || known.equals(held)
                || (consensus.confirmed() && judge.log().lastIndex() >= known.index());
    }

    /** Whether this voter or another was found to hold the end, if it knows of one. */
    boolean isHeldByAVoter() {
        return !(end.get() instanceof ArchiveEnd known) || known.equals(held) || known.equals(heldByAnother);
    }

    /** Does not block. The end, if the last review found it on none of the voters that answered. */
    @Nullable
    ArchiveEnd endNotFound() {
        return notFound;
    }

    /** Null unless this log lacks it. */
    @Nullable
    ArchiveEnd lackedEnd() {
        return end.get() instanceof ArchiveEnd known && judge.lacks(known) ? known : null;
    }

    /** Blocks, and is for one thread. Returns the end if it is proved to be lost. */
    @Nullable
    ArchiveEnd review() {
        if (!(end.get() instanceof ArchiveEnd known) || known.equals(held)) return null;
        if (!judge.lacks(known)) held = known;
        if (known.equals(held) || isLeftToTheJudge()) {
            notFound = null;
            return null;
        }
        if (System.nanoTime() - nextSurveyNanos < 0) return null;
        EndSurvey found = survey.apply(known);
        nextSurveyNanos = System.nanoTime() + BETWEEN_SURVEYS.toNanos();
        heldByAnother = found.isHeld() ? known : null;
        if (found.isHeld()) onceHeldByAnother = known;
        notFound = found.isHeld() ? null : known;
        // It may have caught up meanwhile.
        return found == EndSurvey.LOST && judge.lacks(known) ? known : null;
    }

    /** Blocks, and is for the thread that reviews. Whether another voter has been found to hold it, so that this log may only lag. */
    boolean mayOnlyLag(ArchiveEnd lacked) {
        if (!lacked.equals(onceHeldByAnother) && survey.apply(lacked).isHeld()) onceHeldByAnother = lacked;
        return lacked.equals(onceHeldByAnother);
    }

    /** Blocks. Then the cluster has not lost it, and nothing shows that this log does more than lag. */
    boolean isHeldByAMajority(ArchiveEnd lacked) {
        return survey.apply(lacked) == EndSurvey.HELD_BY_A_MAJORITY;
    }

    /** Blocks. Whether a review would prove a loss now. */
    boolean provesALoss() {
        return !isLeftToTheJudge() && lackedEnd() instanceof ArchiveEnd known && survey.apply(known) == EndSurvey.LOST;
    }

    private boolean isLeftToTheJudge() {
        return consensus.confirmed() && consensus.leader() != null;
    }
}
