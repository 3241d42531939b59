package io.kestrel.axon;

import io.kestrel.axon.KestrelConsistencyMarker.Seen;
import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.axonframework.eventsourcing.eventstore.AppendEventsTransactionRejectedException;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStoreException;
import org.axonframework.eventsourcing.eventstore.GlobalIndexConsistencyMarker;

/** Lets an append rest on a marker only if that means the same in the cluster's history. It may have been stored before a restore. */
record MarkerCheck(KestrelClient client, Ancestry ancestry) {
    /**
     * @param sender appends in no history but those for which the check holds
     * @param after what the marker stands for
     */
    record Checked(AsyncClient sender, Position after) {}

    /** Fails if the marker may pass over events that it has not seen. A plain one is a cursor, which the client judges itself. */
    CompletableFuture<Checked> check(ConsistencyMarker marker) {
        Position index = Position.of(Math.max(0, GlobalIndexConsistencyMarker.position(marker)));
        if (!(marker instanceof KestrelConsistencyMarker named)
                || named.getSeen().isEmpty())
            return CompletableFuture.completedFuture(new Checked(client.async(), index));
        if (client.history().orElse(null) instanceof UUID history && isKnownToTheClient(named, history))
            return CompletableFuture.completedFuture(new Checked(client.async(), client.positionIn(history, index)));
        return CompletableFuture.supplyAsync(() -> checkStored(named, index), KestrelEventStorageEngine.HANDLERS);
    }

    /** A client moves to no history in which what it has seen differs. */
    private boolean isKnownToTheClient(KestrelConsistencyMarker marker, UUID history) {
        long lastSeen = client.lastSeen().value();
        return marker.getSeen().stream()
                .allMatch(seen -> seen.history().equals(history) && seen.position() <= lastSeen);
    }

    private Checked checkStored(KestrelConsistencyMarker marker, Position index) {
        try {
            // Its answer brings the history and the ancestors.
            client.read(Read.of().with(Consistency.ANY));
        } catch (InvalidRequestException invalid) {
            throw new EventStoreException("Kestrel rejects these events. " + invalid.getMessage(), invalid);
        }
        UUID history = client.history().orElseThrow();
        for (Seen seen : marker.getSeen()) {
            if (!ancestry.isKept(seen.history(), seen.position(), seen.term(), history))
                throw AppendEventsTransactionRejectedException.conflictingEventsDetected(marker);
        }
        return new Checked(client.async().onlyIn(history), withItsProof(marker, client.positionIn(history, index)));
    }

    /** A cursor of the last commits before a vouch needs the term that came with it. */
    private Position withItsProof(KestrelConsistencyMarker marker, Position index) {
        for (Seen seen : marker.getSeen()) {
            try {
                return client.positionOf(index, seen.term()).orElse(index);
            } catch (InvalidRequestException unproved) {
                // A bound of several markers has other terms to try.
            }
        }
        return index;
    }
}
