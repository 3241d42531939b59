package io.kestrel.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Query;
import io.kestrel.views.View;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

class HealthReportTest {
    @Test
    void aViewIsNotUpBeforeTheClusterHasAnswered(@TempDir Path folder) throws Exception {
        View seats =
                View.named("seats", Query.ALL).lease(Duration.ofMillis(200)).onEvent((_, _) -> {});
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
                KestrelClient client = KestrelClient.connect("127.0.0.1:" + silent.getLocalPort())) {
            var database = new DriverManagerDataSource("jdbc:sqlite:" + folder.resolve("views.db"));
            KestrelViews views = new KestrelViews(client, List.of(seats), database);
            views.start();
            try {
                assertThat(HealthReport.ofViews(views).status()).isEqualTo("UNKNOWN");
            } finally {
                views.stop();
            }
        }
    }
}
