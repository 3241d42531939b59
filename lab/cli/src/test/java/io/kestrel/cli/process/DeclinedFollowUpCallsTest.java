package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.Admin;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Declined follow-ups as an operator meets them: by the command line, HTTP and gRPC. */
class DeclinedFollowUpCallsTest extends SecureProcessTest {
    private static final Duration AT_ONCE = Duration.ofMillis(1);
    private static final String CAP = "--tag-prefix fan: --sum --taken Charged --returned Released";
    private static final String CAP_AS_JSON =
            "{\"tagPrefix\":\"fan:\",\"sum\":true,\"taken\":[\"Charged\"],\"returned\":[\"Released\"]}";
    private static final String DECLINED = "/v1/declined-follow-ups";

    @Test
    void everyProtocolGuardsARuleAndSettlesWhatItDeclinesWithinTheTokensRights() {
        startSecure(1);
        String rules = addToken("shop", "rules");
        String mailer = addToken("mailer", "rules", "--append-types", "Mail*");
        hold("A1", Duration.ofDays(1));

        String named = "position 1 (it has no amount for fan:A1)";
        assertThat(type("rule check " + CAP).endedWith(ExitCode.FAILED).out()).contains("follow-up of position 1");
        assertThat(http("POST /v1/admin/check-rule", rules, CAP_AS_JSON)).contains("\"followUps\":[{\"position\":1,");
        assertThat(type("rule set cap " + CAP).endedWith(ExitCode.INVALID).err())
                .contains(named, "--force");
        assertThat(http("PUT /v1/rules/cap", rules, CAP_AS_JSON))
                .startsWith("400")
                .contains(named);
        Admin admin = client().admin();
        assertThatThrownBy(() -> admin.setRule(Rule.onPrefix("cap", "fan:", 0, "Released")))
                .hasMessageContaining("position 1");
        assertThat(admin.rules()).isEmpty();
        assertThat(http("PUT /v1/rules/cap", rules, CAP_AS_JSON.replace("}", ",\"force\":true}")))
                .startsWith("200");

        Stream.of("A2", "A3").forEach(seat -> hold(seat, AT_ONCE));
        awaitTheAlertsMetric(2);
        await("a line in the log", () -> first().output().contains("The follow-up of position 3 was not appended"));
        assertThat(type("status").out()).contains("kestrel follow-up declined");
        assertThat(http("GET " + DECLINED + "?after=2", rules, ""))
                .contains("\"position\":3,", "\"tags\":[\"seat:A3\",\"fan:A3\"]", "\"unsettled\":2")
                .doesNotContain("seat:A2");
        assertThat(http("POST " + DECLINED + "/retry", rules, "{\"position\":2}"))
                .startsWith("412");
        for (String verb : new String[] {"/retry", "/dismiss"})
            assertThat(http("POST " + DECLINED + verb, mailer, "{\"position\":2}"))
                    .startsWith("403");

        admin.removeRule("cap");
        committed(client().append(Append.of(Event.of("Sold", "seat:A2"))));
        assertThat(http("POST " + DECLINED + "/retry", rules, "{\"position\":2}"))
                .startsWith("409")
                .contains("\"overtaken\"", "\"position\":4,", "\"type\":\"Sold\"");
        assertThat(http("POST " + DECLINED + "/retry", rules, "{\"position\":2,\"force\":true}"))
                .startsWith("200");
        assertThat(http("POST " + DECLINED + "/dismiss", rules, "{\"position\":3}"))
                .contains("\"dismissed\"");

        awaitTheAlertsMetric(0);
        assertThat(logOfEveryNode().getLast().writer()).isEqualTo("admin");
        assertThat(first().output())
                .contains("POST " + DECLINED + "/retry by token 'shop' at 127.0.0.1: {\"position\":2,\"force\":true}");
    }

    @Test
    void anImportKnowsWhichAreSettled() throws IOException {
        start(1);
        type("rule set cap --force " + CAP).succeeded();
        Stream.of("A1", "A2", "A3", "A4").forEach(seat -> hold(seat, AT_ONCE));
        await("their ends", () -> type("follow-up declined").out().lines().count() == 4);
        type("follow-up retry 1").endedWith(ExitCode.DECLINED);
        type("rule remove cap").succeeded();
        type("follow-up retry 1").succeeded();
        type("follow-up dismiss 2").succeeded();
        committed(client().append(Append.of(Event.of("Sold", "seat:A4"))));
        String exported = type("read --export").succeeded().out();
        Path source = Files.writeString(dir.resolve("export"), exported);
        cluster.killAllAndLoseSeals();

        cluster = closedAfterwards(LocalCluster.prepare(
                ClusterOptions.in(dir.resolve("imported")).nodes(1).light()));
        CommandRun.of(
                        "import",
                        source.toString(),
                        "--data",
                        cluster.node("n1").dataDir().toString())
                .succeeded();
        cluster.startAll();
        cluster.node("n1").await("an answer", _ -> true);
        type("init").succeeded();
        cluster.awaitReady();

        assertThat(type("read --export").succeeded().out()).isEqualTo(exported);
        assertThat(type("follow-up retry 1 --force").succeeded().out()).contains("An earlier retry");
        type("follow-up retry 2 --force").endedWith(ExitCode.CONFLICT);
        type("follow-up retry --all --force").endedWith(ExitCode.INVALID);
        assertThat(type("follow-up retry --all").endedWith(ExitCode.CONFLICT).out())
                .contains("Position 3: It is committed", "seat:A4: Sold at 6");
        type("follow-up dismiss --all").succeeded();
        assertThat(client().admin().declinedFollowUps(Position.START).unsettled())
                .isZero();
        assertThat(client().count(Query.ofTypes("Released"))).isEqualTo(2);
        type("verify").succeeded();
    }

    private void awaitTheAlertsMetric(int value) {
        assertThat(Guide.read(Path.of("../../deploy/alerts.yml")))
                .contains(
                        "expr: max by (job) (kestrel_follow_ups_unsettled and on (job, instance) kestrel_has_leader == 1) > 0");
        String token = secrets().secret(Grant.METRICS);
        await("the metric", () -> http("GET /metrics", token, "").contains("\nkestrel_follow_ups_unsettled " + value));
    }

    private void hold(String seat, Duration time) {
        committed(client().append(Append.of(Event.of("Held", "seat:" + seat))
                .followedBy(FollowUp.after(time, Event.of("Released", "seat:" + seat, "fan:" + seat)))));
    }

    private CommandRun type(String command) {
        return kestrel(command.split(" "));
    }

    private String http(String route, String token, String body) {
        HttpResponse<String> answer = https(route, token, body, HttpResponse.BodyHandlers.ofString());
        return answer.statusCode() + " " + answer.body();
    }
}
