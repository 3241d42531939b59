package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An {@code after} of 2, sent after a vouch. The vouched disks are alike whether or not position 2 was used before. */
class BarePositionTest extends RealProcessTest {
    private static final String SALE_AFTER_TWO = """
            {"events": [{"type": "SeatSold", "tags": ["seat:A1"]}],
             "condition": [{"query": {"items": [{"tags": ["seat:A1"]}]}, "after": 2}]}""";
    private static final List<String> COMMANDS = List.of(
            "append SeatSold --unless tag=seat:A1",
            "tail --limit 1",
            "read",
            "read --count",
            "read --export",
            "consumer create mail");

    @Test
    void aTrueVouchDoesNotStopACallerThatSendsCursors() throws IOException {
        vouchAtPositionOne(() -> {});

        assertThat(sellAfter(1)).isEqualTo(409);
        assertThat(sellAfter(cursorOfTheHead())).isEqualTo(200);
    }

    @Test
    void aLostPositionIsRefusedWithItsHistory() throws IOException {
        String lost = vouchAtPositionOne(() -> committed(at(cluster.leader()).settle(sale("Z2", "cy"))));

        assertThat(sell("Kestrel-History", lost)).isEqualTo(422);
        for (String command : COMMANDS)
            assertThat(kestrel((command + " --after 2 --history " + lost).split(" "))
                            .endedWith(ExitCode.INVALID))
                    .matches(run -> (run.out() + run.err()).contains("is a position of the history " + lost));
        assertThat(kestrel("tail", "--after", "0", "--history", lost, "--limit", "2")
                        .succeeded()
                        .out())
                .hasLineCount(2);
    }

    @Test
    void aLostPositionIsRefusedWithoutIt() throws IOException {
        vouchAtPositionOne(() -> committed(at(cluster.leader()).settle(sale("Z2", "cy"))));

        assertThat(sell()).isEqualTo(422);
        for (String command : COMMANDS)
            assertThat(kestrel((command + " --after 2").split(" ")).endedWith(ExitCode.INVALID))
                    .matches(run -> (run.out() + run.err()).contains("2 is no cursor"));
    }

    @Test
    void theCommandsGiveCursorsAndTakeThemBack() throws IOException {
        restoreToPositionOne(() -> {});
        String first = kestrel("append", "A", "--json").succeeded().out();
        long cursor = cursorOfTheHead();
        kestrel("append", "B").succeeded();

        assertThat(first).contains("\"last\":2,\"cursor\":" + cursor);
        for (String command : List.of("read --json", "tail --limit 1 --json"))
            assertThat(kestrel((command + " --after " + cursor).split(" "))
                            .succeeded()
                            .out())
                    .hasLineCount(1)
                    .contains("\"position\":3", "\"cursor\":" + (cursor + 1));
        CommandRun export =
                kestrel("read", "--export", "--after", Long.toString(cursor)).succeeded();
        assertThat(export.out()).contains("\"position\":3").doesNotContain("\"position\":2", "cursor");
        assertThat(export.err()).contains("head 3 (cursor " + (cursor + 1) + ")");
        String history = String.valueOf(cluster.leader().awaitReady().history());
        assertThat(kestrel("read", "--after", "2", "--at-least", "3", "--history", history)
                        .succeeded()
                        .out())
                .hasLineCount(1);
    }

    @Test
    void theConsoleReadsBeyondAForkAndFindsACursor() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        restoreToPositionOne(() -> {});
        long cursor = committed(client().append(sale("A1", "ann"))).last().cursor();
        committed(client().append(sale("A2", "ann")));
        String console = "http://" + cluster.leader().spec().http() + "/#/events?";

        browser.open(console + "after=2");
        browser.awaitTexts("#events td:first-child", "3");
        browser.open(console + "position=" + cursor);
        browser.awaitTexts("#events .marked td:first-child", "2");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void afterARestoreItPassesOverNoSaleUntilTheOperatorSaysThatNobodyHoldsALostOne() throws IOException {
        String lost = restoreToPositionOne(() -> {});
        LocalNode node = cluster.leader();
        assertThat(node.http().post("/v1/append", SALE_AFTER_TWO).body()).contains("other_history");
        committed(at(node).settle(sale("A1", "ann")));

        assertThat(sell()).isEqualTo(422);
        assertThat(node.http()
                        .post("/v1/explain?timeoutMillis=60000", SALE_AFTER_TWO)
                        .code())
                .isEqualTo(422);
        Append overGrpc = Append.of(Event.of("SeatSold", "seat:A1"))
                .onlyIf(Clause.noneAfter(Query.tagged("seat:A1"), Position.of(2)));
        assertThat(at(node).settle(overGrpc).toString()).contains("OTHER_HISTORY", "--forget-history " + lost);
        assertThat(node.http().post("/dcb/append", """
                {"events": [{"type": "SeatSold", "tags": ["seat:A1"]}],
                 "condition": {"failIfEventsMatch": {"items": [{"tags": ["seat:A1"]}]}, "after": 2}}""").code()).isEqualTo(422);
        kestrel("append", "SeatSold", "--unless", "tag=seat:A1", "--after", "2").endedWith(ExitCode.INVALID);

        kestrel("append", "SeatSold", "--unless", "tag=seat:A2", "--after", "2").endedWith(ExitCode.INVALID);
        for (String after : new String[] {"0", "4"})
            kestrel(
                            "append",
                            "SeatSold",
                            "--tag",
                            "seat:B1",
                            "--unless",
                            "tag=seat:B1",
                            "--after",
                            after,
                            "--key",
                            "b1")
                    .succeeded();
        assertThat(node.http()
                        .post("/v1/append?timeoutMillis=60000", SALE_AFTER_TWO.replace("A1", "A3"))
                        .code())
                .as("though nothing matches since the fork")
                .isEqualTo(422);
        assertThat(sell("Kestrel-History", String.valueOf(node.awaitReady().history())))
                .isEqualTo(200);
        node.stop();
        node.reconfigure(spec -> spec.plusArguments("--forget-history", lost));
        node.start();
        node.awaitReady();
        assertThat(sell()).isEqualTo(409);
        assertThat(at(node).settle(overGrpc))
                .as("judged as it is, against the sale just made")
                .isInstanceOf(AppendResult.Conflict.class);
        kestrel("append", "SeatSold", "--unless", "tag=seat:A2", "--after", "2").succeeded();
    }

    @Test
    void aNewClientThatIsGivenNoHistoryRefusesALostPosition() {
        restoreToPositionOne(() -> committed(at(cluster.leader()).settle(sale("Z2", "cy"))));
        committed(at(cluster.leader()).settle(sale("A1", "ann")));

        AppendResult answer = client().append(Append.of(Event.of("SeatSold", "seat:A1"))
                .onlyIf(Clause.noneAfter(Query.tagged("seat:A1"), Position.of(2))));

        assertThat(answer).isInstanceOf(AppendResult.Invalid.class);
    }

    /** With a position in place of the cursor, this would be the case above. */
    @Test
    void afterARestoreOneServerPaysForAHoldThatAnotherHasMadeSince() {
        restoreToPositionOne(() -> {});
        long heldAt = committed(client().append(Append.of(Event.of("SeatHeld", "seat:A1"))))
                .last()
                .cursor();

        committed(client().append(Append.of(Event.of("SeatPaid", "seat:A1"))
                .onlyIf(Clause.noneAfter(Query.tagged("seat:A1"), Position.of(heldAt)))));
    }

    /** Returns the history that was left. */
    private String restoreToPositionOne(Runnable afterTheBackup) {
        start(1);
        String lost = String.valueOf(cluster.leader().awaitReady().history());
        committed(at(cluster.leader()).settle(sale("Z1", "cy")));
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        afterTheBackup.run();
        cluster.killAllAndLoseSeals();
        Path restored = dir.resolve("restored");
        CommandRun.of(
                        "restore",
                        backup,
                        "--dir",
                        restored.toString(),
                        "--nodes",
                        "1",
                        "--base-port",
                        "0",
                        "--parent-dead",
                        "--keep-rules")
                .succeeded();
        start(ClusterOptions.in(restored).light());
        return lost;
    }

    /** Returns the history that was left. In the new one, seat A1 is sold at position 2. */
    private String vouchAtPositionOne(Runnable afterTheSnapshots) {
        start(3);
        String history = String.valueOf(cluster.leader().awaitReady().history());
        committed(at(cluster.leader()).settle(sale("Z1", "cy")));
        logOfEveryNode();
        List<LocalNode> survivors = cluster.voters().subList(0, 2);
        cluster.stopAll();
        survivors.forEach(node -> Folders.copy(node.dataDir(), dir.resolve("snapshot-" + node.id())));
        cluster.startAll();
        cluster.awaitReady();
        afterTheSnapshots.run();
        cluster.killAllAndLoseSeals();
        for (LocalNode node : survivors) {
            Folders.delete(node.dataDir());
            Folders.copy(dir.resolve("snapshot-" + node.id()), node.dataDir());
            node.start();
        }
        survivors.forEach(node -> node.await("it to have its history", status -> status.history() != null));
        kestrel("member", "vouch", "--all", "--timeout", "120").succeeded();
        survivors.forEach(LocalNode::awaitReady);
        assertThat(committed(at(cluster.leader()).settle(sale("A1", "ann")))
                        .last()
                        .value())
                .isEqualTo(2);
        return history;
    }

    private long cursorOfTheHead() throws IOException {
        return new ObjectMapper()
                .readTree(cluster.leader()
                        .http()
                        .post("/v1/count?timeoutMillis=60000", "{}")
                        .body())
                .get("cursor")
                .asLong();
    }

    private int sellAfter(long cursor) throws IOException {
        return cluster.leader()
                .http()
                .post("/v1/append?timeoutMillis=60000", SALE_AFTER_TWO.replace(": 2}", ": " + cursor + "}"))
                .code();
    }

    private int sell(String... headers) throws IOException {
        return new NodeHttp(cluster.leader().spec().http())
                .send("POST", "/v1/append?timeoutMillis=60000", SALE_AFTER_TWO, headers)
                .code();
    }
}
