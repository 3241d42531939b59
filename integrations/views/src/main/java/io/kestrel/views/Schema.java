package io.kestrel.views;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** The four tables in which all views of a database keep their own state. */
final class Schema {
    private static final List<String> STATEMENTS = List.of("""
            CREATE TABLE IF NOT EXISTS kestrel_view_versions (
                view_name VARCHAR(64) NOT NULL,
                view_version INTEGER NOT NULL,
                stage VARCHAR(16) NOT NULL,
                fingerprint VARCHAR(64) NOT NULL,
                table_names VARCHAR(4000) NOT NULL,
                columns_fingerprint VARCHAR(64),
                PRIMARY KEY (view_name, view_version))""", """
            CREATE TABLE IF NOT EXISTS kestrel_view_checkpoints (
                view_name VARCHAR(64) NOT NULL,
                view_version INTEGER NOT NULL,
                partition_number INTEGER NOT NULL,
                log_position BIGINT NOT NULL,
                history_id VARCHAR(36),
                owner_id VARCHAR(32),
                retired BOOLEAN NOT NULL,
                failure VARCHAR(1024),
                term BIGINT,
                term_position BIGINT,
                PRIMARY KEY (view_name, view_version, partition_number))""", """
            CREATE TABLE IF NOT EXISTS kestrel_view_leases (
                view_name VARCHAR(64) NOT NULL,
                instance_id VARCHAR(32) NOT NULL,
                view_version INTEGER NOT NULL,
                expires_millis BIGINT NOT NULL,
                PRIMARY KEY (view_name, instance_id))""", """
            CREATE TABLE IF NOT EXISTS kestrel_view_parked (
                view_name VARCHAR(64) NOT NULL,
                view_version INTEGER NOT NULL,
                log_position BIGINT NOT NULL,
                partition_number INTEGER NOT NULL,
                order_tag VARCHAR(1024),
                failure VARCHAR(1024),
                PRIMARY KEY (view_name, view_version, log_position))""");

    private Schema() {}

    /** Looks first, because even {@code IF NOT EXISTS} needs the right to create tables. */
    static void ensure(Database database) throws Exception {
        if (!canSelect(database, "1 FROM kestrel_view_parked")) {
            database.schemaChange(sql -> {
                for (String statement : STATEMENTS) sql.execute(statement);
                return true;
            });
        }
        ensureColumn(database, "kestrel_view_versions", "columns_fingerprint", "VARCHAR(64)");
        ensureColumn(database, "kestrel_view_checkpoints", "term", "BIGINT");
        ensureColumn(database, "kestrel_view_checkpoints", "term_position", "BIGINT");
    }

    /** For the tables of an earlier release. It looks again under the lock, since another instance may be starting too. */
    private static void ensureColumn(Database database, String table, String column, String type) throws Exception {
        if (database.reading(sql -> hasColumn(sql, table, column))) return;
        database.schemaChangeBetweenReaders(sql -> {
            if (!hasColumn(sql, table, column))
                sql.execute("ALTER TABLE %s ADD COLUMN %s %s".formatted(table, column, type));
            return true;
        });
    }

    private static boolean hasColumn(Sql sql, String table, String column) throws SQLException {
        try (Statement statement = sql.connection().createStatement();
                ResultSet none = statement.executeQuery("SELECT * FROM " + table + " WHERE 1 = 0")) {
            ResultSetMetaData columns = none.getMetaData();
            for (int number = 1; number <= columns.getColumnCount(); number++) {
                if (columns.getColumnName(number).equals(column)) return true;
            }
            return false;
        }
    }

    private static boolean canSelect(Database database, String what) throws Exception {
        try {
            database.reading(sql -> sql.query("SELECT " + what + " WHERE 1 = 0", row -> true));
            return true;
        } catch (SQLException missing) {
            return false;
        }
    }
}
