package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each leader counts by its own {@code --rollback-tolerance}, so a cluster tolerates only as much as its lowest setting. */
final class RollbackTolerances {
    private RollbackTolerances() {}

    /** For an operator. Null if the settings come to the same among this many voters. */
    static @Nullable String disagreement(PeerStatus own, Collection<PeerStatus> peers, int voters) {
        Map<String, Integer> tolerances = new TreeMap<>();
        Stream.concat(Stream.of(own), peers.stream())
                .forEach(node ->
                        tolerances.put(node.id(), node.profile().quorum().toleranceAmong(voters)));
        if (Set.copyOf(tolerances.values()).size() == 1) return null;
        return ("The voters differ in --rollback-tolerance: %s. The cluster is safe against only the lowest, and may wait for "
                        + "as many voters as the highest needs. Restart them one by one with the same setting.")
                .formatted(tolerances);
    }
}
