package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.TopReport;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TopTest extends SecureProcessTest {
    @Test
    void anyNodeAddsUpTheClientsOfAllAndNamesOneThatIsSilent() {
        start(options(3).replicas(1));
        for (LocalNode node : cluster.nodes()) {
            Direct direct = at(node);
            keep(() -> direct.tryOnce(Append.of(Event.of("Viewed", "show:7", "via:" + node.id()))));
        }
        KestrelClient client = client();
        await("every node's appends to show", () -> client.admin().top().tags().size() == 5);

        List<TopReport.Tag> tags = client.admin().top().tags();
        assertThat(tags.stream()
                        .mapToLong(tag -> tag.tag().equals("show:7") ? tag.eventsPerSecond() : -tag.eventsPerSecond())
                        .sum())
                .as("the show's events, less those of each node, in %s", tags)
                .isZero();

        LocalNode dead = cluster.followers().getFirst();
        dead.kill();
        assertThat(kestrel("top", "--limit", "0").err()).contains("--limit must be from 1 to 50");
        await(
                "the others' appends to show",
                () -> kestrel("top")
                        .succeeded()
                        .out()
                        .matches("(?s)TOKEN.*\\(none\\) +[1-9].*show:7 +[1-9].*No answer from " + dead.id()
                                + "\\.\\s*"));
    }

    @Test
    void callsOfEachProtocolCountForTheirTokenAndOnlyAReaderSeesThem() {
        startSecure(1);
        String mail = newToken("mail", Grant.READ);
        String shop = newToken("shop", Grant.APPEND);
        String scraper = newToken("scraper", Grant.METRICS);
        KestrelClient reader = clientWith(() -> mail);
        keep(() -> reader.count(Query.tagged("by:grpc")));
        keep(() -> post("/v1/read", mail, "{'query':{'items':[{'tags':['by:http']}]}}"));
        keep(() -> post("/v1/append", shop, "{'events':[{'type':'Viewed','tags':['show:7']}]}"));

        await("all three to show", () -> {
            TopReport report = reader.admin().top();
            assertThat(report.tokens())
                    .allMatch(token -> token.name().equals(token.appendsPerSecond() > 0 ? "shop" : "mail"));
            assertThat(report.tags())
                    .allMatch(tag -> tag.tag().startsWith(tag.eventsPerSecond() > 0 ? "show:" : "by:"));
            return report.tokens().size() == 2 && report.tags().size() == 3;
        });

        assertThat(statusOf("GET /v1/top", mail)).isEqualTo(200);
        assertThat(statusOf("GET /v1/top", scraper)).isEqualTo(403);
        assertThat(statusOf("GET /v1/top", null)).isEqualTo(401);
        var stub = AdminGrpc.newBlockingStub(channel(scraper));
        assertThatThrownBy(() -> stub.top(AdminWire.TopRequest.getDefaultInstance()))
                .hasMessageContaining("PERMISSION_DENIED");
    }

    @Test
    void theConsoleShowsThemAsText() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        start(1);
        KestrelClient client = client();
        keep(() -> client.append(Append.of(Event.of("Viewed", "<b>show"))));

        browser.open("http://" + first().spec().http());
        browser.awaitText("#top-tags tr", "<b>show\\s+[1-9][\\d,]*\\s+0");
        browser.awaitText("#top-tokens tr", "\\(none\\)\\s+[1-9].*");
        assertThat(browser.errors()).isEmpty();
    }

    private void keep(Runnable calling) {
        var _ = closedAfterwards(Executors.newSingleThreadScheduledExecutor())
                .scheduleWithFixedDelay(calling, 0, 20, TimeUnit.MILLISECONDS);
    }

    private void post(String path, String token, String json) {
        https("POST " + path, token, json.replace('\'', '"'), HttpResponse.BodyHandlers.discarding());
    }

    private String newToken(String name, Grant grant) {
        String secret = secrets().tokens().add(name, grant).orElseThrow();
        await("the token " + name + " to be known", () -> statusOf("GET /metrics", secret) == 200);
        return secret;
    }
}
