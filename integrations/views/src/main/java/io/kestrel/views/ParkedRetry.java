package io.kestrel.views;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * An operator's work on parked events. Any instance can do it, since it locks the partition's checkpoint as the owner does.
 *
 * @param underWay has each of its transactions while that lasts, so that one which hangs can be given up
 */
record ParkedRetry(View view, KestrelClient client, Database database, Set<Attempt> underWay) {
    /** Oldest first, with positions that keep the history of their checkpoints. */
    List<ParkedEvent> list() throws Exception {
        return database.reading(sql -> {
            List<Checkpoints.Row> rows = Checkpoints.of(view).all(sql);
            return new Parking(view)
                    .all(sql).stream()
                            .map(parked -> new ParkedEvent(
                                    Lineage.handOut(client, rows, parked.position()),
                                    parked.partition(),
                                    parked.tag(),
                                    parked.failure()))
                            .toList();
        });
    }

    /** Returns how many were applied. */
    int retryAll() throws Exception {
        Parking parking = new Parking(view);
        List<ParkedEvent> listed = database.reading(parking::all);
        Set<String> stillHeldUp = new HashSet<>();
        int applied = retryEach(listed, stillHeldUp);

        // The owner has gone on parking events behind those. Left there, they would hold up a busy tag for ever.
        Set<String> freed = new HashSet<>();
        for (ParkedEvent parked : listed) {
            if (parked.tag() != null && !stillHeldUp.contains(parked.tag())) freed.add(parked.tag());
        }
        for (ParkedEvent late : database.reading(parking::all)) {
            if (freed.remove(late.tag())) applied += retryRestOfTag(late);
        }
        return applied;
    }

    /**
     * Returns false if no event is parked there. It waits for the owner, who may be parking others behind it. A retry
     * that follows would miss those, and they would hold up their tag.
     */
    boolean discard(Position given) throws Exception {
        Position position = client.positionOf(given).orElseGet(() -> {
            fromKestrel(() -> client.read(Read.of()));
            return client.positionOf(given).orElseThrow();
        });
        Parking parking = new Parking(view);
        return database.transaction(sql -> {
            Optional<ParkedEvent> parked = parking.at(sql, position);
            if (parked.isEmpty()) return false;
            Checkpoints.of(view).lock(sql, database.dialect(), parked.get().partition());
            return parking.remove(sql, position);
        });
    }

    /** Adds the tags of those that fail to {@code stillHeldUp}. */
    private int retryEach(List<ParkedEvent> events, Set<String> stillHeldUp) throws Exception {
        int applied = 0;
        for (ParkedEvent parked : events) {
            if (stillHeldUp.contains(parked.tag())) continue;
            try {
                applied += apply(parked.partition(), sql -> List.of(parked)).events();
            } catch (Exception failure) {
                if (Failures.blame(failure) != Failures.Blame.EVENT) throw failure;
                if (parked.tag() != null) stillHeldUp.add(parked.tag());
                database.autoCommitted(sql -> {
                    new Parking(view).recordFailure(sql, parked.position(), Failures.describe(failure));
                    return true;
                });
            }
        }
        return applied;
    }

    /** Lists and applies them under one lock, so that the owner cannot add to them meanwhile. A batch that ends early is followed by another. */
    private int retryRestOfTag(ParkedEvent first) throws Exception {
        Database.Work<List<ParkedEvent>> rest = sql -> new Parking(view)
                .all(sql).stream()
                        .filter(parked -> Objects.equals(parked.tag(), first.tag()))
                        .toList();
        int applied = 0;
        try {
            for (boolean hasMore = true; hasMore; ) {
                Applied batch = apply(first.partition(), rest);
                applied += batch.events();
                hasMore = batch.leftSome();
            }
            return applied;
        } catch (Exception failure) {
            if (Failures.blame(failure) != Failures.Blame.EVENT) throw failure;
            return applied + retryEach(database.reading(rest), new HashSet<>());
        }
    }

    private record Applied(int events, boolean leftSome) {}

    /** Removing a row in the handler's transaction is what makes its event apply once. */
    private Applied apply(int partition, Database.Work<List<ParkedEvent>> which) throws Exception {
        UUID history = history();
        Database.Work<Applied> work = sql -> {
            Checkpoints.Row checkpoint = Checkpoints.of(view)
                    .lock(sql, database.dialect(), partition)
                    .filter(row -> history.equals(row.history()))
                    .orElseThrow(() -> new BlockedException(view + " is retired, or belongs to another history"));
            Checkpoints.of(view).mark(sql, database.dialect(), partition);
            Applied applied = handle(sql, partition, history, which.run(sql));
            Checkpoints.of(view).advance(sql, database.dialect(), partition, checkpoint.position(), checkpoint.term());
            return applied;
        };
        return database.transaction(sql -> {
            Attempt attempt = new Attempt(database.dialect());
            underWay.add(attempt);
            try {
                return attempt.run(sql, work);
            } finally {
                underWay.remove(attempt);
            }
        });
    }

    private Applied handle(Sql sql, int partition, UUID history, List<ParkedEvent> events) throws Exception {
        Iterator<ParkedEvent> left = events.iterator();
        int applied = 0;
        while (left.hasNext()) {
            Position position = left.next().position();
            // The transaction could have ended under the last handler, and the removal would then commit by itself.
            if (applied > 0) Checkpoints.of(view).requireMark(sql, database.dialect(), partition);
            if (!new Parking(view).remove(sql, position)) continue;
            applied++;
            if (PartitionWriter.handle(view, sql, database.dialect(), partition, List.of(read(history, position)))
                    .isPresent()) break;
        }
        return new Applied(applied, left.hasNext());
    }

    /** A client that no node has answered yet would take any history, so one must answer first. */
    private UUID history() {
        if (client.history().isEmpty()) fromKestrel(() -> client.read(Read.of()));
        return client.history().orElseThrow();
    }

    private StoredEvent read(UUID history, Position position) {
        Position at = client.positionIn(history, position);
        Consistency reached = Consistency.atLeast(at);
        Selection one = Selection.events(view.query()).after(at.previous()).before(at.next());
        StoredEvent event = fromKestrel(
                () -> client.read(Read.of(one).with(reached)).first().events().get(0));
        if (!history.equals(history())) throw new BlockedException("the cluster has begun a new history");
        return event;
    }

    private static <T> T fromKestrel(Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            // Recorded as the event's own failure, it could get a good event discarded.
            throw new BlockedException("Kestrel cannot be read: " + Failures.describe(e));
        }
    }
}
