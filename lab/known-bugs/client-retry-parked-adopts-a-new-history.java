import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.*;
import io.kestrel.views.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

public class Main {
    public static void main(String[] words) throws Exception {
        boolean fixed = words[3].equals("after");
        View seats = View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "seat VARCHAR PRIMARY KEY")
                .onFailure(FailurePolicy.park().withAttempts(1))
                .onEvent((event, sql) -> {
                    if (!fixed && event.tagValue("seat:").equals("poison")) throw new IllegalStateException("a bug in the handler");
                    sql.update("INSERT INTO {seats} VALUES (?)", event.tagValue("seat:"));
                });
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl(words[2]);
            try (KestrelClient client = KestrelClient.connect(words[1]); RunningView view = seats.start(client, pool)) {
                if (!fixed) {
                    view.await(Position.of(4), Duration.ofSeconds(30));
                    System.out.println("@parked=" + view.parked().size());
                    return;
                }
                Files.createFile(Path.of(words[0], "retrying"));
                try {
                    System.out.println("@retryParked=" + view.retryParked());
                } catch (RuntimeException e) {
                    System.out.println("@retryParked=threw " + e);
                }
                System.out.println("@await=" + view.await(Position.of(Long.parseLong(words[4])), Duration.ofSeconds(8)));
                Thread.sleep(1500);
                System.out.println("@state=" + view.status().state());
                List<String> rows = new ArrayList<>();
                try (var connection = pool.getConnection(); var row = connection.createStatement().executeQuery("SELECT seat FROM seats ORDER BY seat")) {
                    while (row.next()) rows.add(row.getString(1));
                }
                System.out.println("@rows=" + rows);
            }
        }
    }
}
