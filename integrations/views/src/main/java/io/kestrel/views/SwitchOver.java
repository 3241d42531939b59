package io.kestrel.views;

import io.kestrel.model.Position;
import io.kestrel.views.Versions.Stage;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a rebuilt version live, so that readers never go back in time. Both versions follow a moving log, so the live one is
 * held still for a moment while the new one passes it. If it does not, or this process dies, the live one simply goes on.
 *
 * <p>A transaction finds the new tables as soon as they are live, but reads them through its own snapshot. So the hold lasts
 * until every snapshot from before the passing has ended.
 */
record SwitchOver(View view, Database database) {
    private static final Logger LOG = LoggerFactory.getLogger(SwitchOver.class);
    static final Duration LONGEST_HOLD = Duration.ofSeconds(1);

    enum Result {
        LIVE,
        /** It has yet to catch up, or has parked events. */
        BEHIND,
        /** Another transaction would see its tables as they were before it had caught up. */
        OLDER_SNAPSHOT
    }

    /** @param head a recent end of the log, which it must have reached */
    Result attempt(UUID history, Position head, boolean despiteParked) throws Exception {
        Versions versions = new Versions(view, database.dialect());
        if (!database.dialect().hasOneWriter()) return goLive(versions, history, head, despiteParked);
        // The lock that would hold the live version would hold this one too, so the passing comes first.
        if (database.reading(sql -> versions.stage(sql) == Stage.BUILDING && !hasReached(sql, history, head)))
            return Result.BEHIND;
        Hold hold = new Hold(view, database);
        hold.begin();
        try {
            Polling.within(
                    LONGEST_HOLD,
                    () -> database.reading(sql -> hasReached(sql, history, furthest(sql, versions, history))));
            return goLive(versions, history, head, despiteParked);
        } finally {
            hold.end();
        }
    }

    private Result goLive(Versions versions, UUID history, Position head, boolean despiteParked) throws Exception {
        return database.schemaChange(sql -> {
            Stage stage = versions.stage(sql);
            if (stage == Stage.LIVE) return Result.LIVE;
            if (stage == Stage.RETIRED) throw new ViewException("A later version has replaced " + view + ".");
            database.dialect().limitLockWaits(sql);
            if (!hasReached(sql, history, head)) return Result.BEHIND;
            // This first wait only spares the live version a hold that is bound to be in vain.
            if (!outlastsSnapshots(sql)) return Result.OLDER_SNAPSHOT;
            Position furthest = furthest(sql, versions, history);
            Duration patience = database.dialect().hasOneWriter() ? Duration.ZERO : LONGEST_HOLD;
            if (!Polling.within(patience, () -> hasReached(sql, history, furthest))) return Result.BEHIND;
            if (!outlastsSnapshots(sql)) return Result.OLDER_SNAPSHOT;
            // Counted last, since catching up may be what parks them.
            if (!despiteParked && new Parking(view).count(sql) > 0) return Result.BEHIND;
            versions.goLive(sql);
            LOG.info("{} goes live", view);
            return Result.LIVE;
        });
    }

    /** How far the live version has come. Within a transaction, it stays there. */
    private Position furthest(Sql sql, Versions versions, UUID history) throws SQLException {
        Position furthest = Position.START;
        for (Versions.Row version : versions.all(sql)) {
            if (version.stage() != Stage.LIVE) continue;
            for (Checkpoints.Row row :
                    new Checkpoints(view.name(), version.version()).lockAll(sql, database.dialect())) {
                // After a restore, the old version's positions say nothing about this log.
                if (history.equals(row.history()) && row.position().isAfter(furthest)) furthest = row.position();
            }
        }
        return furthest;
    }

    /** Returns whether every snapshot that is held now has ended in time. */
    private boolean outlastsSnapshots(Sql sql) throws Exception {
        Set<String> older = new HashSet<>(database.dialect().snapshots(sql));
        return Polling.within(LONGEST_HOLD, () -> {
            if (!older.isEmpty()) older.retainAll(database.dialect().snapshots(sql));
            return older.isEmpty();
        });
    }

    private boolean hasReached(Sql sql, UUID history, Position position) throws SQLException {
        List<Checkpoints.Row> rows = Checkpoints.of(view).all(sql);
        return rows.stream().allMatch(row -> history.equals(row.history()) && !position.isAfter(row.position()));
    }
}
