package io.kestrel.axon;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Ancestor;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The ancestors of each history that a client has been in. They never change, so a node is asked only once. */
final class Ancestry {
    private static final Duration RETRY_AFTER = Duration.ofMillis(200);

    private final KestrelClient client;
    private final Map<UUID, List<Ancestor>> known = new ConcurrentHashMap<>();

    Ancestry(KestrelClient client) {
        this.client = client;
    }

    /**
     * May block. Empty if {@code earlier} is no ancestor of {@code history}.
     *
     * @throws UnavailableException if no node of that history says
     */
    Optional<Ancestor> find(UUID earlier, UUID history) {
        if (!known.containsKey(history)) {
            NodeStatus status = client.status();
            // A client follows only plain vouches, and every later history has the ancestors of the earlier.
            if (status.history() instanceof UUID current) {
                Optional<Ancestor> found = Ancestor.named(earlier, status.ancestors());
                if (!current.equals(history)) return found.filter(ancestor -> isBefore(earlier, history, status));
                if (found.isPresent() || status.ready()) known.put(history, status.ancestors());
            }
        }
        if (known.get(history) instanceof List<Ancestor> ancestors) return Ancestor.named(earlier, ancestors);
        throw new UnavailableException("no ready node has said where history " + history + " came from", RETRY_AFTER);
    }

    private static boolean isBefore(UUID earlier, UUID later, NodeStatus status) {
        List<UUID> latestFirst =
                status.ancestors().stream().map(Ancestor::history).toList();
        return latestFirst.contains(later) && latestFirst.indexOf(later) < latestFirst.indexOf(earlier);
    }
}
