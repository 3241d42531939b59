package io.kestrel.consensus.slow;

import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** What can be slow in a voter. A slow processor makes the other two look slow as well, so it comes first. */
public enum SlowPart {
    PROCESSOR(15, "Check its CPU quota, and what else runs on its machine"),
    /** The sync of a healthy disk that is shared takes up to some tens of milliseconds. */
    DISK(30, "Check the device, and what else uses it"),
    LINK(15, "Check its network for delay and packet loss");

    /** A smaller difference between voters is not worth a handover. */
    final long marginMicros;

    public final String remedy;

    SlowPart(long marginMillis, String remedy) {
        marginMicros = TimeUnit.MILLISECONDS.toMicros(marginMillis);
        this.remedy = remedy;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
