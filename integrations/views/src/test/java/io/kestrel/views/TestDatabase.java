package io.kestrel.views;

import static org.junit.jupiter.api.Assumptions.abort;

import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A pool on a database, as an application would have.
 *
 * @param own for the test's own statements
 */
record TestDatabase(HikariDataSource pool, HikariDataSource own) implements AutoCloseable {
    static TestDatabase at(String url) {
        HikariDataSource pool = poolAt(url);
        return new TestDatabase(pool, pool);
    }

    static TestDatabase at(String url, String ownUrl) {
        return new TestDatabase(poolAt(url), poolAt(ownUrl));
    }

    private static HikariDataSource poolAt(String url) {
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(url);
        pool.setMaximumPoolSize(16);
        pool.setMinimumIdle(1);
        pool.setConnectionTimeout(5_000);
        return pool;
    }

    static PostgresServer startPostgresOrSkip() {
        PostgresServer.reasonToSkip().ifPresent(reason -> {
            System.err.println("SKIPPED: the tests of views on PostgreSQL. " + reason);
            abort(reason);
        });
        return PostgresServer.start();
    }

    /** The first column of each row. */
    List<String> select(String query) {
        try (Connection connection = own.getConnection()) {
            return new Sql(connection).query(query, row -> row.getString(1));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    long number(String query) {
        return Long.parseLong(select(query).getFirst());
    }

    void execute(String statement) {
        try (Connection connection = own.getConnection()) {
            new Sql(connection).execute(statement);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        pool.close();
        own.close();
    }
}
