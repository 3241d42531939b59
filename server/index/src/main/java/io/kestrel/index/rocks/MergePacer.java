package io.kestrel.index.rocks;

import io.kestrel.index.api.IndexClosedException;
import io.kestrel.log.io.BusyCores;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Holds merges back while the cores are {@linkplain BusyCores busy}, unless files have piled up. */
final class MergePacer {
    private static final long LOOK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final MergeRate rate;
    private final BusyCores cores;
    private final BooleanSupplier areRunning;
    private final BooleanSupplier canWait;
    private final Thread thread =
            Thread.ofPlatform().name("index-merge-pace").daemon().unstarted(this::run);
    private volatile boolean stopping;

    MergePacer(MergeRate rate, BusyCores cores, BooleanSupplier areRunning, BooleanSupplier canWait) {
        this.rate = rate;
        this.cores = cores;
        this.areRunning = areRunning;
        this.canWait = canWait;
    }

    void start() {
        thread.start();
    }

    void onMergeBegun() {
        LockSupport.unpark(thread);
    }

    /** For the part of a merge that is ours. */
    void awaitTurn() {
        while (rate.isSlowed()) LockSupport.parkNanos(LOOK_EVERY_NANOS);
    }

    void stop() {
        stopping = true;
        LockSupport.unpark(thread);
    }

    private void run() {
        try {
            while (!stopping) {
                if (areRunning.getAsBoolean()) look();
                else LockSupport.park();
            }
        } catch (IndexClosedException _) {
            // No merge is left to hold back.
        }
    }

    void look() {
        if (!cores.areBusyAfter(LOOK_EVERY_NANOS)) return;
        rate.setSlowed(true);
        try {
            cores.rest(() -> !stopping && canWait.getAsBoolean() ? 1 : 0);
        } finally {
            rate.setSlowed(false);
        }
    }
}
