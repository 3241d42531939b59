package io.kestrel.views;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.largeobject.LargeObjectManager;

/**
 * Keeps a view right where a connection has no session of its own. A pooler such as PgBouncer may give each transaction another
 * one, with whatever its other clients have left there.
 */
final class PostgresSessions {
    private final Set<PGConnection> examined =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private final AtomicReference<@Nullable String> firstSearchPath = new AtomicReference<>();
    private volatile boolean behindAPooler;

    /**
     * The driver names the statements that it uses often S_1, S_2 and so on, on each connection, and later sends only the name.
     * Behind a pooler that would run another connection's statement, so there the connection stops naming them, for good. On a
     * direct one it goes on, since batches are much faster for it.
     */
    void examine(Sql sql) throws SQLException {
        PGConnection driver = driverOf(sql.connection());
        if (examined.contains(driver)) return;
        int threshold = driver.getPrepareThreshold();
        driver.setPrepareThreshold(0);
        // A pooler makes up the number that it gives at login, since it must handle cancel requests itself.
        int session = sql.query("SELECT pg_backend_pid()", row -> row.getInt(1)).get(0);
        if (session == driver.getBackendPID()) driver.setPrepareThreshold(threshold);
        else {
            behindAPooler = true;
            // The driver would go on using the names that it has given so far, COMMIT's among them. This makes it
            // forget them.
            if (threshold != 0) sql.execute("DEALLOCATE ALL");
        }
        examined.add(driver);
    }

    /** With another path, the same names could mean the tables of another application's view. */
    void requireSameSearchPath(String path) {
        firstSearchPath.compareAndSet(null, path);
        if (!behindAPooler || path.equals(firstSearchPath.get())) return;
        throw new BlockedException("the search_path was " + firstSearchPath.get() + " and is now " + path
                + ". Behind a pooler, a client's setting reaches other clients. Take it out of every connection pool, give"
                + " it with ALTER ROLE ... SET search_path, and restart the pooler and the application.");
    }

    /** These two helpers of the driver can end the transaction of the connection that they hold. */
    static Object rebuiltOn(Connection guarded, Object helper) throws SQLException {
        if (helper instanceof CopyManager) return new CopyManager(guarded.unwrap(BaseConnection.class));
        return helper instanceof LargeObjectManager
                ? new LargeObjectManager(guarded.unwrap(BaseConnection.class))
                : helper;
    }

    private static PGConnection driverOf(Connection connection) {
        try {
            return connection.unwrap(PGConnection.class);
        } catch (SQLException | NoClassDefFoundError e) {
            throw new ViewException(
                    "A view needs the driver org.postgresql:postgresql, and a pool that lets it unwrap connections", e);
        }
    }
}
