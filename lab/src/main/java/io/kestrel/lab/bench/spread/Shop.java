package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.measure.Meter;
import java.util.List;

/** A store that sells tickets. */
public interface Shop extends AutoCloseable {
    /**
     * Reads, decides, appends on a condition, and retries on conflict, without blocking the caller. The shop's meter
     * times it from {@code intendedNanos}.
     */
    void buy(Purchase purchase, long intendedNanos);

    Meter meter();

    /** Checks what is stored against what was acknowledged and against the rules. Returns the violations. */
    List<String> audit();

    @Override
    void close();
}
