package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.Main;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.views.ViewStatus.State;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which views carry on in a new history. The seats A and D are in different partitions. */
@Tag("slow")
class ViewHistoryTest {
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private final Set<String> poison = ConcurrentHashMap.newKeySet();
    private final View seats = seats(ViewFixture.QUICK_STOP);

    @TempDir
    Path folder;

    @SuppressWarnings("NullAway.Init")
    private TestCluster cluster;

    @AfterEach
    void closeEverything() throws Exception {
        while (!opened.isEmpty()) opened.pop().close();
    }

    @Test
    void afterAPlainVouchARunningViewCarriesOnAndSoDoesOneThatWasDown() throws Exception {
        startCluster(3);
        TestDatabase up = database("up");
        TestDatabase down = database("down");
        RunningView running = start(up);
        RunningView closed = start(down);
        Position sold = sell("A", "D");
        awaitRows(running, up, sold, "A1", "D2");
        awaitRows(closed, down, sold, "A1", "D2");
        closed.close();
        List<String> before = historiesIn(up);

        cutThePowerAndVouch();
        Position last = sell("D", "A");

        awaitRows(running, up, last, "A1", "A4", "D2", "D3");
        awaitRows(start(down), down, last, "A1", "A4", "D2", "D3");
        assertThat(historiesIn(up)).hasSize(1).isNotEqualTo(before).isEqualTo(historiesIn(down));
        eventually()
                .until(() -> running.status().state() == State.LIVE
                        && running.status().problem() == null);
    }

    @Test
    void soDoesOneWhoseLastSaleNoDiskProvesCommitted() throws Exception {
        startCluster(3);
        TestDatabase database = database("views");
        LocalNode leader = cluster.nodes().leader();
        KestrelClient ofTheLeader =
                closedAfterwards(KestrelClient.builder(List.of(leader.spec().grpc()))
                        .timeout(PATIENCE)
                        .build());
        RunningView before = closedAfterwards(seats.start(ofTheLeader, database.pool()));
        awaitRows(before, database, sell("A"), "A1");
        List<LocalNode> followers = cluster.nodes().allBut(leader);
        followers.getFirst().kill();
        Position sold = cluster.append(List.of(Event.of("SeatSold", "seat:D")));
        followers.getLast().kill();
        awaitRows(before, database, sold, "A1", "D2");
        before.close();

        cutThePowerAndVouchWithout(leader);

        awaitRows(start(database), database, sell("A"), "A1", "A3", "D2");
    }

    @Test
    void afterARestoreWhoseParentIsDeadAViewBeforeTheForkPointCarriesOn() throws Exception {
        startCluster(1);
        TestDatabase up = database("up");
        TestDatabase down = database("down");
        RunningView running = start(up);
        RunningView closed = start(down);
        awaitRows(closed, down, sell("A"), "A1");
        closed.close();
        awaitRows(running, up, sell("D"), "A1", "D2");
        backUp();

        restore("--parent-dead", "--keep-rules");
        Position last = sell("D", "A");

        awaitRows(running, up, last, "A1", "A4", "D2", "D3");
        awaitRows(start(down), down, last, "A1", "A4", "D2", "D3");
        eventually()
                .until(() -> running.status().state() == State.LIVE
                        && running.status().position().equals(last));
    }

    @Test
    void aClientThatWasGivenTheEarlierHistoryRetriesAParkedEventOfTheLaterOne() throws Exception {
        startCluster(3);
        sell("A");
        UUID earlier =
                Objects.requireNonNull(closedAfterwards(newClient()).status().history());
        cutThePowerAndVouch();
        poison.add("D3");
        Position last = sell("A", "D");
        KestrelClient client =
                closedAfterwards(KestrelClient.builder(cluster.nodes().addressList())
                        .timeout(PATIENCE)
                        .history(earlier)
                        .build());
        TestDatabase database = database("views");
        RunningView running = closedAfterwards(seats(FailurePolicy.park()).start(client, database.pool()));
        awaitRows(running, database, last, "A1", "A2");

        poison.clear();

        assertThat(running.retryParked()).isEqualTo(1);
        awaitRows(running, database, last, "A1", "A2", "D3");
    }

    @Test
    void afterARestoreAViewTakesCursorsAndRefusesALostPosition() throws Exception {
        startCluster(1);
        sell("A");
        backUp();
        Position lost = sell("A");
        restore("--parent-dead", "--keep-rules");
        poison.add("D3");
        poison.add("A4");
        Position last = sell("A", "D", "A");
        TestDatabase database = database("views");
        RunningView running =
                closedAfterwards(seats(FailurePolicy.park()).start(closedAfterwards(newClient()), database.pool()));

        awaitRows(running, database, Position.of(last.cursor()), "A1", "A2");
        assertThat(running.reached(last).join().cursor()).isEqualTo(last.cursor());
        assertThatThrownBy(() -> running.await(lost, PATIENCE)).hasStackTraceContaining("2 is no cursor");
        assertThatThrownBy(() -> running.discardParked(Position.of(3))).hasStackTraceContaining("3 is no cursor");
        List<ParkedEvent> parked = running.parked();
        assertThat(running.discardParked(parked.getFirst().position())).isTrue();
        assertThat(running.discardParked(Position.of(parked.getLast().position().cursor())))
                .isTrue();
        eventually().until(() -> running.status().position().cursor() == last.cursor());
    }

    @Test
    void butNotIntoARehearsal() throws Exception {
        startCluster(1);
        TestDatabase database = database("views");
        RunningView running = start(database);
        awaitRows(running, database, sell("A", "D"), "A1", "D2");
        backUp();

        restore();
        Position last = sell("D", "A");

        requireStopped(running, database, last, "Restart the application", "A1", "D2");
        running.close();
        requireStopped(start(database), database, last, "Raise its version", "A1", "D2");
    }

    @Test
    void norIfOneOfItsPartitionsHasPassedTheForkPoint() throws Exception {
        startCluster(1);
        TestDatabase database = database("views");
        poison.add("D2");
        RunningView before = start(database);
        sell("A", "D");
        backUp();
        sell("A");
        eventually().until(() -> rowsIn(database).equals(List.of("A1", "A3")));
        before.close();
        poison.clear();
        List<String> histories = historiesIn(database);

        restore("--parent-dead", "--keep-rules");
        Position last = sell("D", "A");

        requireStopped(start(database), database, last, "Raise its version", "A1", "A3");
        assertThat(historiesIn(database)).isEqualTo(histories);
    }

    private void requireStopped(RunningView view, TestDatabase database, Position last, String advice, String... rows)
            throws InterruptedException {
        eventually().untilAsserted(() -> assertThat(view.status().problem()).contains("new history", advice));
        assertThat(view.await(last, Duration.ofSeconds(2))).isFalse();
        assertThat(view.status().state()).isEqualTo(State.STOPPED);
        assertThat(rowsIn(database)).containsExactly(rows);
    }

    private static void awaitRows(RunningView view, TestDatabase database, Position last, String... rows)
            throws InterruptedException {
        assertThat(view.await(last, PATIENCE))
                .as(() -> view.status().toString())
                .isTrue();
        assertThat(rowsIn(database)).containsExactly(rows);
    }

    private static List<String> rowsIn(TestDatabase database) {
        return database.select("SELECT sale FROM seats ORDER BY sale");
    }

    private static List<String> historiesIn(TestDatabase database) {
        return database.select("SELECT DISTINCT history_id FROM kestrel_view_checkpoints");
    }

    private void backUp() {
        kestrel(
                "backup",
                folder.resolve("backup").toString(),
                "--connect",
                cluster.nodes().grpcAddresses().getFirst());
    }

    private void restore(String... options) {
        LocalNode node = cluster.nodes().node("n1");
        cluster.nodes().killAllAndLoseSeals();
        node.wipe();
        Stream<String> words = Stream.of(
                "restore",
                folder.resolve("backup").toString(),
                "--data",
                node.dataDir().toString());
        kestrel(Stream.concat(words, Stream.of(options)).toArray(String[]::new));
        node.start();
        node.await("to answer", _ -> true);
        kestrel("init", "--connect", node.spec().grpc());
        node.awaitReady();
    }

    private static void kestrel(String... words) {
        StringWriter said = new StringWriter();
        PrintWriter to = new PrintWriter(said, true);
        assertThat(Main.run(to, to, words)).as(said::toString).isZero();
    }

    private void cutThePowerAndVouch() {
        cutThePowerAndVouchWithout(cluster.nodes().node("n3"));
    }

    private void cutThePowerAndVouchWithout(LocalNode gone) {
        List<LocalNode> survivors = cluster.nodes().allBut(gone);
        cluster.nodes().killAllAndLoseSeals();
        survivors.forEach(LocalNode::start);
        for (LocalNode node : survivors) node.await("to answer", _ -> true);
        for (LocalNode node : survivors)
            kestrel("member", "vouch", "--connect", node.spec().grpc());
        survivors.forEach(LocalNode::awaitReady);
    }

    private View seats(FailurePolicy policy) {
        return View.named("seats", Query.ofTypes("SeatSold"))
                .table("seats", "sale VARCHAR")
                .partitionedBy("seat:", 2)
                .onFailure(policy)
                .onEvent((event, sql) -> {
                    String sale = event.tagValue("seat:") + event.position();
                    if (poison.contains(sale)) throw new IllegalStateException("cannot apply " + sale);
                    sql.update("INSERT INTO {seats} VALUES (?)", sale);
                });
    }

    private Position sell(String... seats) {
        List<Event> sales = Stream.of(seats)
                .map(seat -> Event.of("SeatSold", "seat:" + seat))
                .toList();
        try (KestrelClient client = newClient()) {
            return ((AppendResult.Committed) client.append(Append.of(sales))).last();
        }
    }

    /** With a new client, as when an application starts. */
    private RunningView start(TestDatabase database) {
        return closedAfterwards(seats.start(closedAfterwards(newClient()), database.pool()));
    }

    private KestrelClient newClient() {
        return KestrelClient.builder(cluster.nodes().addressList())
                .timeout(PATIENCE)
                .build();
    }

    private void startCluster(int voters) throws IOException {
        cluster = closedAfterwards(TestCluster.start(voters));
    }

    private TestDatabase database(String name) {
        return closedAfterwards(TestDatabase.at("jdbc:sqlite:" + folder.resolve(name + ".db")));
    }

    private <T extends AutoCloseable> T closedAfterwards(T resource) {
        opened.push(resource);
        return resource;
    }
}
