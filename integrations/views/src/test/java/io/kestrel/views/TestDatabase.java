package io.kestrel.views;

import static org.junit.jupiter.api.Assumptions.abort;

import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;

/** A pool on a database, as an application would have. */
record TestDatabase(HikariDataSource pool) implements AutoCloseable {
    static TestDatabase at(String url) {
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(url);
        pool.setMaximumPoolSize(16);
        pool.setMinimumIdle(1);
        pool.setConnectionTimeout(5_000);
        return new TestDatabase(pool);
    }

    static TestDatabase embedded() {
        return at("jdbc:h2:mem:" + UUID.randomUUID());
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
        try (Connection connection = pool.getConnection()) {
            return new Sql(connection).query(query, row -> row.getString(1));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    long number(String query) {
        return Long.parseLong(select(query).getFirst());
    }

    void execute(String statement) {
        try (Connection connection = pool.getConnection()) {
            new Sql(connection).execute(statement);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
