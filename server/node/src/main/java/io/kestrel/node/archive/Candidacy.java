package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.node.heal.EndSurvey;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Whether this voter may stand, as far as the archive goes. Every leader must hold what is archived, since that was committed.
 * Raft ensures it by comparing terms, but rolled-back disks gain later terms without those entries. So a log that lacks the
 * archive's last entry does not stand, unless a majority lacks it too.
 */
final class Candidacy {
    private static final Duration BETWEEN_SURVEYS = Duration.ofMillis(100);

    private final LossJudge judge;
    private final Consensus consensus;
    private final Function<Fingerprint, EndSurvey> survey;

    /** The latest that this voter has listed or been shown. */
    private final AtomicReference<@Nullable Fingerprint> end = new AtomicReference<>();

    private volatile @Nullable Fingerprint held;
    private volatile @Nullable Fingerprint lackedByAMajority;
    private long nextSurveyNanos = System.nanoTime();

    Candidacy(LossJudge judge, Consensus consensus, Function<Fingerprint, EndSurvey> survey) {
        this.judge = judge;
        this.consensus = consensus;
        this.survey = survey;
    }

    void onEnd(Fingerprint seen) {
        end.updateAndGet(known -> known == null || known.index() <= seen.index() ? seen : known);
    }

    boolean knowsTheEnd() {
        return end.get() != null;
    }

    /** Whether there is nothing to {@link #review}. */
    boolean isSettled() {
        return !(end.get() instanceof Fingerprint known) || known.equals(held);
    }

    /** Does not block. A confirmed log that is long enough need not wait for a review: the judge needs no leader for that. */
    boolean mayStand() {
        return !(end.get() instanceof Fingerprint known)
                || known.equals(held)
                || known.equals(lackedByAMajority)
                || (consensus.confirmed() && judge.log().lastIndex() >= known.index());
    }

    /** Null unless this log lacks it. */
    @Nullable
    ArchiveEnd lackedEnd() {
        return end.get() instanceof Fingerprint known && lacks(known) ? new ArchiveEnd(known, 0) : null;
    }

    /** Blocks, and is for one thread. Returns the end if it is proved to be lost. */
    @Nullable
    ArchiveEnd review() {
        if (!(end.get() instanceof Fingerprint known) || known.equals(held)) return null;
        if (!lacks(known)) {
            held = known;
            return null;
        }
        if (isLeftToTheJudge()) {
            lackedByAMajority = null;
            return null;
        }
        if (System.nanoTime() - nextSurveyNanos < 0) return null;
        EndSurvey found = survey.apply(known);
        nextSurveyNanos = System.nanoTime() + BETWEEN_SURVEYS.toNanos();
        lackedByAMajority = found == EndSurvey.MAJORITY_LACKS_IT ? known : null;
        // It may have caught up meanwhile.
        return found == EndSurvey.FORKED && lacks(known) ? new ArchiveEnd(known, 0) : null;
    }

    /** Blocks. Whether a review would prove a loss now. */
    boolean isForked() {
        return end.get() instanceof Fingerprint known
                && !isLeftToTheJudge()
                && lacks(known)
                && survey.apply(known) == EndSurvey.FORKED;
    }

    private boolean isLeftToTheJudge() {
        return consensus.confirmed() && consensus.leader() != null;
    }

    private boolean lacks(Fingerprint entry) {
        return judge.lacks(new ArchiveEnd(entry, 0));
    }
}
