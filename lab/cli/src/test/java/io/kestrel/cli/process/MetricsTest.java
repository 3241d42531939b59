package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.ViewReport;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricsTest extends RealProcessTest {
    @Test
    void eachAnswerIsCountedOnceWhereItsClientIs() throws IOException {
        start(3);
        LocalNode follower = cluster.followers().getFirst();
        Append first = sale("A1", "ada").withKey("order-1");
        Stream.of(first, first, sale("A1", "bo"), sale("A1", "cy")).forEach(at(follower)::settle);
        at(follower).wholeLog();

        await("the answers to be counted", () -> {
            Map<String, Double> figures = scrape(follower);
            // The first may be a duplicate too, if a busy machine made its first attempt Unknown.
            return appends(figures, "committed") + appends(figures, "duplicate") == 2
                    && appends(figures, "duplicate") >= 1
                    && appends(figures, "conflict") == 2
                    && figures.getOrDefault("kestrel_append_duration_seconds_count", 0.0) >= 4
                    && figures.getOrDefault("kestrel_reads_total{outcome=\"answered\"}", 0.0) == 1;
        });
        assertThat(scrape(follower))
                .containsEntry("kestrel_head_position", 1.0)
                .containsEntry("kestrel_ready", 1.0)
                .containsEntry("kestrel_voters", 3.0);
        for (LocalNode other : cluster.allBut(follower))
            assertThat(appends(scrape(other), "conflict")).isZero();
        assertThat(stagesPassedOn(cluster.nodes()))
                .contains("gateway", "resolve", "bundle", "upstream", "queue", "batch", "replicate", "answer");
        for (String name : List.of(
                "kestrel_log_sync_seconds_count",
                "kestrel_peer_round_trip_seconds_count",
                "kestrel_thread_seconds_total{state=\"running\",thread=\"commit\"}"))
            assertThat(cluster.nodes()).as(name).anyMatch(node -> scrape(node).getOrDefault(name, 0.0) > 0);

        client().admin().setRule(Rule.onPrefix("sold-out", "seat:", 0, "SeatSold"));
        at(follower).settle(sale("A2", "ada"));
        await("the Declined to be counted", () -> appends(scrape(follower), "declined") == 1);
        assertThat(scrape(cluster.leader()))
                .containsEntry("kestrel_rules", 1.0)
                .containsKey("kestrel_rule_declines_total{rule=\"sold-out\"}");

        await("a view's report to show", () -> {
            client().admin()
                    .reportView(new ViewReport("seats", 2, ViewReport.State.LIVE, Position.START, 7, 0, 1, 0, ""));
            return scrape(follower).getOrDefault("kestrel_view_lag_events{version=\"2\",view=\"seats\"}", 0.0) == 7;
        });

        client().consumers().put(ConsumerDefinition.of("mail", Query.ALL));
        await(
                "a consumer's lag to show",
                () -> scrape(follower).getOrDefault("kestrel_consumer_lag_events{consumer=\"mail\"}", 0.0) > 0);

        List<String> served = Stream.of(follower, cluster.leader())
                .flatMap(node -> scrape(node).keySet().stream())
                .map(sample -> sample.replaceFirst("\\{.*", ""))
                .toList();
        for (String file : List.of("../../deploy/alerts.yml", "../../docs/monitoring.md")) {
            assertThat(Pattern.compile("kestrel_\\w+")
                            .matcher(Files.readString(Path.of(file)))
                            .results()
                            .map(MatchResult::group))
                    .as("the metrics named in %s", file)
                    .isNotEmpty()
                    .isSubsetOf(served);
        }

        cluster.allBut(follower).forEach(LocalNode::kill);
        await("the loss of the leader to show", () -> scrape(follower).getOrDefault("kestrel_has_leader", 1.0) == 0);
        await(
                "its old figures to go",
                () -> !scrape(follower).containsKey("kestrel_consumer_lag_events{consumer=\"mail\"}"));
    }

    private static List<String> stagesPassedOn(List<LocalNode> nodes) {
        return nodes.stream()
                .flatMap(node -> scrape(node).entrySet().stream())
                .filter(figure ->
                        figure.getKey().startsWith("kestrel_append_stage_seconds_count") && figure.getValue() > 0)
                .map(figure -> figure.getKey().split("\"")[1])
                .toList();
    }

    private static double appends(Map<String, Double> figures, String answer) {
        return Objects.requireNonNull(figures.get("kestrel_appends_total{answer=\"" + answer + "\"}"));
    }

    private static Map<String, Double> scrape(LocalNode node) {
        try (HttpClient http = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(
                            URI.create("http://" + node.spec().http() + "/metrics"))
                    .timeout(PATIENCE)
                    .build();
            Map<String, Double> figures = new TreeMap<>();
            http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join()
                    .body()
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .forEach(line -> {
                        int space = line.lastIndexOf(' ');
                        figures.put(line.substring(0, space), Double.valueOf(line.substring(space + 1)));
                    });
            return figures;
        }
    }
}
