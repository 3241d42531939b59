package io.kestrel.node.watch;

import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when the log's timestamps are ahead of this node's clock. They never decrease, so once most voters' clocks have run ahead,
 * every later event gets that time until the clocks have caught up with it.
 */
public final class ClockSkewMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ClockSkewMonitor.class);
    private static final long TOLERATED_MILLIS = 5000;

    private final InstantSource clock;
    private volatile long newestMillis;
    private boolean warned;

    public ClockSkewMonitor(InstantSource clock, long newestMillis) {
        this.clock = clock;
        this.newestMillis = newestMillis;
    }

    /** For the thread that applies. */
    public void onApplied(long timestampMillis) {
        newestMillis = timestampMillis;
        long ahead = aheadMillis();
        if (!warned && ahead > TOLERATED_MILLIS) LOG.warn(describe(ahead));
        warned = ahead > (warned ? 0 : TOLERATED_MILLIS);
    }

    public long aheadMillis() {
        return Math.max(0, newestMillis - clock.millis());
    }

    public Optional<String> warning() {
        long ahead = aheadMillis();
        return ahead > TOLERATED_MILLIS ? Optional.of(describe(ahead)) : Optional.empty();
    }

    private String describe(long aheadMillis) {
        return ("Events are stamped %s, which is %d s ahead of this node's clock. Either this clock is behind, or most voters' are "
                        + "or were ahead. Check the clocks. Timestamps never decrease, so they stand still until that time.")
                .formatted(Instant.ofEpochMilli(newestMillis), aheadMillis / 1000);
    }
}
