package io.kestrel.views;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plain JDBC, without the ceremony. */
record Sql(Connection connection) {
    void execute(String text) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(text);
        }
    }

    /** Returns how many rows it changed. */
    int update(String text, @Nullable Object... arguments) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(text)) {
            bind(statement, arguments);
            return statement.executeUpdate();
        }
    }

    <T> List<T> query(String text, ViewTransaction.RowMapper<T> mapper, @Nullable Object... arguments)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(text)) {
            return rows(statement, mapper, arguments);
        }
    }

    static <T> List<T> rows(PreparedStatement query, ViewTransaction.RowMapper<T> mapper, @Nullable Object[] arguments)
            throws SQLException {
        bind(query, arguments);
        try (ResultSet rows = query.executeQuery()) {
            List<T> all = new ArrayList<>();
            while (rows.next()) all.add(mapper.map(rows));
            return all;
        }
    }

    static void bind(PreparedStatement statement, @Nullable Object[] arguments) throws SQLException {
        // Otherwise a missing argument would silently keep the value of the statement's last use.
        statement.clearParameters();
        for (int i = 0; i < arguments.length; i++) statement.setObject(i + 1, arguments[i]);
    }

    /** Text from an event or an exception, made fit for a column of 1,024 characters. PostgreSQL cannot store a zero byte. */
    static String storable(String text) {
        return (text.length() > 1024 ? text.substring(0, 1024) : text).replace('\0', '\uFFFD');
    }
}
