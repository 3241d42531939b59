package io.kestrel.node.clock;

import io.kestrel.node.delay.DelayHost;

/** The time of day, as the path of an append sees it. */
public interface LogClock {
    /** What a batch would be stamped with now. */
    long millis();

    /** A clock is most often wrong just after a boot, so nothing is stamped before this holds. */
    boolean hasBeenCompared();

    DelayHost forDelays();
}
