package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.measure.Meter;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/** A store that sells tickets. */
public interface Shop extends AutoCloseable {
    /**
     * Reads, decides, appends on a condition, and retries on conflict, without blocking the caller. The shop's meter
     * times it from {@code intendedNanos}.
     */
    void buy(Purchase purchase, long intendedNanos);

    /** The threads on which buyers should arrive, if the shop's client has any that it shares with its callers. */
    default List<ScheduledExecutorService> loops() {
        return List.of();
    }

    Meter meter();

    /** Checks what is stored against what was acknowledged and against the rules. Returns the violations. */
    List<String> audit();

    @Override
    void close();
}
