package io.kestrel.views;

import java.sql.SQLException;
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
        // Only PostgreSQL can have the tables of an earlier release.
        if (!canSelect(database, "columns_fingerprint FROM kestrel_view_versions")) {
            database.schemaChange(sql -> {
                sql.execute(
                        "ALTER TABLE kestrel_view_versions ADD COLUMN IF NOT EXISTS columns_fingerprint VARCHAR(64)");
                return true;
            });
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
