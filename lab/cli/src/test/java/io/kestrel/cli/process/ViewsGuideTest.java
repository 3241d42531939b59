package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.views.FailurePolicy;
import io.kestrel.views.ParkedEvent;
import io.kestrel.views.RunningView;
import io.kestrel.views.View;
import io.kestrel.views.ViewStatus;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.sqlite.SQLiteDataSource;

/** The examples of {@code docs/views.md}. */
class ViewsGuideTest extends RealProcessTest {
    private final SQLiteDataSource dataSource = new SQLiteDataSource();

    @BeforeEach
    void chooseAFile() {
        dataSource.setUrl("jdbc:sqlite:" + dir.resolve("views.db"));
    }

    @Test
    void theExamplesAreThoseOfTheGuide() {
        new Guide("docs/views.md").requireJavaIsCopiedIn(ViewsGuideTest.class);
    }

    @Test
    void aFirstView() throws Exception {
        start(1);
        KestrelClient client = client();

        RunningView seats = View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "seat VARCHAR PRIMARY KEY, fan VARCHAR")
                .onEvent((event, sql) -> sql.update(
                        "INSERT INTO {seats} VALUES (?, ?)", event.tagValue("seat:"), event.tagValue("fan:")))
                .start(client, dataSource);

        Append order = Append.of(Event.of("SeatSold", "seat:V1", "fan:vi")).withKey("order-V1");
        var sale = (AppendResult.Committed) client.append(order);
        boolean visible = seats.await(sale.last(), Duration.ofSeconds(30)); // now SELECT * FROM seats has the sale
        closedAfterwards(seats);

        assertThat(visible).isTrue();
        assertThat(select("SELECT seat || ' ' || fan FROM seats")).containsExactly("V1 vi");
    }

    @Test
    void parkingAndRebuilding() throws Exception {
        start(1);
        KestrelClient client = client();
        View sales = View.named("sales", Query.ofTypes("SeatSold"))
                .table("sales", "show_id VARCHAR, seat VARCHAR, price INTEGER")
                .setUp("CREATE INDEX IF NOT EXISTS {sales}_by_show ON {sales} (show_id)")
                .partitionedBy("show:", 4)
                .onFailure(FailurePolicy.park())
                .onEvent((event, sql) -> sql.update(
                        "INSERT INTO {sales} VALUES (?, ?, ?)",
                        event.tagValue("show:"),
                        event.tagValue("seat:"),
                        Integer.parseInt(event.event().data().asText())));
        RunningView view = closedAfterwards(sales.start(client, dataSource));
        client.append(Append.of(Event.of("SeatSold", "show:1", "seat:A1").withData("eighty")));
        client.append(Append.of(Event.of("SeatSold", "show:1", "seat:A2").withData("80")));
        assertThat(view.await(client.lastSeen(), PATIENCE)).isTrue();

        for (ParkedEvent parked : view.parked()) {
            if (parked.failure() != null) view.discardParked(parked.position());
        }
        int applied = view.retryParked();
        assertThat(applied).isEqualTo(1);
        assertThat(select("SELECT seat || ' ' || price FROM sales")).containsExactly("A2 80");

        View next = sales.toBuilder()
                .version(2)
                .onEvent((event, sql) -> sql.update(
                        "INSERT INTO {sales} VALUES (?, ?, 0)", event.tagValue("show:"), event.tagValue("seat:")));
        RunningView rebuilt = closedAfterwards(next.start(client, dataSource));
        await("the new version to go live", () -> rebuilt.status().state() == ViewStatus.State.LIVE);
        assertThat(select("SELECT seat || ' ' || price FROM sales")).containsExactly("A1 0", "A2 0");
    }

    private List<String> select(String query) throws SQLException {
        try (Connection connection = dataSource.getConnection();
                ResultSet rows = connection.createStatement().executeQuery(query + " ORDER BY 1")) {
            List<String> all = new ArrayList<>();
            while (rows.next()) all.add(rows.getString(1));
            return all;
        }
    }
}
