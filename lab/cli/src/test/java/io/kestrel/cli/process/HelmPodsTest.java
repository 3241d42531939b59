package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.process.Kubelet.Pod;
import io.kestrel.gateway.access.Grant;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.TestCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/** The chart's rendered commands, as processes whose addresses change. */
@SuppressWarnings("NullAway.Init")
class HelmPodsTest extends RealProcessTest {
    private static final String VOTER = "tickets-voter";
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Answer(int status, JsonNode body) {}

    private final Map<Long, String> soldAt = new ConcurrentSkipListMap<>();
    private final AtomicInteger purchases = new AtomicInteger();
    private volatile boolean selling = true;
    private Secrets secrets;
    private Kubelet kubelet;
    private HttpClient http;
    private String ports;

    @RegisterExtension
    final TestExecutionExceptionHandler showLogs = (_, failure) -> {
        throw new AssertionError(kubelet.logs(), failure);
    };

    @BeforeEach
    void makeSecrets() throws IOException {
        Chart.skipUnlessThereAreTools();
        secrets = new Secrets(dir.resolve("secrets"));
        // The pods' addresses are only for this JVM, which cannot look their names up.
        String hosts = "nodes=*.tickets-nodes.shop.svc.cluster.local,"
                + IntStream.range(0, 6).mapToObj(HelmPodsTest::address).collect(Collectors.joining(","));
        CommandRun.of(
                        "certs",
                        "--cluster=tickets",
                        "--out=" + secrets.dir(),
                        "--voter",
                        hosts,
                        "--replica",
                        hosts.replaceFirst("nodes=", "replicas="))
                .succeeded();
        kubelet = closedAfterwards(new Kubelet(
                dir.resolve("pods"),
                Map.of(
                        "tickets-tls",
                        Map.of(
                                "tls.crt",
                                file("nodes/node.pem"),
                                "tls.key",
                                file("nodes/node.key"),
                                "ca.crt",
                                file("ca.pem")),
                        "tickets-replicas-tls",
                        Map.of(
                                "tls.crt",
                                file("replicas/node.pem"),
                                "tls.key",
                                file("replicas/node.key"),
                                "ca.crt",
                                file("ca.pem")),
                        "tickets-tokens",
                        Map.of("tokens", file("tokens")),
                        "bucket",
                        Map.of(
                                "AWS_ACCESS_KEY_ID",
                                TestCredentials.ACCESS_KEY,
                                "AWS_SECRET_ACCESS_KEY",
                                TestCredentials.SECRET_KEY,
                                "AWS_REGION",
                                "us-east-1",
                                "AWS_EC2_METADATA_DISABLED",
                                "true"))));
        http = HttpClient.newBuilder()
                .sslContext(secrets.trust())
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        closedAfterwards(http::shutdownNow);
        closedAfterwards(() -> selling = false);
        ports = ",ports.grpc=%d,ports.http=%d,ports.peer=%d".formatted(claimPort(), claimPort(), claimPort());
    }

    @Test
    void salesGoOnWhileEveryPodTakesAnothersAddressAndTheArchiveRestoresThem() throws IOException {
        FaultyBucket bucket = closedAfterwards(new FaultyBucket(dir.resolve("bucket"), 0));
        String values = Chart.SECURE + ports
                + ",voters.count=3,archive.secretName=bucket,tls.replicasSecretName=tickets-replicas-tls";
        Chart chart = Chart.with(values
                + ",replicas.count=1,replicas.keepLocal=7d,voters.extraArgs={--archive-interval-ms=500},archive.url="
                + bucket.location());
        List<Pod> voters = new ArrayList<>();
        for (int i = 0; i < 3; i++) voters.add(kubelet.schedule(chart, VOTER, i, address(i + 1), "zone-" + i));
        Pod replica = kubelet.schedule(chart, "tickets-replica", 0, address(4), "");
        found(voters.getFirst());
        assertThat(ask(voters.getFirst(), "/v1/status", "")
                        .body
                        .at("/details/seal")
                        .toString())
                .contains("/dev/shm/kestrel-pods-");
        List<CompletableFuture<Void>> buyers = IntStream.range(0, 8)
                .mapToObj(_ -> CompletableFuture.runAsync(this::keepBuying, Thread::startVirtualThread))
                .toList();

        // An update. Each pod loses its seal, and gets the address that the one before has given up.
        for (int i = 0; i < 3; i++) {
            voters.get(i).delete();
            awaitMoreSales();
            voters.set(i, kubelet.schedule(chart, VOTER, i, address(i), "zone-" + i));
            awaitAll("readinessProbe");
        }
        replica.delete();
        kubelet.schedule(chart, "tickets-replica", 0, address(3), "");

        // With one voter away, only its seal lets a restarted one count.
        voters.get(2).delete();
        voters.get(1).crashAndRestartContainer();
        awaitMoreSales();
        kubelet.schedule(chart, VOTER, 2, address(5), "zone-2");
        awaitAll("readinessProbe");
        selling = false;
        buyers.forEach(CompletableFuture::join);

        assertEveryPodHasTheSalesAndNoOthers();
        assertThat(ask(voters.getFirst(), "/v1/status", "")
                        .body
                        .at("/details/zones/voters")
                        .fieldNames())
                .toIterable()
                .containsOnly("zone-0", "zone-1", "zone-2");
        await(
                "the archive",
                () -> ask(voters.getFirst(), "/v1/status", "")
                                .body
                                .at("/details/archive/position")
                                .asInt()
                        == soldAt.size());

        for (Pod pod : kubelet.pods()) pod.delete();
        Folders.delete(dir.resolve("pods/" + VOTER + "-0"));
        Pod idle = kubelet.schedule(Chart.with(values + ",voters.count=1,idle=true"), VOTER, 0, address(0), "");
        idle.exec(
                dir,
                "kestrel restore '" + bucket.location() + "' --data /var/lib/kestrel/data --parent-dead --keep-rules");
        idle.delete();
        found(kubelet.schedule(Chart.with(values + ",voters.count=1"), VOTER, 0, address(1), ""));
        assertEveryPodHasTheSalesAndNoOthers();
    }

    @Test
    void threeInsecureVotersGrowToFive() throws IOException {
        String values = "image=kestrel:1,insecure=true" + ports;
        Chart three = Chart.with(values + ",voters.count=3");
        Chart five = Chart.with(values);
        for (int i = 0; i < 3; i++) kubelet.schedule(three, VOTER, i, address(i), "");
        Pod first = kubelet.pods().getFirst();
        awaitAll("startupProbe");
        first.exec(dir, "kestrel init && kestrel append SeatSold --tag seat:A1");

        for (int i = 3; i < 5; i++) kubelet.schedule(five, VOTER, i, address(i), "");
        awaitAll("startupProbe");
        String peerPort = ports.substring(ports.lastIndexOf('=') + 1);
        for (String id : List.of(VOTER + "-3", VOTER + "-4"))
            first.exec(
                    dir,
                    "kestrel member add %s %s.tickets-nodes.shop.svc.cluster.local:%s".formatted(id, id, peerPort));
        first.delete();
        Pod updated = kubelet.schedule(five, VOTER, 0, address(5), "");

        awaitAll("readinessProbe");
        assertThat(ask(updated, "/v1/status", "").body.path("members")).hasSize(5);
        assertThat(ask(updated, "/v1/count", "{}").body.path("count").asInt()).isOne();
    }

    @Test
    void aSpareTakesAVotersPlaceAndThatPodReturnsAsTheNextSpare() throws IOException {
        String values = "image=kestrel:1,insecure=true,zones=0,voters.count=3,spares.count=1" + ports;
        Chart chart = Chart.with(values + ",spares.replaceAfterSeconds=600");
        List<Pod> pods = new ArrayList<>();
        for (int i = 0; i < 4; i++) pods.add(kubelet.schedule(chart, VOTER, i, address(i), ""));
        Pod first = pods.getFirst();
        awaitAll("startupProbe");
        first.exec(dir, "kestrel init && kestrel append SeatSold --tag seat:A1");
        awaitAll("readinessProbe");

        pods.get(2).delete();
        String peer = "tickets-nodes.shop.svc.cluster.local:" + ports.substring(ports.lastIndexOf('=') + 1);
        first.exec(dir, "kestrel member replace %1$s-2 %1$s-3 %1$s-3.%2$s".formatted(VOTER, peer));
        Folders.delete(dir.resolve("pods/" + VOTER + "-2"));
        Pod reborn =
                kubelet.schedule(Chart.with(values + ",spares.newIds.tickets-voter-2=n5"), VOTER, 2, address(4), "");

        awaitAll("readinessProbe");
        assertThat(ask(reborn, "/v1/count", "{}").body.path("count").asInt()).isOne();
        await("the next spare", () -> {
            JsonNode spares = ask(first, "/v1/status", "").body.at("/details/spares");
            return spares.at("/nodes/0/id").asText().equals("n5")
                    && spares.at("/nodes/0/state").asText().equals("ready")
                    && spares.path("replaceAfterSeconds").asInt() == 600;
        });
    }

    private void found(Pod voter) {
        awaitAll("startupProbe");
        awaitAll("livenessProbe");
        assertThat(send(HttpRequest.newBuilder(URI.create(voter.urlOf("readinessProbe")))).status)
                .isEqualTo(503);
        // Through a pipe, as kubectl passes it.
        voter.exec(dir, "cat secrets/admin.token | kestrel init --token-file /dev/stdin");
        awaitAll("readinessProbe");
    }

    private void assertEveryPodHasTheSalesAndNoOthers() {
        assertThat(soldAt.values()).doesNotHaveDuplicates();
        for (Pod pod : kubelet.pods()) {
            Map<Long, String> log = new ConcurrentSkipListMap<>();
            for (JsonNode page = null; page == null || page.path("truncated").asBoolean(); ) {
                page = ask(pod, "/v1/read", "{\"after\":" + log.size() + "}").body;
                page.path("events")
                        .forEach(event -> log.put(
                                event.path("position").asLong(),
                                event.at("/tags/0").asText()));
            }
            assertThat(log).as(pod.name).isEqualTo(soldAt);
        }
    }

    /** Two rivals for each seat. Each asks any pod, with one key, until it has a final answer. */
    private void keepBuying() {
        while (selling) {
            int purchase = purchases.getAndIncrement();
            String seat = "seat:" + purchase / 2;
            String sale = """
                    {"key":"%d","events":[{"type":"SeatSold","tags":["%s"]}],"condition":[{"query":{"items":[{"tags":["%2$s"]}]}}]}""".formatted(purchase, seat);
            while (!http.isTerminated()) {
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                List<Pod> pods = kubelet.pods();
                Answer answer = ask(pods.get(ThreadLocalRandom.current().nextInt(pods.size())), "/v1/append", sale);
                assertThat(answer.status).as("%s", answer).isIn(0, 200, 409, 503, 504);
                if (answer.status == 200)
                    assertThat(soldAt.put(answer.body.path("first").asLong(), seat))
                            .isNull();
                if (answer.status == 200 || answer.status == 409) break;
            }
        }
    }

    private void awaitMoreSales() {
        int before = soldAt.size();
        await("more sales", () -> soldAt.size() > before + 50);
    }

    private void awaitAll(String probe) {
        for (Pod pod : kubelet.pods())
            await(
                    probe + " of " + pod.name,
                    () -> send(HttpRequest.newBuilder(URI.create(pod.urlOf(probe)))).status == 200);
    }

    /** A GET if the body is empty. */
    private Answer ask(Pod pod, String path, String body) {
        return send(
                HttpRequest.newBuilder(URI.create(pod.urlOf("readinessProbe")).resolve(path))
                        .header("Authorization", "Bearer " + secrets.secret(Grant.APPEND))
                        .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body)));
    }

    /** Its status is 0 if none came. */
    private Answer send(HttpRequest.Builder request) {
        try {
            HttpResponse<String> answer = http.sendAsync(
                            request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString())
                    .join();
            return new Answer(answer.statusCode(), JSON.readTree(answer.body()));
        } catch (CompletionException | IOException _) {
            return new Answer(0, MissingNode.getInstance());
        }
    }

    private String file(String name) {
        return Guide.read(secrets.dir().resolve(name));
    }

    private int claimPort() {
        int port = FreePorts.claim();
        closedAfterwards(() -> FreePorts.release(port));
        return port;
    }

    private static String address(int number) {
        return "127.0.1." + (10 + number);
    }
}
