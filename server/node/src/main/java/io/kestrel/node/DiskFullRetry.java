package io.kestrel.node;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node waits out a full disk, and so does one that is starting. */
final class DiskFullRetry {
    private static final Logger LOG = LoggerFactory.getLogger(DiskFullRetry.class);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private DiskFullRetry() {}

    /** Repeats a step, which must leave nothing open when it fails, for as long as a full disk is what stops it. */
    static <T> T awaitFor(Path folder, Supplier<T> step) {
        for (boolean first = true; ; first = false) {
            try {
                return step.get();
            } catch (RuntimeException failure) {
                if (!isFullDisk(failure)) throw failure;
                if (first) LOG.warn("The disk of {} is full. This node starts once there is room.", folder);
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    private static boolean isFullDisk(Throwable failure) {
        boolean full = false;
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            // Whatever made a sync fail, it is never tried again.
            if (cause instanceof SyncFailedException) return false;
            full |= cause instanceof IOException io && Disk.isFull(io);
        }
        return full;
    }
}
