package io.kestrel.axon;

import io.kestrel.axon.KestrelConsistencyMarker.Seen;
import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.LostPositions;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.axonframework.eventsourcing.eventstore.AppendEventsTransactionRejectedException;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStoreException;

/** Lets an append rest on a marker only if that means the same in the cluster's history. It may have been stored before a restore. */
record MarkerCheck(KestrelClient client, Ancestry ancestry) {
    /**
     * Fails if the marker may pass over events that it has not seen.
     *
     * @param clause what the marker stands for
     * @return a client that appends in no history but those for which the check holds
     */
    CompletableFuture<AsyncClient> clientFor(ConsistencyMarker marker, Clause clause) {
        if (isKnownToTheClient(marker, clause)) return CompletableFuture.completedFuture(client.async());
        return CompletableFuture.supplyAsync(() -> check(marker, clause), KestrelEventStorageEngine.HANDLERS);
    }

    /** A client moves to no history in which what it has seen differs. */
    private boolean isKnownToTheClient(ConsistencyMarker marker, Clause clause) {
        UUID history = client.history().orElse(null);
        Position lastSeen = client.lastSeen();
        if (clause.after().isAfter(lastSeen)) return false;
        if (marker instanceof KestrelConsistencyMarker named)
            return named.getSeen().stream()
                    .allMatch(seen -> seen.history().equals(history) && seen.position() <= lastSeen.value());
        return clause.after().equals(Position.START)
                || LostPositions.of(history, client.ancestors()).isEmpty();
    }

    private AsyncClient check(ConsistencyMarker marker, Clause clause) {
        try {
            // Its answer brings the history and the ancestors.
            client.read(Read.of().with(Consistency.ANY));
            UUID history = client.history().orElseThrow();
            if (marker instanceof KestrelConsistencyMarker named) {
                for (Seen seen : named.getSeen()) {
                    if (!ancestry.isKept(seen.history(), seen.position(), seen.term(), history))
                        throw AppendEventsTransactionRejectedException.conflictingEventsDetected(marker);
                }
            } else if (LostPositions.of(history, client.ancestors()).orElse(null) instanceof LostPositions lost) {
                List<Clause> clauses = List.of(clause);
                lost.requireNone(
                        clauses,
                        client.read(lost.passedOverBy(clauses)),
                        "Source again, and keep the engine's marker whole");
            }
            return client.async().onlyIn(history);
        } catch (InvalidRequestException invalid) {
            throw new EventStoreException("Kestrel rejects these events. " + invalid.getMessage(), invalid);
        }
    }
}
