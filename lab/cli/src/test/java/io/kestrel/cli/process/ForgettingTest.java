package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.torture.machine.SegmentImage;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.postgres.PostgresServer;
import io.kestrel.tickets.privacy.Fans;
import io.kestrel.views.RunningView;
import io.kestrel.views.View;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The recipe in docs/modelling.md for forgetting a person, and what that page says is left. */
@SuppressWarnings("NullAway.Init")
class ForgettingTest extends RealProcessTest {
    static final String SECTION = "Forgetting a person";

    private KestrelClient client;
    private PostgresServer postgres;
    private DataSource keyDatabase;

    @BeforeEach
    void startANodeAndADatabase() {
        Skips.HERE.unlessThereIsPostgres();
        postgres = closedAfterwards(PostgresServer.start());
        keyDatabase = pool(postgres.newDatabase());
        start(1);
        client = client();
    }

    @Test
    void aForgottenFanLeavesTheViewsAndCannotBeReadFromTheLog() throws Exception {
        new Guide("docs/modelling.md").section(SECTION).requireJavaIsCopiedIn(getClass());
        Fans fans = Fans.open(client, keyDatabase);
        UUID ada = fans.register("ada@example.com");

        Event email = Event.of("EmailChanged", Fans.tag(ada)).withData(fans.encrypt(ada, "email", "ada@example.com"));
        client.append(Append.of(email).onlyIf(Fans.notForgotten(ada)));
        client.append(Append.of(Event.of("SeatSold", "seat:A1", Fans.tag(ada))));

        View mailing = View.named("mailing", Query.ofTypes("EmailChanged", Fans.FORGOTTEN))
                .table("mailing", "fan UUID PRIMARY KEY, email VARCHAR")
                .onEvent((stored, sql) -> {
                    Event event = stored.event();
                    UUID fan = Fans.fanOf(event);
                    sql.update("DELETE FROM {mailing} WHERE fan = ?", fan);
                    if (event.type().equals(Fans.FORGOTTEN)) return;
                    Optional<String> address =
                            fans.decrypt(fan, "email", event.data().asText());
                    if (address.isPresent()) sql.update("INSERT INTO {mailing} VALUES (?, ?)", fan, address.get());
                });
        committed(client.append(Append.of(emailOf(fans, "bo@example.com"))));
        DataSource viewDatabase = pool(postgres.newDatabase());
        RunningView running = closedAfterwards(mailing.start(client, viewDatabase));
        assertThat(addressesIn(running, viewDatabase)).containsExactly("ada@example.com", "bo@example.com");
        assertThat(fans.register("ada@example.com")).isEqualTo(ada);

        fans.forget(ada);

        assertThat(addressesIn(running, viewDatabase)).containsExactly("bo@example.com");
        assertThat(fans.find("ada@example.com")).isEmpty();
        assertThat(fans.decrypt(ada, "email", email.data().asText())).isEmpty();
        assertThatThrownBy(() -> fans.encrypt(ada, "email", "new")).hasMessageContaining("forgotten");
        assertThat(client.append(Append.of(email).onlyIf(Fans.notForgotten(ada))))
                .as("a field that was encrypted just before")
                .isInstanceOf(AppendResult.Conflict.class);
        assertThat(client.append(sale("A1", "cy"))).as("her seat stays sold").isInstanceOf(AppendResult.Conflict.class);
        DataSource later = pool(postgres.newDatabase());
        assertThat(addressesIn(closedAfterwards(mailing.start(client, later)), later))
                .as("a view that is built afterwards")
                .containsExactly("bo@example.com");
        fans.forget(ada);
        assertThat(client.count(Query.ofTypes(Fans.FORGOTTEN))).isEqualTo(1);
        assertThat(fans.register("ada@example.com")).isNotEqualTo(ada);

        Path disk = cluster.leader().dataDir();
        assertThat(holds(disk, email.data().asText())).as("the ciphertext").isTrue();
        assertThat(holds(disk, "ada@example.com")).as("her address").isFalse();
    }

    /** A crash between the two steps of {@code forget} leaves the same state. */
    @Test
    void anOldCopyOfTheKeysOpensHerFieldsUntilItIsReconciled() throws SQLException {
        Fans fans = Fans.open(client, keyDatabase);
        Event ada = emailOf(fans, "ada@example.com");
        Event bo = emailOf(fans, "bo@example.com");
        execute(keyDatabase, "CREATE TABLE old_keys AS SELECT * FROM fan_keys");
        Event registeredLater = emailOf(fans, "cy@example.com");
        committed(client.append(Append.of(Event.of(Fans.FORGOTTEN, "fan:not-an-id"))));
        fans.forget(Fans.fanOf(ada));
        fans.forget(Fans.fanOf(registeredLater));

        execute(keyDatabase, "DELETE FROM fan_keys; INSERT INTO fan_keys SELECT * FROM old_keys");
        assertThat(read(fans, ada)).contains("ada@example.com");
        Fans reopened = Fans.open(client, keyDatabase);

        assertThat(read(reopened, ada)).isEmpty();
        assertThat(read(reopened, registeredLater)).isEmpty();
        assertThat(read(reopened, bo)).contains("bo@example.com");
    }

    @Test
    void aLogThatIsRestoredFromBeforeHerRequestLearnsOfItAgain() throws SQLException {
        Fans fans = Fans.open(client, keyDatabase);
        Event ada = emailOf(fans, "ada@example.com");
        committed(client.append(Append.of(ada)));
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        fans.forget(Fans.fanOf(ada));
        cluster.killAllAndLoseSeals();
        Path restored = dir.resolve("restored");
        CommandRun.of("restore", backup, "--dir", restored.toString(), "--nodes", "1", "--base-port", "0")
                .succeeded();
        start(ClusterOptions.in(restored).light());

        Fans reopened = Fans.open(client(), keyDatabase);

        List<Event> log =
                logOfEveryNode().stream().map(stored -> stored.event()).toList();
        assertThat(log).extracting(Event::type).containsExactly("EmailChanged", Fans.FORGOTTEN);
        assertThat(log.getFirst().data()).as("the backup kept it").isEqualTo(ada.data());
        assertThat(read(reopened, log.getFirst())).isEmpty();
    }

    @Test
    void aFaultIsNeverTakenForARequestToBeForgotten() throws SQLException {
        Fans fans = Fans.open(client, keyDatabase);
        Event email = emailOf(fans, "ada@example.com");
        UUID ada = Fans.fanOf(email);
        String text = email.data().asText();
        UUID bo = fans.register("bo@example.com");

        assertThatThrownBy(() -> fans.decrypt(bo, "email", text)).hasMessageContaining("not the fan's email");
        assertThatThrownBy(() -> fans.decrypt(ada, "name", text)).hasMessageContaining("not the fan's name");
        assertThatThrownBy(() -> fans.decrypt(ada, "email", "plain")).hasMessageContaining("not encrypted");
        assertThatThrownBy(() -> fans.decrypt(UUID.randomUUID(), "email", text)).hasMessageContaining("no row");
        assertThat(fans.encrypt(ada, "email", "ada@example.com")).isNotEqualTo(text);

        client.admin().setRule(Rule.onPrefix("in-the-way", "fan:", 0, Fans.FORGOTTEN));
        assertThatThrownBy(() -> fans.forget(ada)).hasMessageContaining("not forgotten yet");
        assertThat(read(fans, email))
                .as("the key, while no view can hear of it")
                .isPresent();
    }

    private DataSource pool(String url) {
        HikariDataSource pool = closedAfterwards(new HikariDataSource());
        pool.setJdbcUrl(url);
        return pool;
    }

    private static Event emailOf(Fans fans, String address) throws SQLException {
        UUID fan = fans.register(address);
        return Event.of("EmailChanged", Fans.tag(fan)).withData(fans.encrypt(fan, "email", address));
    }

    private static Optional<String> read(Fans fans, Event email) throws SQLException {
        return fans.decrypt(Fans.fanOf(email), "email", email.data().asText());
    }

    private List<String> addressesIn(RunningView view, DataSource database) throws Exception {
        assertThat(view.await(client.lastSeen(), PATIENCE)).isTrue();
        List<String> addresses = new ArrayList<>();
        try (Connection connection = database.getConnection();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT email FROM mailing ORDER BY email")) {
            while (rows.next()) addresses.add(rows.getString(1));
        }
        return addresses;
    }

    private static void execute(DataSource database, String sql) throws SQLException {
        try (Connection connection = database.getConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static boolean holds(Path folder, String text) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).contains(text)) return true;
                if (Segment.named(file).isPresent() && SegmentImage.of(file).mentions(text)) return true;
            }
        }
        return false;
    }
}
