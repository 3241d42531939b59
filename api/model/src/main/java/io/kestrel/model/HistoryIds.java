package io.kestrel.model;

import java.util.UUID;

/**
 * A history's id is a UUID of version 7, whose time is the base of its {@link Cursors}. The id reaches every node, backup and client, so
 * no file or message has to carry the base.
 */
public final class HistoryIds {
    /** The year 2005 in microseconds, and far more events than a log will have. */
    static final long LEAST_BASE = 1L << 50;

    /** The year 2148. A quarter of the numbers that JSON keeps exact is then left for events. */
    private static final long LATEST_CLOCK = 5L << 50;

    /** Twelve days in microseconds, and more events than a history can have lost. */
    private static final long LEAP = 1L << 40;

    private static final int WITH_BASE = 7;
    private static final int OF_PREVIOUS_RELEASE = 8;
    private static final int TIME_SHIFT = 16;
    private static final int VERSION_SHIFT = 12;
    private static final long HAS_PARENT = 1L << 11;

    private HistoryIds() {}

    /** For a history with no parent. Its base is never used. */
    public static UUID first(long nowMillis) {
        return draw(LEAST_BASE, nowMillis, 0);
    }

    /**
     * The base is the time in microseconds. No log grows by an event a microsecond, so that lies above every cursor of every earlier
     * history, also of one that the founder has never heard of.
     *
     * <p>A clock that is not past the parent's cursors, or is absurd, gives no such bound. The base then leaps beyond whatever the parent
     * can have lost, by a random distance, so that two such children of one parent stay apart.
     *
     * @param parentsHead the furthest position that the parent is known to have had
     */
    public static UUID after(Cursors parent, Position parentsHead, long nowMillis) {
        return draw(Math.max(LEAST_BASE, parent.highest(parentsHead)), nowMillis, HAS_PARENT);
    }

    /** If so, whoever knows of no ancestors has yet to learn them, and must not take cursors for positions. */
    public static boolean hasParent(UUID history) {
        return hasBase(history) && (history.getMostSignificantBits() & HAS_PARENT) != 0;
    }

    private static UUID draw(long floor, long nowMillis, long flags) {
        UUID random = UUID.randomUUID();
        long millis = nowMillis > floor / 1000 && nowMillis < LATEST_CLOCK / 1000
                ? nowMillis
                : (floor + LEAP + (random.getLeastSignificantBits() & (LEAP - 1))) / 1000;
        long rest = flags | (random.getMostSignificantBits() & (HAS_PARENT - 1));
        return new UUID(
                millis << TIME_SHIFT | (long) WITH_BASE << VERSION_SHIFT | rest, random.getLeastSignificantBits());
    }

    static boolean hasBase(UUID history) {
        return history.version() == WITH_BASE;
    }

    static long baseOf(UUID history) {
        return (history.getMostSignificantBits() >>> TIME_SHIFT) * 1000;
    }

    /** That release guarded its restores and accepted losses. After those of still earlier ones, callers have long gone on. */
    static boolean isOfPreviousRelease(UUID history) {
        return history.version() == OF_PREVIOUS_RELEASE;
    }
}
