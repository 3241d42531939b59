package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.measure.Meter;
import java.nio.file.Path;
import java.util.Optional;

/** Another store that can be measured beside Kestrel. */
public interface Peer {
    String name();

    boolean replicated();

    /** How to get it, if it is not on this machine. */
    Optional<String> missing();

    /** Starts its servers on new data in {@code folder}. Closing the shop stops them. */
    Shop open(Path folder, Meter meter);
}
