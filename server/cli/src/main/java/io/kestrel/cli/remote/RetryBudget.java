package io.kestrel.cli.remote;

import java.time.Duration;

/**
 * How long a request that is safe to repeat may be turned down. The addition of a voter takes as long as its copy does, and a
 * change of leader may break it off at any time. So a long attempt counts as a short one, and each new term starts afresh.
 */
final class RetryBudget {
    private static final Duration MOST_FOR_AN_ATTEMPT = Duration.ofSeconds(2);

    private final Duration patience;
    private Duration spent = Duration.ZERO;
    private long latestTerm;

    RetryBudget(Duration patience) {
        this.patience = patience;
    }

    /** An attempt that began in this term has failed after this long. Returns whether to make another. */
    boolean allowsAnother(long term, Duration took) {
        if (term > latestTerm) spent = Duration.ZERO;
        latestTerm = Math.max(latestTerm, term);
        spent = spent.plus(took.compareTo(MOST_FOR_AN_ATTEMPT) < 0 ? took : MOST_FOR_AN_ATTEMPT);
        return spent.compareTo(patience) <= 0;
    }
}
