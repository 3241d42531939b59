package io.kestrel.views;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An operator's work on parked events. Any instance can do it, since it locks the partition's checkpoint as the owner does. */
record ParkedRetry(View view, KestrelClient client, Database database) {
    /** Returns how many were applied. */
    int retryAll() throws Exception {
        Parking parking = new Parking(view);
        Set<String> stillHeldUp = new HashSet<>();
        int applied = 0;
        for (ParkedEvent parked : database.autoCommitted(parking::all)) {
            if (stillHeldUp.contains(parked.tag())) continue;
            StoredEvent event = read(parked.position());
            try {
                if (apply(parked, event)) applied++;
            } catch (Exception failure) {
                if (Failures.blame(failure) != Failures.Blame.EVENT) throw failure;
                if (parked.tag() != null) stillHeldUp.add(parked.tag());
                database.autoCommitted(sql -> {
                    parking.recordFailure(sql, parked.position(), Failures.describe(failure));
                    return true;
                });
            }
        }
        return applied;
    }

    /** Returns false if no event is parked there. */
    boolean discard(Position position) throws Exception {
        return database.autoCommitted(sql -> new Parking(view).remove(sql, position));
    }

    /** Removing the row in the handler's transaction is what makes it apply once. */
    private boolean apply(ParkedEvent parked, StoredEvent event) throws Exception {
        return database.transaction(sql -> {
            Checkpoints.Row checkpoint = Checkpoints.of(view)
                    .lock(sql, parked.partition())
                    .filter(row ->
                            client.history().filter(row::isOfAnotherHistoryThan).isEmpty())
                    .orElseThrow(() -> new BlockedException(view + " is retired, or belongs to another history"));
            if (!new Parking(view).remove(sql, parked.position())) return false;
            PartitionWriter.handle(view, sql, List.of(event));
            Checkpoints.of(view)
                    .advance(
                            sql,
                            parked.partition(),
                            checkpoint.position(),
                            client.history().orElseThrow());
            return true;
        });
    }

    private StoredEvent read(Position position) {
        Selection one = Selection.events(Query.ALL).startingAt(position).limit(1);
        return client.read(Read.of(one).with(Consistency.atLeast(position)))
                .first()
                .events()
                .get(0);
    }
}
