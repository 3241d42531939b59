package io.kestrel.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Buckets that work, though not as the usual ones do. */
class S3StoreTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String LAST_PAGE = "<ListBucketResult><IsTruncated>false</IsTruncated>"
            + "<Contents><Key>ends/7</Key></Contents></ListBucketResult>";

    private final HttpServer server;

    S3StoreTest() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
    }

    @BeforeAll
    static void giveCredentials() {
        System.setProperty("aws.accessKeyId", "KESTRELTESTACCESSKEY");
        System.setProperty("aws.secretAccessKey", "kestrel-test-secret-key");
        System.setProperty("aws.disableEc2Metadata", "true");
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aListingGoesOnAfterPagesThatAreEmpty() throws IOException {
        serve("/bucket", call -> {
            String query = call.getRequestURI().getQuery();
            String page = query.contains("continuation-token=second")
                    ? LAST_PAGE
                    : emptyPage(query.contains("continuation-token=first") ? "second" : "first");
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(page.getBytes(UTF_8));
        });

        try (var store = open(PATIENCE)) {
            assertThat(store.list("ends/", "")).isEqualTo(new ObjectStore.Page(List.of("7"), false));
        }
    }

    @Test
    void aDownloadMayTakeAnyTimeWhileBytesKeepComing() throws IOException {
        Duration silence = Duration.ofSeconds(5);
        int bytes = 60;
        serve("/bucket/slow", call -> {
            call.sendResponseHeaders(206, bytes);
            for (int i = 0; i < bytes; i++) {
                call.getResponseBody().write(i);
                call.getResponseBody().flush();
                LockSupport.parkNanos(silence.toNanos() / 50);
            }
        });
        serve("/bucket/quick", call -> call.sendResponseHeaders(416, -1));
        // Loading the library is silence too.
        try (var store = open(PATIENCE)) {
            assertThat(store.read("quick", 0, 1)).isEmpty();
        }
        var parts = new AtomicInteger();

        try (var store = open(silence)) {
            assertThat(new WatchedStore(store, parts::incrementAndGet).read("slow", 0, bytes))
                    .hasSize(bytes);
        }
        assertThat(parts).hasValueGreaterThan(2);
    }

    private static String emptyPage(String token) {
        return "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>" + token
                + "</NextContinuationToken></ListBucketResult>";
    }

    private void serve(String path, HttpHandler handler) {
        server.createContext(path, call -> {
            try (call) {
                handler.handle(call);
            }
        });
    }

    private S3Store open(Duration longestSilence) {
        var endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return new S3Store(new ArchiveLocation.Bucket("bucket", "", endpoint, null), longestSilence);
    }
}
