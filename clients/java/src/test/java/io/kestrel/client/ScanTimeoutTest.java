package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ScanTimeoutTest {
    /** With its thread held up the client can suspect no node, so nothing but the timeout can end the wait. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aScanGivesUpAtItsTimeoutWhateverTheClientsThreadDoes() {
        try (FakeCluster cluster = new FakeCluster(1)) {
            cluster.log.add(Event.of("E"));
            KestrelClient client = cluster.connectAndSettle();
            CompletableFuture<Void> released = new CompletableFuture<>();
            client.async().executor().execute(released::join);

            assertThatThrownBy(() -> client.withTimeout(Duration.ofMillis(100))
                            .scan(Selection.events(Query.ALL), Consistency.FRESH))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("within 100 ms");

            released.complete(null);
            assertThat(client.scan(Selection.events(Query.ALL), Consistency.FRESH))
                    .hasSize(1);
        }
    }
}
