package io.kestrel.views;

import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The transactions of one partition's owner. Each moves the checkpoint together with what it covers, or does nothing. */
final class PartitionWriter {
    private final View view;
    private final Database database;
    private final Checkpoints checkpoints;
    private final Parking parking;
    private final String instance;
    private final int partition;
    private final UUID history;

    /** Only the owner parks events, so while this is false there is no need to look. */
    private boolean mayHaveParked;

    private long term;

    PartitionWriter(View view, Database database, String instance, int partition, UUID history) {
        this.view = view;
        this.database = database;
        this.checkpoints = Checkpoints.of(view);
        this.parking = new Parking(view);
        this.instance = instance;
        this.partition = partition;
        this.history = history;
    }

    /** Returns the position to resume after, or nothing if this version may not go on. */
    Optional<Position> claim() throws Exception {
        mayHaveParked = true;
        return database.transaction(sql -> checkpoints.claim(sql, database.dialect(), partition, instance, history))
                .map(Checkpoints.Row::position);
    }

    /** Of an entry that was committed at or after each position that it is given from now on. */
    void setTerm(long latest) {
        term = latest;
    }

    Attempt newAttempt() {
        return new Attempt(database.dialect());
    }

    void yieldToASuccessor() throws Exception {
        if (database.dialect().hasOneWriter()) new Hold(view, database).awaitEnd();
    }

    /**
     * Applies the partition's events between two positions. Returns false, having done nothing, if the checkpoint is not this
     * instance's or not at {@code from}.
     */
    boolean apply(Position from, List<StoredEvent> events, Position to, Attempt attempt) throws Exception {
        Database.Work<Boolean> work = sql -> {
            if (!holdsCheckpointAt(sql, from)) return false;
            checkpoints.mark(sql, database.dialect(), partition);
            List<StoredEvent> due = mayHaveParked && !events.isEmpty() ? parkThoseHeldUp(sql, events) : events;
            handle(view, sql, database.dialect(), partition, due);
            checkpoints.advance(sql, database.dialect(), partition, to, term);
            return true;
        };
        return database.transaction(sql -> attempt.run(sql, work));
    }

    /** Passes an event without applying it. The result is as for {@link #apply}. */
    boolean park(Position from, StoredEvent event, String failure) throws Exception {
        mayHaveParked = true;
        return database.transaction(sql -> {
            if (!holdsCheckpointAt(sql, from)) return false;
            checkpoints.mark(sql, database.dialect(), partition);
            requireRoom(parking.tags(sql, partition).size());
            parking.add(sql, partition, event, failure);
            checkpoints.advance(sql, database.dialect(), partition, event.position(), term);
            return true;
        });
    }

    /** So that every instance can say why the view has stopped. */
    void recordFailure(String failure) throws Exception {
        database.autoCommitted(sql -> {
            checkpoints.recordFailure(sql, partition, instance, failure);
            return true;
        });
    }

    static void handle(View view, Sql sql, Dialect dialect, int partition, List<StoredEvent> events) throws Exception {
        if (events.isEmpty()) return;
        for (StoredEvent event : events) view.partitioning().requireOneTagAtMost(event.event());
        CommitGuard.Step stillOpen = () -> Checkpoints.of(view).requireMark(sql, dialect, partition);
        ViewTransaction.run(
                view, sql, dialect, stillOpen, transaction -> view.handler().handle(events, transaction));
    }

    private boolean holdsCheckpointAt(Sql sql, Position position) throws SQLException {
        return checkpoints
                .lock(sql, database.dialect(), partition)
                .filter(row -> instance.equals(row.owner()) && history.equals(row.history()))
                .filter(row -> row.position().equals(position))
                .isPresent();
    }

    /** An event may not overtake a parked one with the same tag. Returns the others. */
    private List<StoredEvent> parkThoseHeldUp(Sql sql, List<StoredEvent> events) throws SQLException {
        List<String> tags = parking.tags(sql, partition);
        mayHaveParked = !tags.isEmpty();
        Set<String> heldUp = new HashSet<>(tags);
        int parked = tags.size();
        List<StoredEvent> due = new ArrayList<>();
        for (StoredEvent event : events) {
            if (heldUp.contains(parking.tagOf(event))) {
                requireRoom(parked++);
                parking.add(sql, partition, event, null);
            } else due.add(event);
        }
        return List.copyOf(due);
    }

    private void requireRoom(int parked) {
        if (parked < view.onFailure().mostParked()) return;
        throw new BlockedException("the partition may park no more than "
                + view.onFailure().mostParked() + " events. Retry or discard those that are parked.");
    }
}
