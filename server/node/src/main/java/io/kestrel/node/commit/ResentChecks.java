package io.kestrel.node.commit;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.NodeEnvironment;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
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
        final Map<PendingAppend, Runnable> resends = Collections.synchronizedMap(new LinkedHashMap<>());
    }

    private final NodeEnvironment env;
    private final Map<String, Waiting> running = new ConcurrentHashMap<>();

    ResentChecks(NodeEnvironment env) {
        this.env = env;
    }

    boolean isHurried(Caller caller) {
        return caller.nanosLeft(env.nanoTime()) < LEAST_NANOS;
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
        var _ = check.apply(new Caller(pending.caller.client(), env.nanoTime() + LEAST_NANOS))
                .whenComplete((_, _) -> {
                    charge.release();
                    running.remove(key);
                    List.copyOf(own.resends.values()).forEach(Runnable::run);
                });
    }
}
