package io.kestrel.views;

import java.nio.file.*;
import java.sql.*;
import java.util.*;

/**
 * Kills a process that writes to an H2 file, again and again, and checks each time that every transaction is whole.
 * Compile it with H2Saves.java. Arguments: FOLDER SECONDS atomic|plain [H2's settings, such as ";WRITE_DELAY=0"]
 */
public class Kills {
    static final int TABLES = 6, ROWS = 3, WRITERS = 6;
    static volatile long saves;
    static final java.util.concurrent.locks.ReadWriteLock RUNNING = new java.util.concurrent.locks.ReentrantReadWriteLock(true);

    public static void main(String[] words) throws Exception {
        String url = "jdbc:h2:" + Path.of(words[0], "db") + ";MAX_COMPACT_TIME=0;TRACE_LEVEL_FILE=0";
        String settings = words.length > 3 ? words[3] : "";
        if (words[1].equals("child")) write(url + settings, words[2].equals("atomic"));
        int kills = 0, torn = 0, images = 0, tornImages = 0;
        long commits = 0;
        for (long end = System.nanoTime() + Long.parseLong(words[1]) * 1_000_000_000L; System.nanoTime() < end; kills++) {
            Files.deleteIfExists(Path.of(words[0], "db.mv.db"));
            try (Connection c = DriverManager.getConnection(url)) { create(c.createStatement()); }
            Process child = new ProcessBuilder(ProcessHandle.current().info().command().get(), "-ea", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp",
                    System.getProperty("java.class.path"), Kills.class.getName(), words[0], "child", words[2], settings).redirectError(ProcessBuilder.Redirect.INHERIT).start();
            child.inputReader().readLine();
            // A copy of the file of a stopped process is what a kill would leave, and is quicker to come by.
            for (int i = 0; i < Integer.getInteger("copies", 0); i++, images++) {
                Thread.sleep(15);
                new ProcessBuilder("sh", "-c", "kill -STOP " + child.pid() + "; sleep 0.01; cp db.mv.db copy.mv.db; kill -CONT " + child.pid()).directory(Path.of(words[0]).toFile()).start().waitFor();
                if (check(url.replace("/db;", "/copy;")) < 0) tornImages++;
            }
            child.waitFor(Integer.getInteger("life", new Random().nextInt(400)), java.util.concurrent.TimeUnit.MILLISECONDS);
            if (!child.isAlive()) System.out.println("the writer has ended");
            child.destroyForcibly().waitFor();
            long found = check(url);
            if (found < 0) torn++; else commits += found;
        }
        System.out.printf("%d of %d kills and %d of %d copies were torn; the whole files held %d commits%n", torn, kills, tornImages, images, commits);
    }

    static void create(Statement sql) throws SQLException {
        for (int t = 0; t < TABLES; t++) sql.execute("CREATE TABLE t" + t + " (id INT PRIMARY KEY, n BIGINT) AS SELECT X, 0 FROM SYSTEM_RANGE(1, " + ROWS + "); CREATE INDEX ON t" + t + " (n)");
        sql.execute("CREATE TABLE log (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, writer INT); CREATE INDEX ON log (writer)");
    }

    /** The writers compete for the same rows, and roll one transaction in four back. */
    static void write(String url, boolean atomic) throws Exception {
        Connection first = DriverManager.getConnection(url);
        if (System.getenv("UNSAVED_BYTES") != null) { // H2 then saves for want of memory, in the middle of statements
            var limit = org.h2.mvstore.MVStore.class.getDeclaredField("autoCommitMemory");
            limit.setAccessible(true);
            limit.set(((org.h2.engine.SessionLocal) ((org.h2.jdbc.JdbcConnection) first).getSession()).getDatabase().getStore().getMvStore(), Integer.valueOf(System.getenv("UNSAVED_BYTES")));
        }
        Thread.ofPlatform().start(() -> {
            for (long seen = -1; seen != saves; ) { seen = saves; java.util.concurrent.locks.LockSupport.parkNanos(4_000_000_000L); }
            System.err.println("frozen after " + saves + " rounds");
            if (System.getenv("STACKS") != null) Thread.getAllStackTraces().forEach((t, s) -> { String all = Arrays.toString(s); if (all.contains("rollbackTo") || all.contains("collectChanged")) System.err.println(Arrays.stream(s).map(StackTraceElement::getMethodName).limit(20).toList()); });
            Runtime.getRuntime().halt(0);
        });
        if (atomic) H2Saves.makeAtomic(first);
        for (int w = 0; w < WRITERS; w++) {
            int writer = w;
            Thread.ofPlatform().start(() -> {
                try (Connection c = DriverManager.getConnection(url)) {
                    c.setAutoCommit(false);
                    Random random = new Random();
                    Statement sql = c.createStatement();
                    while (true) try {
                        RUNNING.readLock().lock();
                        int id = 1 + random.nextInt(ROWS);
                        for (int t = 0; t < TABLES; t++) sql.execute("UPDATE t" + t + " SET n = n + 1 WHERE id = " + id);
                        sql.execute("INSERT INTO log (writer) VALUES (" + writer + ")");
                        if (random.nextInt(4) == 0) c.rollback(); else c.commit();
                    } catch (SQLTransientException e) { c.rollback(); } finally { RUNNING.readLock().unlock(); }
                } catch (Throwable e) { System.err.println(e.toString().lines().findFirst().get()); }
            });
        }
        System.out.println("running");
        for (int round = 0; ; round++) {
            first.createStatement().execute(round % 50 == 49 ? "CREATE TABLE own (id INT) AS VALUES 1; DROP TABLE own" : "CHECKPOINT");
            saves++;
            Thread.sleep(3);
            if (round % 100 != 99) continue;
            RUNNING.writeLock().lock();
            if (check(url) < 0) {
                System.err.println("wrong with no crash, after " + round + " saves");
                Runtime.getRuntime().halt(0);
            }
            RUNNING.writeLock().unlock();
        }
    }

    /** The number of commits, or -1. Rows and indexes must agree, and every row must be free. */
    static long check(String url) {
        try (Connection c = DriverManager.getConnection(url + ";LOCK_TIMEOUT=100")) {
            List<Long> found = new ArrayList<>(List.of(number(c, "SELECT COUNT(id + 0) FROM log"), number(c, "SELECT COUNT(*) FROM log WHERE writer >= 0")));
            for (int t = 0; t < TABLES; t++) {
                found.add(number(c, "SELECT SUM(n) FROM t" + t + " USE INDEX ()"));
                found.add(number(c, "SELECT SUM(n) FROM t" + t + " WHERE n >= 0"));
                if (c.createStatement().executeUpdate("UPDATE t" + t + " SET n = n") != ROWS) found.add(-1L);
            }
            if (new HashSet<>(found).size() == 1) return found.get(0);
            System.err.println(found);
        } catch (SQLException e) {
            System.err.println(e.toString().replace("\n", " ") + e.getCause());
        }
        return -1;
    }

    static long number(Connection c, String query) throws SQLException {
        ResultSet row = c.createStatement().executeQuery(query);
        row.next();
        return row.getLong(1);
    }
}
