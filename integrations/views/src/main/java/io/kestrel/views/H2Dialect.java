package io.kestrel.views;

import io.kestrel.model.Position;
import java.sql.SQLException;
import java.util.Optional;

/** H2, which does not tell what snapshots its sessions hold. */
class H2Dialect implements Dialect {
    @Override
    public String transactionId() {
        return "TRANSACTION_ID()";
    }

    @Override
    public Optional<String> currentTransaction(Sql sql) throws SQLException {
        return Optional.of(sql.query("SELECT " + transactionId(), row -> String.valueOf(row.getString(1)))
                .get(0));
    }

    /** Any statement may call a function, and that may commit. */
    @Override
    public boolean mightCommit(String statement) {
        return true;
    }

    /**
     * A plain condition is tried only on the rows that are found, so a missing row would pass. But a bound on the row id is
     * worked out before any index is searched. But for the random number, H2 would keep the answer of an old snapshot for the
     * session's later transactions.
     */
    @Override
    public String forReaders(String copy, Checkpoints version, Position floor) {
        String all = Dialect.super.forReaders(copy, version, floor);
        if (floor.equals(Position.START)) return all;
        return all
                + " WHERE _ROWID_ >= CASE WHEN (%s AND RAND() >= 0) >= %s THEN %s ELSE CAST(SIGNAL('40001', '%s') AS BIGINT) END"
                        .formatted(version.selectLowest(), floor.value(), Long.MIN_VALUE, SNAPSHOT_TOO_OLD);
    }
}
