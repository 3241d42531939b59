package io.kestrel.consensus.raft;

import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a read does when it meets damage. The log has asked for a repair by then, so the aim is to lose nothing but time:
 * JRaft itself would stop for good. A read that fails for a passing reason, such as too many open files, is treated alike.
 */
final class DamagePolicy {
    /** No real term is negative. A request that holds this is never sent. */
    static final long UNREADABLE_TERM = -1;

    private static final ScopedValue<Boolean> FAILING = ScopedValue.newInstance();
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long EPISODE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BooleanSupplier isApplying;
    private final BooleanSupplier stopping;
    private long firstMetNanos;
    private long lastMetNanos = System.nanoTime() - 2 * EPISODE_GAP_NANOS;

    DamagePolicy(BooleanSupplier isApplying, BooleanSupplier stopping) {
        this.isApplying = isApplying;
        this.stopping = stopping;
    }

    /** Damage met in {@code work} is thrown. A follower must not take an unreadable term for a conflict, and cut its log. */
    static <T> T failingOnDamage(Supplier<T> work) {
        return ScopedValue.where(FAILING, true).call(work::get);
    }

    /** Applying waits for the repair. Replication holds a lock that elections need, so it gets null and tries again later. */
    <T> @Nullable T read(Supplier<T> reading) {
        while (true) {
            try {
                return reading.get();
            } catch (DamagedLogException | UncheckedIOException e) {
                if (Disk.hasFailed(e)) throw e;
                met();
                if (FAILING.isBound()) throw e;
                if (!isApplying.getAsBoolean()) return null;
                if (stopping.getAsBoolean()) throw e;
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    /** For a truncation, which must read the entry that it keeps, and can neither be left out nor fail. */
    void awaitRepairFor(Runnable work) {
        while (true) {
            try {
                work.run();
                return;
            } catch (DamagedLogException e) {
                met();
                if (stopping.getAsBoolean()) throw e;
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    /** For how long reads have kept meeting damage. */
    synchronized long hinderedNanos() {
        return System.nanoTime() - lastMetNanos > EPISODE_GAP_NANOS ? 0 : lastMetNanos - firstMetNanos;
    }

    private synchronized void met() {
        long now = System.nanoTime();
        if (now - lastMetNanos > EPISODE_GAP_NANOS) firstMetNanos = now;
        lastMetNanos = now;
    }
}
