package io.kestrel.boot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import io.kestrel.client.KestrelClient;
import io.kestrel.junit.EmbeddedKestrel;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.spring.KestrelViews;
import io.kestrel.views.View;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.Version;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.TestConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.test.annotation.DirtiesContext;
import org.springframework.test.context.DynamicPropertyRegistrar;
import org.springframework.test.context.DynamicPropertyRegistry;
import org.springframework.test.context.DynamicPropertySource;
import org.springframework.transaction.support.TransactionTemplate;

/** A whole application, whose web server runs on its own Netty, against a real node. */
@Tag("slow")
@DirtiesContext
@SpringBootTest(
        webEnvironment = SpringBootTest.WebEnvironment.RANDOM_PORT,
        properties = {
            "kestrel.timeout=2m",
            "server.address=127.0.0.1",
            "management.endpoint.health.show-details=always",
            "logging.level.root=error",
            "spring.main.banner-mode=off"
        })
class TicketsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final AtomicInteger attempts = new AtomicInteger();

    /** A new file for each context, since each has a new log. */
    @DynamicPropertySource
    static void database(DynamicPropertyRegistry properties) throws IOException {
        Path file = Files.createTempDirectory(Path.of("target"), "views").resolve("views.db");
        properties.add("spring.datasource.url", () -> "jdbc:sqlite:" + file);
    }

    @TestConfiguration
    static class Node {
        @Bean
        EmbeddedKestrel node() {
            return EmbeddedKestrel.start();
        }

        @Bean
        DynamicPropertyRegistrar address(EmbeddedKestrel node) {
            return properties -> properties.add("kestrel.connect", node::grpcAddress);
        }
    }

    @TestConfiguration
    static class FailingViews {
        /** It writes in two of Spring's ways, and fails after that, first openly and then by a failure that it hides. */
        @Bean
        View scans(JdbcTemplate jdbc, TransactionTemplate transactions) {
            return View.named("scans", Query.ofTypes("Scanned"))
                    .table("scans", "attempt INT")
                    .onEvent((event, sql) -> {
                        int attempt = attempts.incrementAndGet();
                        String insert = "INSERT INTO " + sql.table("scans") + " VALUES (?)";
                        jdbc.update(insert, attempt);
                        transactions.executeWithoutResult(transaction -> {
                            jdbc.update(insert, attempt);
                            if (attempt == 2) transaction.setRollbackOnly();
                        });
                        if (attempt == 1) throw new IllegalStateException("the first attempt fails");
                    });
        }
    }

    @Autowired
    Tickets.BoxOffice boxOffice;

    @Autowired
    KestrelClient kestrel;

    @Autowired
    KestrelViews views;

    @Autowired
    JdbcTemplate jdbc;

    @Autowired
    MeterRegistry meters;

    @Value("${local.server.port}")
    int port;

    @Test
    void theLibrariesAreTheApplicationsAndNotKestrels() {
        String boot = SpringBootVersion.getVersion().substring(0, 1);

        assertThat(Path.of("").toAbsolutePath()).hasFileName("spring-boot" + boot);
        assertThat(Version.identify().get("netty-common").artifactVersion())
                .startsWith(boot.equals("3") ? "4.1." : "4.2.");
        assertThat(System.getProperty("java.class.path"))
                .contains("protobuf-java-3.")
                .doesNotContain("grpc");
    }

    @Test
    void aSeatIsSoldOnceAndItsBuyerSeesItInTheView() throws InterruptedException {
        assertThat(boxOffice.buy("A1", "ada")).containsExactly("A1");
        assertThatIllegalStateException()
                .isThrownBy(() -> boxOffice.buy("A1", "bo"))
                .withMessageContaining("taken");
        assertThat(meters.get("kestrel.client.appends").functionCounter().count())
                .isPositive();
    }

    @Test
    void whatAHandlerWritesThroughSpringCommitsOnlyWithTheCheckpoint() throws InterruptedException {
        kestrel.append(Append.of(Event.of("Scanned")));

        assertThat(views.get("scans").await(kestrel.lastSeen(), PATIENCE)).isTrue();
        assertThat(jdbc.queryForList("SELECT attempt FROM scans", Integer.class))
                .containsExactly(3, 3);
    }

    /** Spring 7 does this to every cached test context. */
    @Test
    void viewsCarryOnAfterARestart() throws InterruptedException {
        views.stop();
        assertThat(views.all()).isEmpty();
        views.start();

        assertThat(boxOffice.buy("B1", "cy")).containsExactly("B1");
    }

    @Test
    @DirtiesContext
    void healthAndMetricsShowAViewThatHasStopped() {
        await().atMost(PATIENCE).until(() -> health("").statusCode() == 200);
        assertThat(health("").body()).contains("\"kestrel\"", "\"head\"", "\"seats/1\"");
        assertThat(gauge("stopped")).isZero();

        kestrel.append(Append.of(Event.of("SeatSold").withData("no JSON")));

        await().atMost(PATIENCE).until(() -> health("/kestrelViews").statusCode() == 503);
        await().atMost(PATIENCE).until(() -> gauge("stopped") == 1 && gauge("lag.events") == 1 && gauge("lag") > 0);
        await().atMost(PATIENCE).until(() -> health("/kestrelViews").body().contains("Unrecognized token"));
        await().atMost(PATIENCE).until(() -> health("/kestrel").statusCode() == 200);
    }

    @Test
    void theGuideShowsThisCode() throws IOException {
        Path sources = Path.of("../spring-boot3/src/test/java/io/kestrel/boot");
        String code = Files.readString(sources.resolve("Tickets.java"))
                + Files.readString(sources.resolve("TicketsTest.java"))
                + Files.readString(sources.resolve("../listener/ListenerTest.java"));
        String[] examples =
                Files.readString(Path.of("../../integrations/spring/README.md")).split("```java\n");

        assertThat(examples).hasSizeGreaterThan(1);
        for (int i = 1; i < examples.length; i++)
            assertThat(code).containsIgnoringWhitespaces(examples[i].split("```")[0]);
    }

    private double gauge(String name) {
        return meters.get("kestrel.client.view." + name)
                .tags("view", "seats")
                .gauge()
                .value();
    }

    private HttpResponse<String> health(String part) {
        URI uri = URI.create("http://127.0.0.1:" + port + "/actuator/health" + part);
        return HttpClient.newHttpClient()
                .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }
}
