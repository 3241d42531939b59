package io.kestrel.stadium;

import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;
import javax.sql.DataSource;

/**
 * A pool on H2 or PostgreSQL. A view's rows belong to one log, and this example is often started on a new one, so each log
 * gets a schema of its own. An application with one cluster needs only the pool.
 */
public final class ViewDatabase implements AutoCloseable {
    /** In memory, so the view is built from the log at each start. */
    public static final String EMBEDDED = "jdbc:h2:mem:tickets;DB_CLOSE_DELAY=-1;DB_CLOSE_ON_EXIT=FALSE";

    private final String url;
    private final String schema;
    private final HikariDataSource pool = new HikariDataSource();

    /** @param history the log's id */
    public ViewDatabase(String url, UUID history) throws SQLException {
        this.url = url;
        schema = "tickets_" + history.toString().substring(0, 8);
        execute("CREATE SCHEMA IF NOT EXISTS \"" + schema + "\"");
        pool.setJdbcUrl(url);
        pool.setSchema(schema);
        pool.setConnectionTimeout(5_000);
    }

    public DataSource pool() {
        return pool;
    }

    public String schema() {
        return schema;
    }

    /** For when the log is deleted too. */
    public void dropSchema() throws SQLException {
        execute("DROP SCHEMA \"" + schema + "\" CASCADE");
    }

    @Override
    public void close() {
        pool.close();
    }

    private void execute(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
