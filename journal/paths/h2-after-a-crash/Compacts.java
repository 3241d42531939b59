import java.nio.file.*;
import java.sql.*;

/** With no view: kills a writer, compacts its file, and opens it. Run as {@code java -cp h2-2.2.224.jar Compacts.java}. */
public class Compacts {
    public static void main(String[] words) throws Exception {
        if (words.length > 0) write(words[0]);
        String url = "jdbc:h2:" + Files.createTempDirectory("compacts").resolve("db") + ";WRITE_DELAY=100";
        String java = ProcessHandle.current().info().command().orElseThrow();
        for (int kill = 0; kill < 2; kill++)
            new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), "Compacts.java", url)
                    .inheritIO().start().waitFor();
        DriverManager.getConnection(url).createStatement().execute("SHUTDOWN COMPACT");
        try (Connection connection = DriverManager.getConnection(url)) {
            System.out.println("opened");
        } catch (SQLException e) {
            System.out.println("DAMAGED: " + e.getCause());
        }
    }

    static void write(String url) throws Exception {
        Connection connection = DriverManager.getConnection(url);
        Statement sql = connection.createStatement();
        sql.execute("CREATE TABLE IF NOT EXISTS notes (k INT PRIMARY KEY, n BIGINT, note CLOB) AS SELECT x - 1, 0, '' FROM SYSTEM_RANGE(1, 8)");
        sql.execute("CREATE TABLE IF NOT EXISTS seen (n BIGINT)");
        connection.setAutoCommit(false);
        long until = System.currentTimeMillis() + 4000;
        for (long n = 0; System.currentTimeMillis() < until; n++) {
            sql.execute("UPDATE notes SET n = n + 1, note = REPEAT('a', 5000) WHERE k = " + n % 8);
            sql.execute("INSERT INTO seen VALUES (" + n + ")");
            connection.commit();
            Thread.sleep(1);
        }
        Runtime.getRuntime().halt(0);
    }
}
