package io.kestrel.node.archive;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a voter that has started may vote and serve, as far as its archive goes. If every disk has gone back, only the archive
 * knows. So the voter waits for one of these:
 *
 * <ul>
 *   <li>The archive answers, here or to another voter.
 *   <li>A leader names it. Those who elected that leader have waited in its place.
 *   <li>Its seal says that the process before it was past this point, and ran until a moment ago.
 *   <li>It has a seal that does not say so, and the archive has failed to answer. The disk is as new as it was a moment ago.
 * </ul>
 *
 * Whatever end of the archive it has learnt by then, some voter must hold. No method blocks.
 */
final class FirstLook {
    /** An archive that takes longer counts as silent. The first call also loads the library. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final long startedNanos = System.nanoTime();
    private volatile boolean over;
    private volatile boolean answered;
    private volatile boolean named;
    private volatile boolean sealed;
    private volatile @Nullable String failure;

    /** @param needed false with no archive, and in a history that begins with this start */
    FirstLook(boolean needed) {
        over = !needed;
    }

    boolean isOver() {
        return over;
    }

    void onAnswered() {
        answered = true;
        failure = null;
    }

    /** Another voter has just listed it. */
    void onShown() {
        answered = true;
    }

    void onFailed(String why) {
        failure = why;
    }

    void onNamedByALeader() {
        named = true;
    }

    void onSealMatched(boolean compared) {
        sealed = true;
        if (compared) over = true;
    }

    /** Whether the archive may yet answer in a moment. */
    boolean isUnderWay() {
        return !over && !answered && whySilent() == null;
    }

    /** Null unless the last look has failed, or the first is overdue. */
    @Nullable
    String whySilent() {
        if (failure instanceof String why) return why;
        boolean overdue = !over && !answered && System.nanoTime() - startedNanos > PATIENCE.toNanos();
        return overdue ? "No call to it has returned." : null;
    }

    /** Whether only an end that no voter holds can still keep it waiting. */
    boolean hasHeardEnough() {
        return answered || named || (sealed && whySilent() != null);
    }

    void end() {
        over = true;
    }
}
