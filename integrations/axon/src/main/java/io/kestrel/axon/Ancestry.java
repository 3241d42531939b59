package io.kestrel.axon;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Ancestor;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.axonframework.eventsourcing.eventstore.EventStoreException;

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

    /** May block. Throws unless the token's reader may carry on in that history. */
    void requireValid(KestrelTrackingToken token, UUID history) {
        token.checkpoints().forEach((earlier, checkpoint) -> {
            long position = checkpoint.place();
            if (isKept(earlier, position, checkpoint.getTerm(), history)) return;
            throw new EventStoreException(
                    "This token is at position %d of history %s, but the cluster's history is %s. Check the address. After a restore or a loss, stop the processor, store ReplayToken.createReplayToken(its token, the engine's first token) for each segment, and rebuild what it feeds. See integrations/axon/README.md."
                            .formatted(position, earlier, history));
        });
    }

    /** May block. Whether a position of {@code earlier} means the same events in {@code history}. */
    boolean isKept(UUID earlier, long position, long term, UUID history) {
        // The start is the same in all.
        return earlier.equals(history)
                || position <= 0
                || find(earlier, history)
                        .filter(ancestor -> ancestor.allowsReader(Position.of(position), term))
                        .isPresent();
    }

    private static boolean isBefore(UUID earlier, UUID later, NodeStatus status) {
        List<UUID> latestFirst =
                status.ancestors().stream().map(Ancestor::history).toList();
        return latestFirst.contains(later) && latestFirst.indexOf(later) < latestFirst.indexOf(earlier);
    }
}
