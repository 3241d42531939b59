import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.*;
import io.kestrel.views.*;
import java.sql.SQLException;
import java.time.Duration;

/** Viewer ADDRESSES JDBC_URL: one instance of a view with a row for each event, and no key that would hide a second. */
public class Viewer {
    public static void main(String[] words) throws Exception {
        KestrelClient client = KestrelClient.connect(words[0].split(","));
        HikariDataSource pool = new HikariDataSource();
        pool.setJdbcUrl(words[1]);
        RunningView view = View.named("seen", Query.ofTypes("Sold", "Refund", "Marked"))
                .table("seen", "turn BIGSERIAL, place BIGINT, seat VARCHAR")
                .partitionedBy("k.seat:", 4)
                .onEvent((event, sql) -> sql.update(
                        "INSERT INTO {seen} (place, seat) VALUES (?, ?)", event.position().value(), event.tagValue("k.seat:")))
                .start(client, pool);
        for (; ; Thread.sleep(200)) {
            if (!(client.append(Append.of(Event.of("Marked", "k.seat:marked"))) instanceof AppendResult.Committed mark)
                    || !view.await(mark.last(), Duration.ofSeconds(5))) continue;
            try (var connection = pool.getConnection();
                    var rows = connection.createStatement().executeQuery("SELECT count(*) FROM seen WHERE place <= " + mark.last().value())) {
                rows.next();
                System.out.printf("{\"through\":%d,\"rows\":%d}%n", mark.last().value(), rows.getLong(1));
            } catch (SQLException databaseIsDown) {
                continue;
            }
        }
    }
}
