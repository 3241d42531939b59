package io.kestrel.sequencer.turns;

import org.jspecify.annotations.Nullable;

/** An append with a plain condition on a hot tag, from its arrival until it is judged. */
public final class Attempt {
    final Contest contest;
    final Sender sender;
    final Runnable proceed;

    /** Set if it is the retry of a loser whose answer was released. It passes that one's place to this attempt alone. */
    RecentLosers.@Nullable Entry retries;

    /** Set once it has been let through, and until it is judged. */
    @Nullable
    Line<?> line;

    long round;
    boolean hasTheTurn;

    /** @param proceed sends it on to be judged */
    public Attempt(Contest contest, Sender sender, Runnable proceed) {
        this.contest = contest;
        this.sender = sender;
        this.proceed = proceed;
    }
}
