import java.lang.reflect.Field;
import java.sql.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;

/**
 * Aborts a busy session that never commits, in a new database each time, and counts the rounds that leave something behind. It
 * uses no view. With "wait", the abort first waits for the session's statement. For H2 2.4.240. Arguments: SECONDS plain|wait
 */
public class Aborts {
    public static void main(String[] words) throws Exception {
        boolean wait = words[1].equals("wait");
        Map<String, Integer> outcomes = new TreeMap<>();
        long end = System.nanoTime() + Long.parseLong(words[0]) * 1_000_000_000L;
        for (int round = 0; System.nanoTime() < end; round++) outcomes.merge(round("jdbc:h2:mem:" + round, wait), 1, Integer::sum);
        System.out.println(outcomes);

        try (Connection admin = DriverManager.getConnection("jdbc:h2:mem:hung"); Connection victim = DriverManager.getConnection("jdbc:h2:mem:hung")) {
            admin.createStatement().execute("CREATE ALIAS nap FOR 'java.lang.Thread.sleep(long)'");
            int id = prepare(victim, wait);
            Thread.ofPlatform().daemon().start(() -> { try { victim.createStatement().execute("CALL nap(5000)"); } catch (SQLException e) {} });
            Thread.sleep(200);
            long began = System.nanoTime();
            admin.createStatement().execute("CALL ABORT_SESSION(" + id + ")");
            System.out.println("aborting a statement that hangs for 5 s took " + (System.nanoTime() - began) / 1_000_000 + " ms");
        }
    }

    static String round(String url, boolean wait) throws Exception {
        try (Connection admin = DriverManager.getConnection(url); Statement sql = admin.createStatement()) {
            sql.execute("CREATE TABLE t (n INT)");
            Connection victim = DriverManager.getConnection(url);
            int id = prepare(victim, wait);
            PreparedStatement insert = victim.prepareStatement("INSERT INTO t VALUES 1");
            Thread writer = Thread.ofPlatform().start(() -> { try { while (true) insert.execute(); } catch (SQLException e) {} });
            LockSupport.parkNanos(300_000);
            try { sql.execute("CALL ABORT_SESSION(" + id + ")"); } catch (SQLException e) { writer.join(); return "the abort failed"; }
            writer.join();
            if (sql.executeQuery("SELECT n FROM t").next()) return "rows were committed";
            var transactions = session(admin).getDatabase().getStore().getTransactionStore();
            return transactions.getOpenTransactions().stream().anyMatch(t -> t.hasChanges()) ? "a transaction stayed open" : "clean";
        } catch (SQLException e) {
            return "later statements failed";
        }
    }

    static int prepare(Connection victim, boolean wait) throws Exception {
        victim.setAutoCommit(false);
        SessionLocal session = session(victim);
        // The last thing that can be replaced, of what H2 touches before it rolls back.
        Field updates = SessionLocal.class.getDeclaredField("updates");
        updates.setAccessible(true);
        if (wait) updates.set(session, new HashSet<Object>() {
            @Override public boolean isEmpty() {
                if (session.isClosed()) { session.lock(); session.unlock(); }
                return super.isEmpty();
            }
        });
        return session.getId();
    }

    static SessionLocal session(Connection connection) { return (SessionLocal) ((JdbcConnection) connection).getSession(); }
}
