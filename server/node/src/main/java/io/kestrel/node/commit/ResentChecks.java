package io.kestrel.node.commit;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Caller;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Each attempt at a check pays for setting up its walks, and a short timeout may have room for little else. So the check of an append
 * that has run out of time before goes on for a while after its caller has been refused, and further resends wait for it.
 */
final class ResentChecks {
    private static final long LEAST_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The requests that wait for one check. */
    private static final class Waiting {
        final Map<PendingAppend, Runnable> resends = new ConcurrentHashMap<>();
    }

    private final Map<String, Waiting> running = new ConcurrentHashMap<>();

    static boolean isHurried(Caller caller) {
        return caller.nanosLeft() < LEAST_NANOS;
    }

    /** @param check is given the caller to work for, and completes once nothing works for that one any more */
    void run(PendingAppend pending, Function<Caller, CompletableFuture<?>> check) {
        if (pending.isAnswered()) return;
        String key = pending.key();
        var own = new Waiting();
        Waiting joined = running.merge(key, own, (other, _) -> {
            other.resends.put(pending, () -> run(pending, check));
            return other;
        });
        if (!own.equals(joined)) {
            pending.whenItLeavesPipeline(() -> joined.resends.remove(pending));
            return;
        }

        Charge charge = pending.caller.charge().retain();
        // With no charge of its own, since a client may close its connection after each attempt.
        var _ = check.apply(new Caller(pending.caller.client(), System.nanoTime() + LEAST_NANOS))
                .whenComplete((_, _) -> {
                    charge.release();
                    running.remove(key);
                    own.resends.values().forEach(Runnable::run);
                });
    }
}
