import java.nio.file.*;
import java.sql.*;
import java.util.concurrent.atomic.*;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.mvstore.MVStore;

/**
 * Can H2's own lock for saves keep a view's transactions whole? Run `java -cp h2.jar StoreLock.java FOLDER MODE`.
 * "plain" counts torn copies of the file. "locked" does so with each of the writer's calls under that lock. "shared" adds
 * an application that inserts into a table of its own, and reports a deadlock.
 */
public class StoreLock {
    interface Call { void run() throws Exception; }

    public static void main(String[] words) throws Exception {
        Path folder = Files.createDirectories(Path.of(words[0]));
        boolean locked = !words[1].equals("plain"), shared = words[1].equals("shared");
        String url = "jdbc:h2:" + folder.resolve("db") + (shared ? ";WRITE_DELAY=0" : "");
        Connection view = DriverManager.getConnection(url);
        var database = ((SessionLocal) ((JdbcConnection) view).getSession()).getDatabase();
        MVStore store = database.getStore().getMvStore();
        Statement sql = view.createStatement();
        for (int t = 0; t < 8; t++) sql.execute("CREATE TABLE t" + t + " (id INT PRIMARY KEY, n BIGINT) AS SELECT X, 0 FROM SYSTEM_RANGE(1, 5)");
        sql.execute("CREATE TABLE sales (id BIGINT GENERATED ALWAYS AS IDENTITY); CREATE TABLE own (id BIGINT GENERATED ALWAYS AS IDENTITY)");
        view.setAutoCommit(false);
        AtomicLong commits = new AtomicLong();
        java.util.function.Consumer<Call> call = work -> {
            Runnable task = () -> { try { work.run(); } catch (Exception e) { System.out.println(e); } };
            if (locked) store.executeFilestoreOperation(task); else task.run();
        };
        Thread writer = forever(() -> {
            for (int t = 0; t < 8; t++) { String text = "UPDATE t" + t + " SET n = n + 1"; call.accept(() -> sql.execute(text)); }
            if (shared) call.accept(() -> sql.execute("INSERT INTO sales DEFAULT VALUES"));
            call.accept(view::commit);
            commits.incrementAndGet();
        });
        if (shared) {
            Statement own = DriverManager.getConnection(url).createStatement();
            Thread application = forever(() -> own.execute("INSERT INTO own DEFAULT VALUES"));
            for (int second = 0; second < 30; second++) {
                Thread.sleep(1000);
                if (java.lang.management.ManagementFactory.getThreadMXBean().findDeadlockedThreads() == null) continue;
                System.out.println("deadlock after " + commits + " commits");
                for (Thread thread : new Thread[] {writer, application})
                    System.out.println(java.util.Arrays.stream(thread.getStackTrace()).map(Object::toString).filter(at -> at.startsWith("org.h2")).limit(9).toList());
                Runtime.getRuntime().halt(1);
            }
            System.out.println("no deadlock");
            Runtime.getRuntime().halt(0);
        }
        int copies = 0, torn = 0;
        for (long end = System.nanoTime() + 30_000_000_000L; System.nanoTime() < end; copies++) {
            Path copy = folder.resolve("copy.mv.db");
            store.commit(); // as the background writer, or any other session, does
            store.executeFilestoreOperation(() -> { try { Files.copy(folder.resolve("db.mv.db"), copy, StandardCopyOption.REPLACE_EXISTING); } catch (Exception e) { System.out.println(e); } });
            try (Connection crashed = DriverManager.getConnection("jdbc:h2:" + folder.resolve("copy") + ";MAX_COMPACT_TIME=0;TRACE_LEVEL_FILE=0")) {
                String all = "SELECT n FROM t0";
                for (int t = 1; t < 8; t++) all += " UNION SELECT n FROM t" + t;
                ResultSet distinct = crashed.createStatement().executeQuery("SELECT COUNT(*) FROM (" + all + ")");
                if (distinct.next() && distinct.getInt(1) != 1) torn++;
            }
        }
        System.out.println(torn + " of " + copies + " copies were torn, in " + commits + " commits");
        Runtime.getRuntime().halt(0);
    }

    static Thread forever(Call work) {
        return Thread.ofPlatform().daemon().start(() -> { try { while (true) work.run(); } catch (Exception e) { System.out.println(e); } });
    }
}
