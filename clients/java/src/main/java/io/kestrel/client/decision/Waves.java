package io.kestrel.client.decision;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The slow start of a crowd. A crowd that reaches one client has probably reached hundreds at the same moment, and if all
 * served theirs flat out, every other call would queue behind them. So it is served in waves that begin small and grow,
 * with rests of random length between them. A client that is alone with its crowd loses at most half a second, once.
 */
final class Waves {
    /** Fewer than this are no crowd, and never rest. */
    static final int CROWD = 16;

    private static final int WAVES = 8;
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private int size;
    private int begun;

    Waves(int firstSize) {
        this.size = firstSize;
    }

    /** Whether this many who wait are to be served in waves. */
    boolean applyTo(int waiting) {
        return begun < WAVES && waiting >= CROWD;
    }

    boolean haveBegun() {
        return begun > 0;
    }

    /** The first rest takes the clients out of step, and later ones keep them so. */
    long restNanos() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return haveBegun() ? random.nextLong(REST_NANOS * 3 / 4, REST_NANOS * 5 / 4) : random.nextLong(REST_NANOS);
    }

    /** Begins a wave, and returns its size. */
    int next() {
        if (begun++ > 0) size += (size + 3) / 4;
        return size;
    }
}
