package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** Clusters that start from an import. {@link ImportSourcesTest} has what the command takes and refuses. */
class ImportTest extends RealProcessTest {
    @Test
    void theGuideLeadsFromAKilledImportToAClusterThatEnforcesTheOldHistory() throws IOException {
        var guide = new Guide("docs/importing.md");
        Terminal terminal = closedAfterwards(new Terminal(dir));
        cluster = closedAfterwards(LocalCluster.prepare(options(3)));
        LocalNode n1 = cluster.node("n1");
        gzip("history.jsonl.gz", OldStore.lines(1, 100_000));

        Terminal.Job killed = terminal.start("kestrel import - --data " + n1.dataDir());
        killed.process().getOutputStream().write(OldStore.lines(1, 90_000).getBytes(StandardCharsets.UTF_8));
        await("some of it on the disk", () -> Folders.bytes(n1.dataDir().resolve("log")) > 14 << 20);
        killed.process().destroyForcibly().onExit().join();
        requireRefusalOf(n1, "did not finish");
        assertThat(terminal.run(on(n1, guide.take("kestrel import --status")))).contains("did not finish", "seat:");

        assertThat(terminal.run(on(n1, guide.take("kestrel import history"))))
                .contains("has 100,000 events")
                .doesNotContain("Imported 100,000");
        for (LocalNode other : cluster.allBut(n1)) Folders.copy(n1.dataDir(), other.dataDir());
        requireRefusalOf(cluster.node("n2"), "has not been checked");
        for (LocalNode other : cluster.allBut(n1)) terminal.run(on(other, guide.take("kestrel import --check")));
        Files.writeString(dir.resolve("last.jsonl"), OldStore.lines(99_001, 101_000));
        Files.writeString(dir.resolve("rules.jsonl"), guide.block("{\"name\":"));
        String lastRun = guide.take("kestrel import last").replaceAll("--expect \\d+", "--expect 101000");
        for (LocalNode node : cluster.nodes()) terminal.run(on(node, lastRun));
        startAndInit().succeeded();
        cluster.awaitReady();

        for (LocalNode node : cluster.nodes()) requireStartedWithoutReplay(node);
        requireOldHistoryHolds(101_000);

        cluster.killAllAndLoseSeals();
        assertThat(terminal.start(on(n1, lastRun))
                        .awaitEnd()
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("A cluster has run on");
        cluster.startAll();
        cluster.awaitReady();
        assertThat(logOfEveryNode()).hasSize(101_001);
    }

    /** The imported entries name no voters, so the first files that it copies do not say who votes. */
    @Test
    void aVoterThatLosesItsDiskCopiesTheImportedFilesFromTheOthers() throws IOException {
        Terminal terminal = closedAfterwards(new Terminal(dir));
        terminal.export("_JAVA_OPTIONS", "-Xmx64m");
        Files.writeString(dir.resolve("history"), OldStore.lines(1, 160_000));
        terminal.run("kestrel import history --dir cluster --base-port 0 --expect 160000 --no-rules");
        start(options(3).customise(spec -> spec.plusArguments("--segment-mib", "1", "--index-memory-mib", "8")));
        LocalNode emptied = cluster.followers().getFirst();

        emptied.kill();
        emptied.wipe();
        emptied.start();
        emptied.awaitReady();

        assertThat(emptied.output()).contains("The copied segments are in the log");
        emptied.restart();
        emptied.awaitReady();
        kestrel("member", "transfer-leader", emptied.id(), "--timeout", "120").succeeded();
        cluster.allBut(emptied).getFirst().kill();
        assertThat(client().append(OldStore.order(17))).isEqualTo(duplicateAt(33, 34));
        assertThat(client().append(sale("99", "ada"))).isInstanceOf(AppendResult.Conflict.class);
        committed(client().append(sale("new", "ada")));
        assertThat(logOfEveryNode()).hasSize(160_001);
    }

    /** Each record between two appends ends a batch, so these batches are as small as they can be. */
    @Test
    void aSmallHeapTakesSalesThatAlternateWithRecords() throws IOException {
        Terminal terminal = closedAfterwards(new Terminal(dir));
        terminal.export("_JAVA_OPTIONS", "-Xmx128m");
        String pair = """
                {"timestamp":"2024-05-17T09:30:00Z","type":"SeatSold","tags":["seat:%1$d"]}
                {"keyClosed":"rival-%1$d","declined":{"abandoned":true,"position":%1$d}}
                """;
        Files.writeString(
                dir.resolve("history"),
                IntStream.rangeClosed(1, 30_000).mapToObj(pair::formatted).collect(Collectors.joining()));

        CommandRun run = terminal.start("kestrel import history --data n1 --expect 30000")
                .awaitEnd();

        assertThat(run.succeeded().err()).contains("Closed keys: 30,000");
    }

    @Test
    void aVoterThatLacksTheLastEventsIsNamedAndCanStillTakeThem() throws IOException {
        cluster = closedAfterwards(LocalCluster.prepare(options(3)));
        LocalNode n1 = cluster.node("n1");
        Path whole = Files.writeString(dir.resolve("whole"), OldStore.lines(1, 1000));
        importInto(n1, Files.writeString(dir.resolve("part"), OldStore.lines(1, 900)), 900);
        for (LocalNode other : cluster.allBut(n1)) importInto(other, whole, 1000);

        assertThat(startAndInit().endedWith(ExitCode.INVALID).err()).contains("900 events", "import the same events");
        assertThat(n1.dataDir().resolve("identity")).as("its pledge").exists();
        assertThat(CommandRun.of(
                                "import",
                                whole.toString(),
                                "--data",
                                n1.dataDir().toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("in use");
        n1.stop();
        assertThat(importInto(n1, whole, 1000).err()).doesNotContain("made again");

        startAndInit().succeeded();
        cluster.awaitReady();
        assertThat(logOfEveryNode()).hasSize(1000);
    }

    @Test
    void initRefusesASourceThatNothingShowsToHaveEnded() throws IOException {
        cluster = closedAfterwards(LocalCluster.prepare(options(1)));
        LocalNode n1 = cluster.node("n1");
        String broken =
                Files.writeString(dir.resolve("broken"), OldStore.lines(1, 4)).toString();
        assertThat(CommandRun.of("import", broken, "--data", n1.dataDir().toString())
                        .succeeded()
                        .out())
                .contains("--expect");

        assertThat(startAndInit().endedWith(ExitCode.INVALID).err()).contains("n1", "--expect", "--no-rules");

        n1.stop();
        importInto(n1, Files.writeString(dir.resolve("whole"), OldStore.lines(1, 10)), 10);
        startAndInit().succeeded();
        cluster.awaitReady();
        assertThat(logOfEveryNode()).hasSize(10);
    }

    @Test
    void whatReadExportsComesBackFromAnImportAsItWas() throws IOException {
        start(1);
        KestrelClient old = client();
        Append odd = Append.of(
                        Event.of("Binary", "b", "a")
                                .withData(Data.wrap(new byte[] {0, -1, 10}))
                                .withId(UUID.randomUUID()),
                        Event.of("Téxt \"\n", "\uD83C\uDFAB", "\u2028")
                                .withData("{\"a\":\"\0\r\n\"}")
                                .withMetadata(Map.of("z", "", "é", "1")),
                        Event.of("Empty"),
                        Event.of("Largest").withData("\1".repeat(1 << 20)))
                .withKey("kéy\n");
        committed(old.append(odd));
        kestrel("abandon", "closed").succeeded();
        startBuyers().close();
        kestrel("abandon", "closed last").succeeded();
        List<StoredEvent> oldLog = logOfEveryNode();
        String exported = kestrel("read", "--export").succeeded().out();
        for (int after : List.of(2, 4, oldLog.size() - 1, oldLog.size()))
            assertThat(kestrel("read", "--export", "--after", "" + after)
                            .succeeded()
                            .out()
                            .lines())
                    .isEqualTo(exported.lines()
                            .dropWhile(line -> !line.startsWith("{\"position\":" + after + ","))
                            .skip(1)
                            .toList());
        Path withoutKeys = Files.writeString(
                dir.resolve("plain"), kestrel("read", "--json").succeeded().out());
        assertThat(CommandRun.of(
                                "import",
                                withoutKeys.toString(),
                                "--data",
                                dir.resolve("keyless").toString(),
                                "--json")
                        .succeeded()
                        .json()
                        .get("head")
                        .asInt())
                .isEqualTo(oldLog.size());
        cluster.killAllAndLoseSeals();

        Path again = dir.resolve("imported");
        String[] command = {
            "import", gzip("export.gz", exported).toString(), "--dir", again.toString(), "--base-port", "0"
        };
        CommandRun.of(command).succeeded();
        CommandRun.of(command).succeeded();
        start(ClusterOptions.in(again).light());

        assertThat(cluster.voters()).hasSize(3);
        assertThat(logOfEveryNode()).isEqualTo(oldLog);
        assertThat(kestrel("read", "--export").succeeded().out()).isEqualTo(exported);
        assertThat(client().append(odd)).isEqualTo(duplicateAt(1, 4));
        assertThat(CommandRun.of(command).endedWith(ExitCode.FAILED).err()).contains("A cluster has run on");
    }

    @Test
    void eventsWithNoKeyAreServedAndCheckedLikeAnyOthers() throws IOException {
        String keyless = OldStore.lines(1, 1000).replaceAll(",\"key\":.*}", "}");
        cluster = closedAfterwards(LocalCluster.prepare(options(1)));
        importInto(cluster.node("n1"), Files.writeString(dir.resolve("keyless"), keyless), 1000);
        startAndInit().succeeded();
        cluster.awaitReady();

        String marked = keyless.replace("}\n", ",\"moreEvents\":true}\n").replaceFirst("true}\n\\z", "false}\n");
        assertThat(kestrel("read", "--export").succeeded().out()).isEqualTo(marked);
        assertThat(kestrel("read", "--export", "--after", "400")
                        .succeeded()
                        .out()
                        .lines())
                .as("from the middle of a batch on the disk")
                .isEqualTo(marked.lines().skip(400).toList());
        assertThat(client().append(sale("7", "ada"))).isInstanceOf(AppendResult.Conflict.class);
        kestrel("verify").succeeded();
    }

    private void requireOldHistoryHolds(long head) {
        KestrelClient client = client();
        kestrel("verify").succeeded();
        // The first append, one that the killed run took, one of the second run, and the very last.
        for (long order : List.of(1L, 5000L, 49_000L, head / 2)) {
            assertThat(client.append(OldStore.order(order))).isEqualTo(duplicateAt(2 * order - 1, 2 * order));
            assertThat(client.append(sale("new", "ada").withKey("order-" + order)))
                    .isInstanceOf(AppendResult.Invalid.class);
            assertThat(client.append(sale("" + 2 * order, "ada"))).isInstanceOf(AppendResult.Conflict.class);
            Event[] fiveMore = new Event[5];
            for (int i = 0; i < 5; i++) fiveMore[i] = Event.of("SeatSold", "seat:new" + i, "fan:" + order);
            assertThat(client.append(Append.of(fiveMore)))
                    .isInstanceOfSatisfying(
                            AppendResult.Declined.class,
                            declined -> assertThat(declined.tag()).isEqualTo("fan:" + order));
        }
        assertThat(client.count(Query.tagged("fan:5000"))).isEqualTo(2);
        assertThat(logOfEveryNode())
                .allMatch(event -> event.timestamp()
                        .equals(OldStore.timeAt(event.position().value())));
        assertThat(committed(client.append(sale("new", "1"))).first().value()).isEqualTo(head + 1);
    }

    private static void requireStartedWithoutReplay(LocalNode node) {
        Map<String, Object> details = node.status().orElseThrow().details();
        assertThat(details.get("indexRebuilds")).hasToString("0");
        assertThat(details.toString()).containsPattern("bootIndex=[1-9]\\d\\d\\b");
    }

    private void requireRefusalOf(LocalNode node, String reason) throws IOException {
        Process process =
                new ProcessBuilder(node.command()).redirectErrorStream(true).start();
        closedAfterwards(process::destroyForcibly);
        assertThat(process.onExit()).succeedsWithin(PATIENCE);
        assertThat(process.getInputStream()).asString(StandardCharsets.UTF_8).contains(reason);
        assertThat(process.exitValue()).isEqualTo(ExitCode.FAILED);
    }

    private static CommandRun importInto(LocalNode node, Path source, int events) {
        return CommandRun.of(
                        "import",
                        source.toString(),
                        "--data",
                        node.dataDir().toString(),
                        "--expect=" + events,
                        "--no-rules")
                .succeeded();
    }

    private CommandRun startAndInit() {
        cluster.startAll();
        for (LocalNode node : cluster.nodes())
            node.await(
                    "its peers", status -> !String.valueOf(status.waitingFor()).contains("cannot reach"));
        return kestrel("init");
    }

    private Path gzip(String name, String text) throws IOException {
        try (var out = new GZIPOutputStream(Files.newOutputStream(dir.resolve(name)))) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return dir.resolve(name);
    }

    private static String on(LocalNode node, String command) {
        return command.replace("/var/lib/kestrel", node.dataDir().toString());
    }

    private static AppendResult duplicateAt(long first, long last) {
        return new AppendResult.Committed(Position.of(first), Position.of(last), true);
    }
}
