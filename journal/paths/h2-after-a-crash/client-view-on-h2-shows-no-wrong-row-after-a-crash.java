import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.*;
import io.kestrel.views.*;
import java.nio.file.*;
import java.sql.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;

public class Main {
    static final int SHOWS = 30;
    static volatile boolean selling = true, wrong;
    static final View SALES = View.named("sales", Query.ofTypes("SeatSold"))
            .table("sales", "show_id VARCHAR PRIMARY KEY, sold BIGINT")
            .table("recent", "sold_at BIGINT PRIMARY KEY")
            .setUp("INSERT INTO {sales} SELECT '' || X, 0 FROM SYSTEM_RANGE(0, " + SHOWS + ")")
            .onEvent((event, sql) -> {
                sql.update("UPDATE {sales} SET sold = sold + 1 WHERE show_id = ?", event.tagValue("show:"));
                sql.update("INSERT INTO {recent} VALUES (?)", event.position().value());
                sql.update("DELETE FROM {recent} WHERE sold_at = ?", event.position().value() - 1000);
            });

    public static void main(String[] words) throws Exception {
        Path signals = Path.of(words[0]);
        try (KestrelClient client = KestrelClient.connect(words[1]); HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl(words[2]);
            RunningView view;
            try {
                view = SALES.start(client, pool);
            } catch (ViewException refused) {
                System.out.println("@refused=" + refused.getMessage());
                return;
            }
            Thread.ofPlatform().daemon().start(() -> sell(client, view));
            view.await(Position.of(1000), Duration.ofSeconds(30));
            Thread.sleep(1500);
            Files.writeString(signals.resolve("pid"), "" + ProcessHandle.current().pid());
            Files.createFile(signals.resolve("running"));

            int crashes = 0, torn = 0;
            List<String> kept = new ArrayList<>();
            for (boolean found = false; !found && !Files.exists(signals.resolve("running.done")); ) {
                Path image = Path.of(words[3], (crashes + 1) + ".mv.db");
                if (!Files.exists(image)) {
                    Thread.sleep(20);
                    continue;
                }
                crashes++;
                String url = "jdbc:h2:" + Path.of(words[3], "" + crashes) + ";MAX_COMPACT_TIME=0;TRACE_LEVEL_FILE=0";
                boolean isTorn;
                try (Connection open = DriverManager.getConnection(url)) {
                    found = report(asAReader(url));
                    open.createStatement().execute("DROP TRIGGER IF EXISTS kestrel_guard_sales_v1; DROP TRIGGER IF EXISTS kestrel_guard_recent_v1");
                    isTorn = fault(url, "_v1") != null;
                }
                if (isTorn) torn++;
                if (crashes == 1 || isTorn) {
                    Files.move(image, signals.resolveSibling("kept" + crashes + ".mv.db"));
                    kept.add("jdbc:h2:" + signals.resolveSibling("kept" + crashes) + ";MAX_COMPACT_TIME=0;TRACE_LEVEL_FILE=0");
                } else Files.delete(image);
            }
            System.out.println("@crashes=" + crashes);
            Files.createFile(signals.resolve("found"));
            while (!Files.exists(signals.resolve("running.done"))) Thread.sleep(20);
            selling = false;
            view.close();
            System.out.println("@torn=" + torn);
            if (!wrong) for (String url : kept) if (report(afterAStart(client, url))) break;
            Runtime.getRuntime().halt(0);
        }
    }

    static void sell(KestrelClient client, RunningView view) {
        List<Event> sales = IntStream.range(0, 1000).mapToObj(i -> Event.of("SeatSold", "show:" + i % SHOWS)).toList();
        try {
            while (selling) {
                if (client.append(Append.of(sales)) instanceof AppendResult.Committed sold)
                    view.await(Position.of(Math.max(0, sold.last().value() - 3000)), Duration.ofSeconds(30));
            }
        } catch (InterruptedException over) {
            return;
        }
    }

    static boolean report(String fault) {
        if (fault != null) System.out.println("@wrong=" + fault);
        return wrong |= fault != null;
    }

    static String asAReader(String url) throws SQLException {
        return asAReader(url, "") instanceof String fault ? fault : asAReader(url, "_v1");
    }

    static String asAReader(String url, String suffix) throws SQLException {
        try {
            return fault(url, suffix);
        } catch (SQLException e) {
            if (!"55000".equals(e.getSQLState()) || !e.getMessage().contains("must be rebuilt")) throw e;
            return null;
        }
    }

    static String afterAStart(KestrelClient client, String url) throws Exception {
        Position head = Position.of(5000); // it must be right at any checkpoint, and the whole log would take minutes
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl(url);
            RunningView view;
            try {
                view = SALES.start(client, pool);
            } catch (ViewException refused) {
                if (asAReader(url) instanceof String fault) return "after a refusal, " + fault;
                View.Builder again = SALES.toBuilder();
                View.Builder.class.getMethod("rebuildAfterACrash").invoke(again);
                view = again.onBatch(SALES.handler()).start(client, pool);
            }
            if (!view.await(head, Duration.ofSeconds(120))) return "the view does not catch up: " + view.status();
            view.close();
            return fault(url, "") instanceof String fault ? "after a start, " + fault : null;
        }
    }

    /** Every event of the log is a sale, so the checkpoint says how many the view must have counted. */
    static String fault(String url, String suffix) throws SQLException {
        try (Connection recovered = DriverManager.getConnection(url);
                ResultSet row = recovered.createStatement().executeQuery(("SELECT (SELECT log_position FROM kestrel_view_checkpoints),"
                        + " (SELECT SUM(sold) FROM sales#), (SELECT MAX(sold_at + 0) FROM recent#), (SELECT COUNT(sold_at + 0) FROM recent#)").replace("#", suffix))) {
            row.next();
            if (row.getLong(1) == row.getLong(2) && row.getLong(1) == row.getLong(3) && row.getLong(4) == 1000) return null;
            return "the checkpoint is at %d, but %d sales are counted, and 'recent' has %d of 1000 rows, up to %d"
                    .formatted(row.getLong(1), row.getLong(2), row.getLong(4), row.getLong(3));
        }
    }
}
