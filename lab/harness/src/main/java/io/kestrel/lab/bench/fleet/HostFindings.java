package io.kestrel.lab.bench.fleet;

import io.kestrel.lab.bench.audit.LogDigest;
import java.util.List;

/**
 * What one machine found in one stage.
 *
 * @param lag as {@link Waits#encode} gives it
 */
record HostFindings(
        List<ServerProcess.Findings> servers,
        List<Node> nodes,
        List<Use> uses,
        String lag,
        FleetFaults.Outcome fleetFaults) {
    /** @param digest of the stage's events, as the node serves them */
    record Node(String id, long depth, int children, HashComparison.Hashes hashes, LogDigest digest) {}

    /** One process while the stage was measured. Its peak covers all of its life. */
    record Use(String kind, double cores, double peakMiB) {}
}
