package io.kestrel.views;

import io.kestrel.model.Position;
import io.kestrel.views.Versions.Stage;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a rebuilt version live, so that readers never go back in time. Both versions follow a moving log, so the live one is
 * held still for a moment while the new one passes it. If it does not, or this process dies, the live one simply goes on.
 */
record SwitchOver(View view, Database database) {
    private static final Logger LOG = LoggerFactory.getLogger(SwitchOver.class);
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(5);

    /**
     * Returns whether this version is now live.
     *
     * @param head a recent end of the log, which it must have reached
     */
    boolean attempt(UUID history, Position head, boolean despiteParked) throws Exception {
        Versions versions = new Versions(view, database.dialect());
        return database.schemaChange(sql -> {
            Stage stage = versions.stage(sql);
            if (stage == Stage.LIVE) return true;
            if (stage == Stage.RETIRED) throw new ViewException("A later version has replaced " + view + ".");
            database.dialect().limitLockWaits(sql);
            if (stage == Stage.BUILDING) {
                if (!hasReached(sql, history, head) || !passes(sql, versions, history)) return false;
                // Counted last, since catching up may be what parks them.
                if (!despiteParked && new Parking(view).count(sql) > 0) return false;
            }
            versions.goLive(sql);
            LOG.info("{} goes live", view);
            return true;
        });
    }

    private boolean passes(Sql sql, Versions versions, UUID history) throws SQLException {
        Position furthest = Position.START;
        for (Versions.Row version : versions.all(sql)) {
            if (version.stage() != Stage.LIVE) continue;
            for (Checkpoints.Row row : new Checkpoints(view.name(), version.version()).lockAll(sql)) {
                // After a restore, the old version's positions say nothing about this log.
                if (history.equals(row.history()) && row.position().isAfter(furthest)) furthest = row.position();
            }
        }
        long deadlineNanos = System.nanoTime() + LONGEST_HOLD.toNanos();
        while (!hasReached(sql, history, furthest)) {
            if (System.nanoTime() - deadlineNanos > 0) return false;
            LockSupport.parkNanos(POLL.toNanos());
        }
        return true;
    }

    private boolean hasReached(Sql sql, UUID history, Position position) throws SQLException {
        List<Checkpoints.Row> rows = Checkpoints.of(view).all(sql);
        return rows.stream().allMatch(row -> history.equals(row.history()) && !position.isAfter(row.position()));
    }
}
