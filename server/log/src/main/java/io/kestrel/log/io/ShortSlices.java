package io.kestrel.log.io;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * For threads that work briefly, and that every commit waits for. From 6.12 on, Linux lets a thread with a short time slice go first
 * when it wakes, and gives it no larger share for that. It needs no privilege, and does nothing on other systems. See
 * journal/replicate-stage.md.
 */
public final class ShortSlices {
    /** A ninth of the usual, and enough for one entry's work. */
    static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private static final long USUAL = 0;

    private ShortSlices() {}

    public static void forThisThread() {
        Libc.setSliceOfThisThread(SLICE_NANOS, true);
    }

    /** For one that may start threads for background work. Those get the usual slice. */
    public static void forThisThreadAlone() {
        Libc.setSliceOfThisThread(SLICE_NANOS, false);
    }

    /** For a library's threads, which inherit the slice of the one that starts them. */
    public static boolean forThreadsStartedBy(BooleanSupplier start) {
        forThisThread();
        try {
            return start.getAsBoolean();
        } finally {
            Libc.setSliceOfThisThread(USUAL, true);
        }
    }
}
