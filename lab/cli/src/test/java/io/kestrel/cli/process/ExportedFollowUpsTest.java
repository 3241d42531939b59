package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.remote.RecordFormat;
import io.kestrel.client.KestrelClient;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Append;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExportedFollowUpsTest extends RealProcessTest {
    @Test
    void anImportLeavesPendingOnlyWhatItsExportDoesNotEnd() throws IOException {
        start(1);
        Append paid = hold("seat:A2", Duration.ofMillis(1));
        committed(client().append(hold("seat:A1", Duration.ofMillis(1))));
        client().append(new Group(Condition.NONE, List.of(paid, Append.of(Event.of("Paid", "seat:A2")))));
        kestrel(
                        "append",
                        "Held",
                        "--tag",
                        "seat:A3",
                        "--follow-up",
                        "Released",
                        "--follow-up-after",
                        "86400",
                        "--follow-up-unless",
                        "tag=seat:A3")
                .succeeded();
        awaitTotals(1, 1);
        assertThat(kestrel("status").succeeded().out())
                .contains("Follow-ups: 1 pending, 1 committed, 1 dropped, 0 declined.");
        String exported = kestrel("read", "--export").succeeded().out();
        assertThat(exported)
                .contains("{\"followUpEnded\":1,\"outcome\":\"committed\",\"after\":", "\"outcome\":\"dropped\"");
        cluster.killAllAndLoseSeals();

        Path source = Files.writeString(dir.resolve("export"), exported.replace("86400000", "2"));
        foundOn(source);

        awaitTotals(0, 2);
        assertThat(logOfEveryNode())
                .filteredOn(stored -> stored.event().type().equals("Released"))
                .extracting(stored -> stored.event().tags().getFirst())
                .containsExactly("seat:A1", "seat:A3");
        assertThat(committed(client().append(paid)).duplicate()).isTrue();
        assertThat(kestrel("read", "--export").succeeded().out().lines())
                .containsAll(Files.readString(source)
                        .replace("\"moreEvents\":false", "\"moreEvents\":true")
                        .lines()
                        .toList());
        kestrel("verify").succeeded();
    }

    @Test
    void anImportedFollowUpIsJudgedByTheRulesOfItsSource() throws IOException {
        start(1);
        kestrel("rule", "set", "gone", "--tag", "card:9", "--taken", "Loaded", "--at-most", "1")
                .succeeded();
        kestrel("rule", "set", "cards", "--tag-prefix", "card:", "--sum", "--taken", "Loaded", "--returned", "Charged")
                .succeeded();
        assertThat(kestrel("read", "--export").succeeded().out()).contains("\"name\":\"gone\"", "\"name\":\"cards\"");
        committed(client().append(Append.of(Event.of("Loaded", "card:9").withAmount("card:9", 5))
                .followedBy(FollowUp.after(
                        Duration.ofDays(1), Event.of("Charged", "card:9").withAmount("card:9", 50)))));
        Path bulk = Files.writeString(
                dir.resolve("bulk"),
                kestrel("read", "--export").succeeded().out().replace("86400000", "2"));
        await("the follow-up in the status", () -> kestrel("status").out().contains("1 pending"));
        kestrel("rule", "remove", "gone").succeeded();
        Path last = Files.writeString(
                dir.resolve("last"),
                kestrel("read", "--export", "--after", "1").succeeded().out());
        var rules = client().admin().rules();
        cluster.killAllAndLoseSeals();

        foundOn(bulk, last, last);

        await("its end", () -> kestrel("status").out().contains("Follow-ups: 0 pending"));
        assertThat(kestrel("status").out()).contains("0 committed, 0 dropped, 1 declined");
        assertThat(logOfEveryNode()).hasSize(1);
        assertThat(client().admin().rules()).hasSize(1).isEqualTo(rules);
        kestrel("verify").succeeded();
    }

    /** As d09e3105 printed it, but in a year that no clock puts into the future. */
    @Test
    void anExportOfEntryFormat4ImportsWithItsRules() throws IOException {
        String exported = Files.readString(Path.of("src/test/resources/earlier-releases/d09e3105.jsonl"));
        foundOn(
                List.of("--expect=4", "--keep-rules"),
                Files.writeString(dir.resolve("export"), exported.replace("86400000", "2")));

        await("both ends", () -> kestrel("status").out().contains("0 pending, 1 committed, 0 dropped, 1 declined"));
        assertThat(logOfEveryNode()).hasSize(4);
        assertThat(committed(client().append(Append.of(Event.of("SeatSold", "seat:A1"))
                                .withKey("order-1")))
                        .duplicate())
                .isTrue();
    }

    /** The source's timestamps ran an hour ahead of measured time under the first hold, and years have passed since the second. */
    @Test
    void anImportCountsOnlyTheTimeThatItsSourceMeasured() throws IOException {
        long untilMillis = Instant.parse("2024-05-17T10:30:00Z").toEpochMilli();
        byte[] key = {'e', 0};
        byte[] value = ByteBuffer.allocate(24)
                .putLong(3_600_000)
                .putLong(untilMillis)
                .putLong(1)
                .array();
        Path source = Files.writeString(dir.resolve("source"), """
                {"type":"Held","timestamp":"2024-05-17T09:30:00Z","key":"a","followUp":{"afterMillis":1800000,"events":[{"type":"Early"}]}}
                {"row":"%s","value":"%s","format":6,"checksum":"%s"}
                {"type":"Held","timestamp":"2024-05-17T10:30:00Z","key":"b","followUp":{"afterMillis":1800000,"events":[{"type":"Early"}]}}
                {"type":"Held","timestamp":"2024-05-17T10:30:00Z","key":"c","followUp":{"afterMillis":1,"events":[{"type":"Released"}]}}
                """.formatted(
                        Base64.getEncoder().encodeToString(key),
                        Base64.getEncoder().encodeToString(value),
                        RecordFormat.checksumOf(new ControlRecord.RowSet(key, value))));

        foundOn(List.of("--expect=3", "--no-rules"), source);
        committed(client().append(hold("seat:A1", Duration.ofMillis(1))));

        await(
                "both short ones",
                () -> logOfEveryNode().stream()
                                .filter(stored -> stored.event().type().equals("Released"))
                                .count()
                        == 2);
        assertThat(logOfEveryNode()).noneMatch(stored -> stored.event().type().equals("Early"));
    }

    @Test
    void aSourceOfNothingButEndsCanBeImportedAgain() throws IOException {
        Path hold = Files.writeString(dir.resolve("hold"), """
                {"type":"Held","timestamp":"2024-05-17T09:30:00Z","key":"k","followUp":{"afterMillis":1,"events":[{"type":"Released"}]}}
                """);
        Path end = Files.writeString(dir.resolve("end"), """
                {"followUpEnded":1,"outcome":"dropped"}
                """);
        importing(hold);

        String once = importing(end);

        assertThat(importing(end)).contains("with hash").isEqualTo(once);
    }

    @Test
    void aLaterRunSettlesOneThatAnEarlierRunLeftDeclined() throws IOException {
        String declined = """
                {"type":"Held","timestamp":"2024-05-17T09:30:00Z","key":"k","followUp":{"afterMillis":1,"events":[{"type":"Released"}]}}
                {"followUpEnded":1,"outcome":"declined","reason":"by a rule"}
                {"type":"Released","timestamp":"2024-05-17T09:31:00Z"}
                """;
        Path first = Files.writeString(dir.resolve("first"), declined);
        Path whole = Files.writeString(dir.resolve("whole"), declined + """
                {"followUpEnded":1,"outcome":"retried"}
                """);

        foundOn(List.of("--expect=2", "--no-rules"), first, whole, whole);

        assertThat(kestrel("follow-up", "retry", "1").succeeded().out()).contains("An earlier retry");
        assertThat(client().count(Query.ofTypes("Released"))).isEqualTo(1);
    }

    private void foundOn(Path... sources) {
        foundOn(List.of(), sources);
    }

    private void foundOn(List<String> options, Path... sources) {
        cluster = closedAfterwards(LocalCluster.prepare(
                ClusterOptions.in(dir.resolve("imported")).nodes(1).light()));
        for (Path source : sources) {
            List<String> words = new ArrayList<>(List.of(
                    "import",
                    source.toString(),
                    "--data",
                    cluster.node("n1").dataDir().toString()));
            words.addAll(options);
            CommandRun.of(words.toArray(String[]::new)).succeeded();
        }
        cluster.startAll();
        cluster.node("n1").await("an answer", _ -> true);
        kestrel("init").succeeded();
        cluster.awaitReady();
    }

    private String importing(Path source) {
        return CommandRun.of(
                        "import",
                        source.toString(),
                        "--data",
                        dir.resolve("data").toString())
                .succeeded()
                .out();
    }

    private static Append hold(String seat, Duration time) {
        return Append.of(Event.of("Held", seat))
                .followedBy(FollowUp.after(time, Event.of("Released", seat).withData("é"))
                        .unless(Query.tagged(seat)));
    }

    private void awaitTotals(int pending, int committed) {
        KestrelClient client = client();
        await(
                "the follow-ups' ends",
                () -> client.status().details().get("followUps") instanceof Map<?, ?> totals
                        && totals.get("pending") instanceof Number left
                        && left.intValue() == pending
                        && totals.get("committed") instanceof Number fired
                        && fired.intValue() == committed
                        && totals.get("dropped") instanceof Number dropped
                        && dropped.intValue() == 1);
    }
}
