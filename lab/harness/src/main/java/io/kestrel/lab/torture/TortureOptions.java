package io.kestrel.lab.torture;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * @param folder where nodes run and where evidence stays
 * @param replicas read replicas, besides the {@code nodes} voters
 * @param secure whether nodes and clients use TLS and tokens
 * @param rate appending errands a second; there are half as many reading ones besides
 * @param nodeMain a main class that starts a node on {@link io.kestrel.lab.torture.machine.Hardware}
 * @param nodeJvmFlags added to each node's own
 * @param keep whether to keep the evidence of rounds that pass, too
 */
public record TortureOptions(
        Path folder,
        Duration length,
        long seed,
        int nodes,
        int replicas,
        boolean secure,
        int rate,
        Set<Fault> faults,
        String nodeMain,
        List<String> nodeJvmFlags,
        boolean keep) {
    /** Up to this rate a node needs neither much memory nor the optimising compiler. */
    private static final int LIGHT_RATE = 3_000;

    public boolean isLight() {
        return rate <= LIGHT_RATE;
    }

    TortureOptions forRound(long roundSeed, Duration roundLength) {
        return new TortureOptions(
                folder.resolve("seed-" + roundSeed).toAbsolutePath().normalize(),
                roundLength,
                roundSeed,
                nodes,
                replicas,
                secure,
                rate,
                faults,
                nodeMain,
                nodeJvmFlags,
                keep);
    }
}
