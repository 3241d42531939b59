package io.kestrel.consensus.rejoin;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A barrier which said that a node had started with no valid seal.
 *
 * @param boots the processes that it confirmed; null if it is known only from an earlier release's checkpoint
 */
public record UnsealedStart(LogPoint at, @Nullable Set<Long> boots) {
    public static UnsealedStart later(UnsealedStart one, UnsealedStart other) {
        return one.at.isAfter(other.at) ? one : other;
    }

    /** Whether the node has run as another process, after this one was known to hold all of its promises. */
    boolean supersedes(long boot, LogPoint trustedSince) {
        // A process of an earlier release does not say since when it is trusted.
        return boots != null
                && !boots.contains(boot)
                && !trustedSince.equals(LogPoint.START)
                && at.isAfter(trustedSince);
    }
}
