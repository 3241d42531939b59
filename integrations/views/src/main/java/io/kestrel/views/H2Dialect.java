package io.kestrel.views;

import io.kestrel.model.Position;

/** H2, which does not tell what snapshots its sessions hold. */
class H2Dialect implements Dialect {
    @Override
    public String forReaders(String copy, Checkpoints version, Position floor) {
        if (floor.equals(Position.START)) return Dialect.super.forReaders(copy, version, floor);
        return failingUnless(hasReached(version, floor), copy, "40001", SNAPSHOT_TOO_OLD);
    }

    /** But for the random number, H2 would keep the answer of an old snapshot for the session's later transactions. */
    static String hasReached(Checkpoints version, Position floor) {
        return "(" + version.selectLowest() + " AND RAND() >= 0) >= " + floor.value();
    }

    /**
     * All rows of a table, or an error. A {@code WHERE} is tried only on the rows that are found, so a missing row would pass.
     * But the bound of this empty range is worked out first in any query, which still uses the table's indexes.
     */
    static String failingUnless(String condition, String table, String state, String message) {
        return """
                SELECT t.* FROM SYSTEM_RANGE(1, CASE WHEN %s THEN 0 ELSE CAST(SIGNAL('%s', '%s') AS INTEGER) END)
                LEFT JOIN %s t ON FALSE UNION ALL SELECT * FROM %s""".formatted(condition, state, message, table, table);
    }
}
