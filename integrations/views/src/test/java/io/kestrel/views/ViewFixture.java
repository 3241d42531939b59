package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;

/**
 * A cluster, a database, and a view that writes each event's data to the end of its seat's row, so that a row shows a lost,
 * repeated or reordered event.
 */
@Tag("slow")
abstract class ViewFixture {
    static final Duration MOMENT = Duration.ofMillis(300);
    static final FailurePolicy QUICK_STOP =
            FailurePolicy.stop().withAttempts(3).withBackoff(Duration.ofMillis(1), Duration.ofMillis(20));
    static final FailurePolicy QUICK_PARK = QUICK_STOP.withMostParked(100);

    static TestCluster cluster;

    final String type = "Step-" + UUID.randomUUID();
    final Set<String> poison = ConcurrentHashMap.newKeySet();
    final List<RunningView> started = new ArrayList<>();
    TestDatabase database;

    abstract TestDatabase newDatabase();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openDatabase() {
        database = newDatabase();
    }

    @AfterEach
    void closeEverything() {
        started.forEach(RunningView::close);
        database.close();
    }

    View.Builder seats() {
        return withColumns("seat VARCHAR PRIMARY KEY, steps VARCHAR");
    }

    View.Builder withColumns(String columns) {
        return View.named("seats", Query.ofTypes(type)).table("seats", columns).lease(Duration.ofSeconds(2));
    }

    Dialect dialect() throws SQLException {
        return new Database(database.pool(), "seats", "test").dialect();
    }

    void apply(StoredEvent event, ViewTransaction sql) throws SQLException {
        if (poison.contains(data(event))) throw new IllegalStateException("cannot apply " + data(event));
        sql.update("""
                INSERT INTO {seats} AS s VALUES (?, ?)
                ON CONFLICT (seat) DO UPDATE SET steps = s.steps || excluded.steps""", event.tagValue("seat:"), data(event));
    }

    RunningView start(View view) {
        return start(view, database.pool());
    }

    RunningView start(View view, DataSource source) {
        RunningView running = view.start(cluster.client(), source);
        started.add(running);
        return running;
    }

    /** Each is a seat, a colon and the event's data. */
    Position append(String... steps) {
        return cluster.append(Stream.of(steps).map(this::event).toList());
    }

    void awaitRows(RunningView view, Position position, String... expected) throws InterruptedException {
        assertThat(view.await(position, PATIENCE))
                .as(() -> view.status().toString())
                .isTrue();
        assertThat(rows()).containsExactly(expected);
    }

    List<String> rows() {
        return database.select("SELECT seat || ':' || steps FROM seats ORDER BY seat");
    }

    static String data(StoredEvent event) {
        return event.event().data().asText();
    }

    Event event(String step) {
        String[] parts = step.split(":");
        return Event.of(type, "seat:" + parts[0]).withData(parts[1]);
    }
}
