package io.kestrel.consensus.rejoin;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A barrier which said that a node had started with no valid seal.
 *
 * @param boots the processes that it confirmed; null if it is known only from an earlier release's checkpoint
 * @param before for each of those, the node's last such barrier that did not name it, if there was one
 */
public record UnsealedStart(LogPoint at, @Nullable Set<Long> boots, Map<Long, LogPoint> before) {
    public UnsealedStart(LogPoint at, @Nullable Set<Long> boots) {
        this(at, boots, Map.of());
    }

    /** Supersedes every process that either does, since a barrier may name a process again after its node ran elsewhere. */
    public static UnsealedStart later(UnsealedStart one, UnsealedStart other) {
        UnsealedStart last = one.at.isAfter(other.at) ? one : other;
        if (last.boots == null) return last;
        Map<Long, LogPoint> before = new HashMap<>();
        for (long boot : last.boots) {
            LogPoint without = LogPoint.later(one.lastWithout(boot), other.lastWithout(boot));
            if (without.isAfter(LogPoint.START)) before.put(boot, without);
        }
        return new UnsealedStart(last.at, last.boots, before);
    }

    /** Whether the node has run as another process, after this one was known to hold all of its promises. */
    boolean supersedes(long boot, LogPoint trustedSince) {
        // A process of an earlier release does not say since when it is trusted.
        return !trustedSince.equals(LogPoint.START) && lastWithout(boot).isAfter(trustedSince);
    }

    private LogPoint lastWithout(long boot) {
        if (boots == null) return LogPoint.START;
        return boots.contains(boot) ? before.getOrDefault(boot, LogPoint.START) : at;
    }
}
