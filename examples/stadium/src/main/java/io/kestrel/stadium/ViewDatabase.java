package io.kestrel.stadium;

import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;
import javax.sql.DataSource;

/**
 * A pool on SQLite or PostgreSQL. A view's rows belong to one log, and this example is often started on a new one, so each log
 * gets a file or a schema of its own. An application with one cluster needs only the pool.
 */
public final class ViewDatabase implements AutoCloseable {
    private final HikariDataSource pool = new HikariDataSource();

    private ViewDatabase(String url) {
        pool.setJdbcUrl(url);
        pool.setConnectionTimeout(5_000);
    }

    public static ViewDatabase inFolder(Path folder) {
        return new ViewDatabase("jdbc:sqlite:" + folder.resolve("tickets.db"));
    }

    /** @param history the log's id */
    public static ViewDatabase onPostgres(String url, UUID history) throws SQLException {
        ViewDatabase database = new ViewDatabase(url);
        database.pool.setSchema("tickets_" + history.toString().substring(0, 8));
        database.execute("CREATE SCHEMA IF NOT EXISTS \"" + database.schema() + "\"");
        return database;
    }

    public DataSource pool() {
        return pool;
    }

    public String schema() {
        return pool.getSchema();
    }

    /** For when the log is deleted too. */
    public void dropSchema() throws SQLException {
        execute("DROP SCHEMA \"" + schema() + "\" CASCADE");
    }

    @Override
    public void close() {
        pool.close();
    }

    private void execute(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(pool.getJdbcUrl());
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
