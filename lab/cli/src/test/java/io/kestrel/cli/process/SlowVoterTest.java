package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.cli.torture.TorturedNode;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.lab.net.Throttle;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Promise 15 on real processes, as an operator sees it. Each fault is severe enough to stand out on full cores. */
class SlowVoterTest extends RealProcessTest {
    private final HttpClient http = closedAfterwards(HttpClient.newHttpClient());

    @Test
    void aLeaderWithASlowDiskLinkOrProcessorIsLeftAndNamedEverywhere() throws IOException {
        Browser browser = closedAfterwards(new Browser());
        FaultyNetwork network = closedAfterwards(new FaultyNetwork());
        var history = closedAfterwards(new HistoryWriter(dir.resolve("history")));
        start(options(3)
                .customise(spec -> Machine.install(PeerProxy.behindAProxy(spec, network), true)
                        .withMainClass(TorturedNode.class.getName())));
        Buyers buyers = startBuyers();

        LocalNode first = cluster.leader();
        var machine = new Machine(first, history);
        machine.afflict(Ailment.SLOW, controls -> controls.withSyncMillis(400));
        awaitBlamed(first, "disk", browser);
        machine.cure(Ailment.SLOW);
        browser.awaitText("#health", "healthy");

        LocalNode second = cluster.leader();
        int place = second.spec().number() - 1;
        var delay = network.disturb((from, to) -> from == place || to == place, Link.delayed(150));
        awaitBlamed(second, "link", browser);
        delay.mend();
        browser.awaitText("#health", "healthy");

        LocalNode third = cluster.leader();
        try (var _ = new Throttle(third::pause, third::resume, Duration.ofMillis(300), Duration.ofMillis(100))) {
            awaitBlamed(third, "processor", browser);
        }
        await("it to take clients again", () -> get(third, "/readyz").statusCode() == 200);

        assertThat(browser.errors()).isEmpty();
        audit(buyers);
    }

    private void awaitBlamed(LocalNode sick, String part, Browser browser) throws IOException {
        long beganNanos = System.nanoTime();
        LocalNode witness = cluster.allBut(sick).getFirst();
        browser.open("http://" + witness.spec().http());
        browser.awaitText("#health", sick.id() + " has a slow " + part);
        System.out.printf("The console named the %s after %d ms%n", part, (System.nanoTime() - beganNanos) / 1_000_000);
        browser.awaitText("#members tr", "(?s)" + sick.id() + ".*follower.*its " + part + " is slow");
        browser.saveScreenshot("console-slow-" + part);

        String series = "kestrel_slow_voter{part=\"%s\",voter=\"%s\"} 1".formatted(part, sick.id());
        await(series, () -> get(witness, "/metrics").body().contains(series));
        await("the status to name it", () -> kestrel("status").out().contains("its " + part + " is slow"));
        await("load balancers to be turned away", () -> get(sick, "/readyz").statusCode() == 503);
    }

    private HttpResponse<String> get(LocalNode node, String path) {
        var request = HttpRequest.newBuilder(URI.create("http://" + node.spec().http() + path));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }
}
