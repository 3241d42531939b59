package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.views.ViewStatus.State;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** On any database, a view is rebuilt beside the live version, and switched to only when that is safe. */
abstract class ViewVersionBehaviour extends ViewFixture {
    @Test
    void aNewVersionIsBuiltBesideTheLiveOneAndReadersNeverGoBack() throws Exception {
        RunningView old = start(seats().partitionedBy("seat:", 1).onEvent(this::apply));
        AtomicBoolean selling = new AtomicBoolean(true);
        CompletableFuture<Integer> sales = CompletableFuture.supplyAsync(() -> {
            int sold = 0;
            while (selling.get()) {
                old.reached(append(++sold + ":1")).join();
                assertThat(database.number("SELECT COUNT(*) FROM seats")).isEqualTo(sold);
            }
            return sold;
        });
        // The head never stands still.
        Thread otherTraffic = Thread.startVirtualThread(() -> {
            while (selling.get()) cluster.append(List.of(Event.of("Other")));
        });
        eventually().until(() -> rows().size() > 20);

        RunningView rebuilt = start(View.named("seats", Query.ofTypes(type))
                .version(2)
                .table("seats", "edition INTEGER, seat VARCHAR PRIMARY KEY, steps VARCHAR")
                .setUp("CREATE INDEX IF NOT EXISTS {seats}_by_steps ON {seats} (steps)")
                .partitionedBy("seat:", 3)
                .onBatch((events, sql) -> {
                    // It trails the live version, so a switch that did not wait for it would lose rows.
                    Thread.sleep(50);
                    for (StoredEvent event : events)
                        sql.update("INSERT INTO {seats} VALUES (2, ?, ?)", event.tagValue("seat:"), data(event));
                }));
        eventually().until(() -> sales.isDone() || old.status().state() == State.RETIRED);
        selling.set(false);
        otherTraffic.join();

        long sold = sales.join();
        assertThat(rebuilt.await(cluster.client().lastSeen(), PATIENCE)).isTrue();
        assertThat(database.number("SELECT COUNT(*) FROM seats WHERE edition = 2"))
                .isEqualTo(sold);
        assertThat(rebuilt.dropRetired()).containsExactly(1);
        assertThatThrownBy(() -> database.select("SELECT seat FROM seats_v1")).hasCauseInstanceOf(SQLException.class);
        assertThat(start(old.view()).status().state()).isEqualTo(State.RETIRED);
    }

    /** Unless the live one is held still, one of its partitions is always ahead of one of the other's. */
    @Test
    void aVersionGoesLiveThoughEveryPartitionOfBothIsBusy() throws Exception {
        View.BatchHandler slow = (_, _) -> Thread.sleep(20);
        View.Builder busy = seats().partitionedBy("seat:", 4);
        start(busy.onBatch(slow));
        AtomicBoolean selling = new AtomicBoolean(true);
        Thread sales = Thread.startVirtualThread(() -> {
            while (selling.get()) append("A:1", "B:1", "C:1", "D:1", "E:1", "F:1", "G:1", "H:1");
        });
        try {
            RunningView rebuilt = start(busy.version(2).onBatch(slow));
            eventually().until(() -> rebuilt.status().state() == State.LIVE);
        } finally {
            selling.set(false);
            sales.join();
        }
    }

    @Test
    void aVersionThatIsBehindTheLiveOneCannotGoLive() throws Exception {
        RunningView old = start(seats().onEvent(this::apply));
        poison.add("late");
        View next = seats().version(2).switchOverManually().onEvent((event, sql) -> {
            if (data(event).equals("2") && poison.contains("late")) throw new SQLException("busy", "40001");
            apply(event, sql);
        });
        RunningView rebuilt = start(next);
        Position recentHead = append("A:1");
        eventually().until(() -> !recentHead.isAfter(rebuilt.status().position()));
        awaitRows(old, append("A:2"), "A:12");

        SwitchOver switchOver = new SwitchOver(next, new Database(database.pool(), "seats", "test"));
        assertThat(switchOver.attempt(cluster.client().history().orElseThrow(), recentHead, true))
                .isNotEqualTo(SwitchOver.Result.LIVE);
        awaitRows(old, append("A:3"), "A:123");

        poison.clear();
        assertThat(rebuilt.switchOver(PATIENCE)).isTrue();
        assertThat(rows()).containsExactly("A:123");
    }

    @Test
    void aVersionWithParkedEventsGoesLiveOnlyWhenTold() throws Exception {
        RunningView old = start(seats().onEvent((_, _) -> {}));
        poison.add("2");
        Position last = append("A:1", "B:2");
        RunningView rebuilt = start(seats().version(2).onFailure(QUICK_PARK).onEvent(this::apply));

        eventually().untilAsserted(() -> assertThat(rebuilt.status().problem()).contains("parked events"));
        awaitRows(old, last);

        assertThat(rebuilt.switchOver(PATIENCE)).isTrue();
        assertThat(rows()).containsExactly("A:1");
    }

    @Test
    void aManualSwitchWaitsForTheWordAndASwitchThatFailsIsMadeAgain() throws Exception {
        start(seats().onEvent((_, _) -> {}));
        Position last = append("A:1");
        AtomicInteger switches = new AtomicInteger();
        RunningView rebuilt = start(seats().version(2)
                .switchOverManually()
                .onSwitch(_ -> {
                    if (switches.incrementAndGet() == 1) throw new IOException("cut short");
                })
                .onEvent(this::apply));
        eventually().during(MOMENT).until(() -> !last.isAfter(rebuilt.status().position()) && rows().isEmpty());

        assertThatThrownBy(() -> rebuilt.switchOver(PATIENCE)).hasMessageContaining("cut short");
        assertThat(rebuilt.switchOver(PATIENCE)).isTrue();
        awaitRows(rebuilt, append("A:2"), "A:12");
    }

    @Test
    void checkpointsOfAnotherHistoryStopTheViewUntilItIsRebuilt() throws Exception {
        View view = seats().onEvent(this::apply);
        RunningView before = start(view);
        awaitRows(before, append("A:1"), "A:1");
        before.close();

        try (TestCluster other = TestCluster.start(1)) {
            Position first = other.append(List.of(event("B:1")));
            try (RunningView stopped = view.start(other.client(), database.pool())) {
                eventually().until(() -> stopped.status().state() == State.STOPPED);
                assertThat(stopped.status().problem()).contains("new history");
                assertThat(stopped.await(first, MOMENT)).isFalse();
            }
            View next = seats().version(2).onEvent(this::apply);
            try (RunningView rebuilt = next.start(other.client(), database.pool())) {
                awaitRows(rebuilt, first, "B:1");
            }
        }
    }

    @Test
    void definitionsThatWouldCorruptAViewAreRefused() throws Exception {
        RunningView view = start(seats().onEvent(this::apply));
        awaitRows(view, append("A:1"), "A:1");
        view.close();

        assertThatThrownBy(() -> start(seats().partitionedBy("seat:", 2).onEvent(this::apply)))
                .hasMessageContaining("Raise its version");
        View other =
                View.named("other", Query.ALL).table("seats", "seat VARCHAR").onEvent(this::apply);
        assertThatThrownBy(() -> start(other)).hasMessageContaining("needs other names");

        Stream.of("versions", "checkpoints").forEach(table -> database.execute("DELETE FROM kestrel_view_" + table));
        assertThatThrownBy(() -> start(view.view())).hasMessageContaining("applied twice");
    }

    @Test
    void readersOfARebuiltViewGetItsValuesUnchanged() throws Exception {
        View.Builder padded = seats().table("codes", "code CHAR(3) PRIMARY KEY");
        View first = padded.onEvent((event, sql) -> sql.update("INSERT INTO {codes} VALUES (?)", data(event)));
        awaitRows(start(first), append("A:1", "A:2"));
        RunningView rebuilt = start(first.toBuilder()
                .version(2)
                .onEvent((event, sql) -> sql.update("INSERT INTO {codes} VALUES (?)", data(event))));
        eventually().until(() -> rebuilt.status().state() == State.LIVE);

        String padding = dialect() instanceof PostgresDialect ? "  " : "";
        assertThat(database.select("SELECT code FROM codes ORDER BY code DESC"))
                .containsExactly("2" + padding, "1" + padding);
    }

    @Test
    void aChangeOfColumnsIsRefusedButNotOneOfTheirLayout() throws Exception {
        start(seats().onEvent(this::apply)).close();

        for (String changed : List.of(
                "seat VARCHAR PRIMARY KEY, steps VARCHAR, fan VARCHAR",
                "seat VARCHAR PRIMARY KEY, steps INTEGER",
                "seat VARCHAR, steps VARCHAR",
                "steps VARCHAR, seat VARCHAR PRIMARY KEY")) {
            assertThatThrownBy(() -> start(withColumns(changed).onEvent(this::apply)))
                    .hasMessageContainingAll("columns", "Raise its version");
        }
        View same = withColumns("\n  seat  varchar primary key ,\n  steps varchar\n")
                .onEvent(this::apply);
        awaitRows(start(same), append("A:1"), "A:1");
    }

    @Test
    void aViewIsNotLiveBeforeItHasHeardThatItsLogIsStillTheClusters() throws Exception {
        View view = seats().onEvent(this::apply);
        RunningView before = start(view);
        awaitRows(before, append("A:1"), "A:1");
        before.close();

        try (TestCluster restored = TestCluster.start(1)) {
            LocalNode node = restored.nodes().leader();
            node.pause();
            try (RunningView after = view.start(restored.client(), database.pool())) {
                assertThat(after.status().state()).isEqualTo(State.STARTING);
                eventually().until(() -> after.status().problem() != null);
                assertThat(after.status().state()).isEqualTo(State.STARTING);

                node.resume();
                eventually().until(() -> after.status().state() != State.STARTING);
                assertThat(after.status().state()).isEqualTo(State.STOPPED);
            }
        }
    }
}
