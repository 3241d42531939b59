package io.kestrel.tickets.privacy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import javax.sql.DataSource;

/**
 * The one table that ties an account to a fan's id and encryption key. A forgotten fan keeps a row with only the id, so
 * that a key which was destroyed can be told from one which was lost. Nothing is cached, since a cache would outlive the key.
 */
final class FanKeys {
    private static final String UNIQUE_VIOLATION = "23505";

    private interface RowReader<T> {
        T read(ResultSet rows) throws SQLException;
    }

    private final DataSource database;

    FanKeys(DataSource database) {
        this.database = database;
    }

    void createTable() throws SQLException {
        update("CREATE TABLE IF NOT EXISTS fan_keys (id UUID PRIMARY KEY, account VARCHAR UNIQUE, secret BYTEA)");
    }

    Optional<UUID> find(String account) throws SQLException {
        return query(
                "SELECT id FROM fan_keys WHERE account = ?",
                rows -> rows.next() ? Optional.of(rows.getObject(1, UUID.class)) : Optional.empty(),
                account);
    }

    /** Does nothing if the account has a row. */
    void add(String account) throws SQLException {
        insertUnlessPresent("INSERT INTO fan_keys VALUES (?, ?, ?)", UUID.randomUUID(), account, FieldCipher.newKey());
    }

    /** Empty if it was destroyed. */
    Optional<byte[]> keyOf(UUID fan) throws SQLException {
        RowReader<Optional<byte[]>> secret = rows -> {
            if (rows.next()) return Optional.ofNullable(rows.getBytes(1));
            throw new IllegalStateException(
                    "fan_keys has no row for " + fan + ". Is this the right database, or an old copy of it?");
        };
        return query("SELECT secret FROM fan_keys WHERE id = ?", secret, fan);
    }

    void destroy(UUID fan) throws SQLException {
        if (update("UPDATE fan_keys SET account = NULL, secret = NULL WHERE id = ?", fan) == 0)
            insertUnlessPresent("INSERT INTO fan_keys (id) VALUES (?)", fan);
    }

    Set<UUID> destroyed() throws SQLException {
        return query("SELECT id FROM fan_keys WHERE secret IS NULL", rows -> {
            Set<UUID> fans = new HashSet<>();
            while (rows.next()) fans.add(rows.getObject(1, UUID.class));
            return fans;
        });
    }

    private void insertUnlessPresent(String sql, Object... values) throws SQLException {
        try {
            update(sql, values);
        } catch (SQLException e) {
            if (!UNIQUE_VIOLATION.equals(e.getSQLState())) throw e;
        }
    }

    private int update(String sql, Object... values) throws SQLException {
        try (Connection connection = database.getConnection();
                PreparedStatement statement = connection.prepareStatement(sql)) {
            // A pool may be set up not to commit, and would then roll a key's destruction back in silence.
            connection.setAutoCommit(true);
            return bind(statement, values).executeUpdate();
        }
    }

    private <T> T query(String sql, RowReader<T> reader, Object... values) throws SQLException {
        try (Connection connection = database.getConnection();
                PreparedStatement statement = connection.prepareStatement(sql);
                ResultSet rows = bind(statement, values).executeQuery()) {
            return reader.read(rows);
        }
    }

    private static PreparedStatement bind(PreparedStatement statement, Object... values) throws SQLException {
        for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
        return statement;
    }
}
