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
     * Applies the partition's events between two positions, or only the first of them, and returns the new checkpoint. It returns
     * nothing, having done nothing, if the checkpoint is not this instance's or not at {@code from}.
     */
    Optional<Position> apply(Position from, List<StoredEvent> events, Position to, Attempt attempt) throws Exception {
        Database.Work<Optional<Position>> work = sql -> {
            if (!holdsCheckpointAt(sql, from)) return Optional.empty();
            checkpoints.mark(sql, database.dialect(), partition);
            List<StoredEvent> due = mayHaveParked && !events.isEmpty() ? parkThoseHeldUp(sql, events) : events;
            Position reached = handle(view, sql, database.dialect(), partition, due)
                    .or(() -> due.isEmpty() ? Optional.empty() : Optional.of(due.get(due.size() - 1)))
                    .map(StoredEvent::position)
                    .filter(last -> events.get(events.size() - 1).position().isAfter(last))
                    .orElse(to);
            checkpoints.advance(sql, database.dialect(), partition, reached, term);
            return Optional.of(reached);
        };
        return database.transaction(sql -> attempt.run(sql, work));
    }

    /** Passes an event without applying it. Returns false where {@link #apply} would return nothing. */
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

    /** Returns the event with which the handler {@linkplain ViewTransaction#endBatchWith ended its batch}, if it did. */
    static Optional<StoredEvent> handle(View view, Sql sql, Dialect dialect, int partition, List<StoredEvent> events)
            throws Exception {
        if (events.isEmpty()) return Optional.empty();
        for (StoredEvent event : events) view.partitioning().requireOneTagAtMost(event.event());
        CommitGuard.Step stillOpen = () -> Checkpoints.of(view).requireMark(sql, dialect, partition);
        Optional<StoredEvent> last = ViewTransaction.run(
                view, sql, dialect, stillOpen, transaction -> view.handler().handle(events, transaction));
        if (last.isPresent() && !events.contains(last.get()))
            throw new IllegalArgumentException("a batch of " + view + " was ended with an event that it does not have");
        return last;
    }

    private boolean holdsCheckpointAt(Sql sql, Position position) throws SQLException {
        return checkpoints
                .lock(sql, database.dialect(), partition)
                .filter(row -> instance.equals(row.owner()) && history.equals(row.history()))
                .filter(row -> row.position().equals(position))
                .isPresent();
    }

    /**
     * An event may not overtake a parked one with the same tag. This parks those at the front, and returns the others up to the
     * next that is held up. That one must wait, since the handler may end the batch before it.
     */
    private List<StoredEvent> parkThoseHeldUp(Sql sql, List<StoredEvent> events) throws SQLException {
        List<String> tags = parking.tags(sql, partition);
        mayHaveParked = !tags.isEmpty();
        Set<String> heldUp = new HashSet<>(tags);
        int parked = tags.size();
        List<StoredEvent> due = new ArrayList<>();
        for (StoredEvent event : events) {
            if (!heldUp.contains(parking.tagOf(event))) due.add(event);
            else if (!due.isEmpty()) break;
            else {
                requireRoom(parked++);
                parking.add(sql, partition, event, null);
            }
        }
        return List.copyOf(due);
    }

    private void requireRoom(int parked) {
        if (parked < view.onFailure().mostParked()) return;
        throw new BlockedException("the partition may park no more than "
                + view.onFailure().mostParked() + " events. Retry or discard those that are parked.");
    }
}
