package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances, leaders and the database fail under load. Afterwards the view must equal the log, in order, with nothing parked. */
@Tag("slow")
class ViewFaultsTest {
    private final AtomicBoolean paying = new AtomicBoolean(true);
    private final List<Instance> instances = new ArrayList<>();
    private TestCluster cluster;
    private CompletableFuture<Void> load;

    @BeforeEach
    void startClusterAndLoad() throws IOException {
        cluster = TestCluster.start(3);
        load = CompletableFuture.runAsync(this::pay, Thread::startVirtualThread);
    }

    @AfterEach
    void stopEverything() {
        paying.set(false);
        instances.forEach(Instance::close);
        cluster.close();
    }

    @ParameterizedTest(name = "behind a pooler: {0}")
    @ValueSource(booleans = {false, true})
    void onPostgresWhileInstancesAndLeadersAreKilledAndFrozen(boolean pooled) throws Exception {
        try (PostgresServer postgres = TestDatabase.startPostgresOrSkip();
                PgBouncer pooler = pooled ? PgBouncer.startOrSkip(postgres.newDatabase()) : null) {
            String direct = postgres.newDatabase();
            String url = pooler == null ? direct : pooler.before(direct);
            try (TestDatabase database = TestDatabase.at(direct)) {
                Instance killed = startInstance(url);
                Instance frozen = startInstance(url);
                awaitShare(database, killed);
                freezeHoldingLocks(database, killed);
                killed.close();
                awaitProgress(database);

                Instance third = startInstance(url);
                awaitShare(database, third);
                freezeHoldingLocks(database, frozen);
                awaitProgress(database);
                frozen.signal("CONT");
                awaitShare(database, frozen);

                LocalNode leader = cluster.nodes().leader();
                leader.kill();
                awaitProgress(database);
                leader.start();
                cluster.nodes().awaitReady();

                leader = cluster.nodes().leader();
                leader.pause();
                freezeHoldingLocks(database, third);
                awaitProgress(database);
                leader.resume();
                third.signal("CONT");
                awaitShare(database, third);

                postgres.crash();
                postgres.restart();
                database.pool().getHikariPoolMXBean().softEvictConnections();
                awaitProgress(database);

                requireViewEqualsLog(database);
            }
        }
    }

    @Test
    void onAnEmbeddedDatabaseWhoseProcessIsKilled(@TempDir Path folder) throws Exception {
        String url = "jdbc:sqlite:" + folder.resolve("views.db");
        for (int life = 1; life <= 3; life++) {
            Instance instance = startInstance(url);
            long wanted = cluster.client().lastSeen().value() + 2_000;
            assertThat(instance.reaches(Position.of(wanted))).isTrue();
            instance.close();
            try (TestDatabase crashed = TestDatabase.at(url)) {
                assertThat(crashed.number("SELECT MIN(log_position) FROM kestrel_view_checkpoints"))
                        .as("what await has promised")
                        .isGreaterThanOrEqualTo(wanted);
            }
        }
        try (TestDatabase database = TestDatabase.at(url);
                RunningView _ = Instance.ledger(url).start(cluster.client(), database.pool())) {
            assertThat(database.number("SELECT COUNT(*) FROM applied")).isPositive();
            requireViewEqualsLog(database);
        }
    }

    /** A copy of a frozen process's files is what a kill would leave. Opening one recovers it. */
    @Test
    void onSqliteEachOfManyCrashesLeavesExactlyTheEventsUpToTheCheckpoints(@TempDir Path folder) throws Exception {
        String url = "jdbc:sqlite:" + folder.resolve("views.db");
        Instance instance = startInstance(url);
        assertThat(instance.reaches(Position.of(100))).isTrue();
        Random random = new Random(23);
        List<StoredEvent> log = new ArrayList<>();
        for (int crash = 0; crash < 150; crash++) {
            Thread.sleep(random.nextInt(40));
            Path image = Files.createDirectory(folder.resolve("image"));
            instance.freeze();
            for (String file : List.of("views.db", "views.db-wal"))
                Files.copy(folder.resolve(file), image.resolve(file));
            instance.signal("CONT");

            try (TestDatabase recovered = TestDatabase.at("jdbc:sqlite:" + image.resolve("views.db"))) {
                Position known = log.isEmpty() ? Position.START : log.getLast().position();
                try (var scan =
                        cluster.client().scan(Selection.events(Instance.QUERY).after(known), Consistency.FRESH)) {
                    scan.forEach(log::add);
                }
                List<String> reached =
                        recovered.select("SELECT log_position FROM kestrel_view_checkpoints ORDER BY partition_number");
                Partitioning partitioning = Instance.ledger(url).partitioning();
                List<String> expected = log.stream()
                        .filter(event -> event.position().value()
                                <= Long.parseLong(reached.get(partitioning.partitionOf(event.event()))))
                        .map(event -> event.position().toString())
                        .toList();
                assertThat(recovered.select("PRAGMA integrity_check")).containsExactly("ok");
                assertThat(recovered.select("SELECT log_position FROM applied ORDER BY log_position"))
                        .as("after crash %s", crash)
                        .isEqualTo(expected);
            }
            Folders.delete(image);
        }
    }

    @Test
    void onSqliteWhileTwoInstancesShareTheFileAndOneIsKilled(@TempDir Path folder) throws Exception {
        String url = "jdbc:sqlite:" + folder.resolve("views.db");
        try (TestDatabase database = TestDatabase.at(url)) {
            Instance older = startInstance(url);
            for (int round = 0; round < 3; round++) {
                Instance newer = startInstance(url);
                awaitShare(database, newer);
                older.close();
                older = newer;
            }
            requireViewEqualsLog(database);
        }
    }

    private void pay() {
        Random random = new Random(19);
        while (paying.get()) {
            List<Event> events = random.ints(10, 0, 50)
                    .mapToObj(account -> Event.of(account % 10 == 0 ? "Viewed" : "Paid", "account:" + account))
                    .toList();
            cluster.client().append(Append.of(events));
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    private Instance startInstance(String url) throws IOException {
        instances.add(Instance.start(url, cluster.nodes().addressList()));
        return instances.getLast();
    }

    private void awaitShare(TestDatabase database, Instance instance) {
        String owned = "SELECT COUNT(*) FROM kestrel_view_checkpoints WHERE owner_id = '" + instance.id() + "'";
        eventually().until(() -> database.number(owned) == Instance.PARTITIONS / 2);
        awaitProgress(database);
    }

    /** Leaves it frozen in a transaction that has written, which is the case that holds up a successor. */
    private static void freezeHoldingLocks(TestDatabase database, Instance instance) {
        String writing = "SELECT COUNT(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL"
                + " AND state = 'idle in transaction' AND application_name LIKE '%" + instance.id() + "'";
        eventually().until(() -> {
            instance.signal("STOP");
            if (database.number(writing) > 0) return true;
            instance.signal("CONT");
            return false;
        });
    }

    /** Until every partition has passed an event that is appended only now. */
    private void awaitProgress(TestDatabase database) {
        Position mark = cluster.append(List.of(Event.of("Paid", "account:1")));
        String lowest = "SELECT MIN(log_position) FROM kestrel_view_checkpoints";
        eventually().ignoreException(IllegalStateException.class).until(() -> database.number(lowest) >= mark.value());
    }

    private void requireViewEqualsLog(TestDatabase database) {
        paying.set(false);
        load.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
        awaitProgress(database);

        List<StoredEvent> log = new ArrayList<>();
        try (var scan = cluster.client().scan(Selection.events(Instance.QUERY), Consistency.FRESH)) {
            scan.forEach(log::add);
        }
        List<String> expected = log.stream()
                .sorted(Comparator.comparing(event -> event.tagValue("account:")))
                .map(event -> event.tagValue("account:") + "@" + event.position())
                .toList();
        assertThat(database.number("SELECT COUNT(*) FROM kestrel_view_parked")).isZero();
        assertThat(database.select("SELECT account || '@' || log_position FROM applied ORDER BY account, arrival"))
                .hasSameSizeAs(expected)
                .isEqualTo(expected);
    }
}
