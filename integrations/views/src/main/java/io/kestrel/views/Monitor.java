package io.kestrel.views;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Delivery;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.views.Versions.Stage;
import io.kestrel.views.ViewStatus.State;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Looks at the database and the log now and then, and keeps what it saw, so that asking for the status costs nothing. */
final class Monitor {
    /** What the database says of this version. */
    private record Stored(Stage stage, List<Checkpoints.Row> checkpoints, int instances, long parked) {}

    /** @param firstDueMillis when the first event after the view's position was committed, if there is one */
    private record Log(Position head, @Nullable Long firstDueMillis, long heardNanos) {}

    private final View view;
    private final KestrelClient client;
    private final Database database;
    private final Leases leases;
    /** What the lag is measured on: every event, or the view's own if its token may not read the others. */
    private volatile Query watched = Query.ALL;

    private volatile Stored stored;
    private volatile @Nullable Log log;
    private volatile @Nullable String trouble;
    private volatile boolean lacksItsTables;
    private volatile boolean clusterHasAnotherHistory;

    Monitor(View view, KestrelClient client, Database database, Leases leases) throws Exception {
        this.view = view;
        this.client = client.withTimeout(view.lease());
        this.database = database;
        this.leases = leases;
        this.stored = database.reading(this::load);
    }

    void refresh() {
        String found = null;
        try {
            stored = database.reading(this::load);
            lacksItsTables = false;
        } catch (Exception e) {
            lacksItsTables = Failures.blame(e) == Failures.Blame.DEPLOYMENT;
            found = "The database cannot be read: " + Failures.describe(e);
        }
        try {
            // The view judges the history of its checkpoints for itself.
            Position position = position();
            Position after = client.history()
                    .map(history -> client.positionIn(history, position))
                    .orElse(position);
            Selection next = Selection.events(watched).after(after).limit(1);
            ReadResult result = client.read(Read.of(next));
            List<StoredEvent> due = result.first().events();
            log = new Log(result.head(), due.isEmpty() ? null : due.get(0).timestampMillis(), System.nanoTime());
            clusterHasAnotherHistory = false;
        } catch (RuntimeException e) {
            if (e instanceof InvalidRequestException bad
                    && bad.answer().kind() == Invalid.Kind.FORBIDDEN
                    && !watched.equals(view.query())) {
                watched = view.query();
                refresh();
                return;
            }
            found = "Kestrel cannot be read: " + Failures.describe(e);
            if (e instanceof InvalidRequestException bad && bad.answer().kind() == Invalid.Kind.OTHER_HISTORY)
                clusterHasAnotherHistory = !hearsBySubscription();
        }
        trouble = found;
    }

    /** A client that has followed its cluster through a restore refuses reads, but may subscribe, which is all that a view needs. */
    private boolean hearsBySubscription() {
        Optional<Lineage> lineage =
                Lineage.of(client).filter(own -> !own.ancestors().isEmpty());
        if (lineage.isEmpty()) return false;
        Position position = position();
        // One event early, so that even an idle log has something to deliver.
        Position after = position.previous();
        try (Subscription probe = client.subscribe(watched, after, lineage.get().history())) {
            Delivery first = probe.nextAsync()
                    .orTimeout(view.lease().toNanos(), NANOSECONDS)
                    .join();
            Long firstDueMillis = first.events().stream()
                    .filter(event -> event.position().isAfter(position))
                    .map(StoredEvent::timestampMillis)
                    .findFirst()
                    .orElse(null);
            log = new Log(client.lastSeen(), firstDueMillis, System.nanoTime());
            return true;
        } catch (RuntimeException refusedOrSilent) {
            return false;
        }
    }

    Stage stage() {
        return stored.stage();
    }

    /** Whether the database may have gone back to before this version. */
    boolean mayBeUnknown() {
        return lacksItsTables || stage() == Stage.RETIRED;
    }

    /** False for an instance that is cut off from the cluster, which should leave the work to others. */
    boolean hearsTheCluster() {
        Log last = log;
        return last != null
                && System.nanoTime() - last.heardNanos() < view.lease().toNanos();
    }

    boolean hasAnotherHistory() {
        return clusterHasAnotherHistory || isLeftBehind();
    }

    /** Whether the client is in a history in which the checkpoints may not go on. */
    private boolean isLeftBehind() {
        return Lineage.of(client)
                .filter(lineage -> !lineage.continues(stored.checkpoints()))
                .isPresent();
    }

    /** @param otherTrouble what the rest of this instance has to complain of */
    ViewStatus status(Optional<String> otherTrouble) {
        Stored now = stored;
        // Nothing is due to a retired version, so its lag must not grow and raise alarms.
        Log last = now.stage() == Stage.RETIRED ? null : log;
        Optional<String> stop = now.stage() == Stage.RETIRED ? Optional.empty() : whyStopped(now);
        State state = switch (now.stage()) {
            case BUILDING, SWITCHING -> State.BUILDING;
            case LIVE -> last == null ? State.STARTING : State.LIVE;
            case RETIRED -> State.RETIRED;
        };
        Position position = Lineage.handOut(client, now.checkpoints(), Checkpoints.lowest(now.checkpoints()));
        Long dueMillis = last == null ? null : last.firstDueMillis();
        return new ViewStatus(
                view.name(),
                view.version(),
                stop.isPresent() ? State.STOPPED : state,
                position,
                last == null ? position : last.head(),
                Duration.ofMillis(dueMillis == null ? 0 : Math.max(0, System.currentTimeMillis() - dueMillis)),
                now.instances(),
                now.parked(),
                now.checkpoints().stream()
                        .map(row -> new ViewStatus.Partition(
                                row.partition(),
                                Lineage.handOut(client, List.of(row), row.position()),
                                row.owner(),
                                row.failure()))
                        .toList(),
                stop.or(() -> Optional.ofNullable(trouble))
                        .or(() -> otherTrouble)
                        .orElse(null));
    }

    private Optional<String> whyStopped(Stored now) {
        if (lacksItsTables) return Optional.ofNullable(trouble);
        if (clusterHasAnotherHistory) {
            return Optional.of(
                    "The cluster has begun a new history, as after a restore, which this client may not follow."
                            + " Restart the application. The view then carries on, or says that it must be rebuilt.");
        }
        if (isLeftBehind()) {
            return Optional.of(
                    "The cluster has begun a new history, as after a restore, so the view may hold events that"
                            + " no longer exist. Raise its version and restart the application, which rebuilds it.");
        }
        return now.checkpoints().stream()
                .map(Checkpoints.Row::failure)
                .filter(Objects::nonNull)
                .findFirst();
    }

    private Position position() {
        return Checkpoints.lowest(stored.checkpoints());
    }

    private Stored load(Sql sql) throws SQLException {
        return new Stored(
                new Versions(view, database.dialect()).stage(sql),
                Checkpoints.of(view).all(sql),
                leases.peers(leases.live(sql)).size(),
                new Parking(view).count(sql));
    }
}
