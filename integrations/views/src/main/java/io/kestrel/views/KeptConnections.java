package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.IdentityHashMap;
import javax.sql.DataSource;

/**
 * Keeps one connection of each source open while any view uses it. H2 closes its file with the last connection, and nothing
 * would tell that from a failure.
 */
final class KeptConnections {
    private record Kept(Connection connection, int users) {}

    private final IdentityHashMap<DataSource, Kept> kept = new IdentityHashMap<>();

    synchronized void acquire(DataSource source) throws SQLException {
        Kept earlier = kept.get(source);
        boolean works = earlier != null && earlier.connection().isValid(0);
        Connection connection = earlier != null && works ? earlier.connection() : connect(source);
        kept.put(source, new Kept(connection, earlier == null ? 1 : earlier.users() + 1));
        if (earlier != null && !works) close(earlier.connection());
    }

    /** For a user of the source, who must keep others from using the connection meanwhile. */
    synchronized Connection of(DataSource source) throws SQLException {
        Kept found = kept.get(source);
        if (found == null) throw new SQLException("the view is closed", "08003");
        return found.connection();
    }

    synchronized void release(DataSource source) {
        Kept earlier = kept.remove(source);
        if (earlier == null) return;
        if (earlier.users() > 1) kept.put(source, new Kept(earlier.connection(), earlier.users() - 1));
        else close(earlier.connection());
    }

    private static Connection connect(DataSource source) throws SQLException {
        Connection connection = source.getConnection();
        // A lazy source connects only when its connection is used.
        if (connection.isValid(0)) return connection;
        close(connection);
        throw new SQLException("the database gives no connection that works", "08001");
    }

    private static void close(Connection connection) {
        try {
            connection.close();
        } catch (SQLException e) {
            // Its database has closed already.
        }
    }
}
