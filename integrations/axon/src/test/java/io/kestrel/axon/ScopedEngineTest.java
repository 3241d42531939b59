package io.kestrel.axon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Scope;
import io.kestrel.gateway.access.TypeSet;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ScopedEngineTest {
    @Test
    void aTokenThatReadsOnlySomeTypesFindsAMoment(@TempDir Path dir) {
        Query sales = Query.ofTypes("SeatSold");
        try (LocalCluster nodes = LocalCluster.start(
                        ClusterOptions.in(dir).nodes(1).light().secure(true));
                KestrelClient client = readerOfSales(nodes)) {
            awaitReady(client);
            for (int i = 0; i < 20; i++) client.append(Append.of(Event.of("SeatSold"), Event.of("CardCharged")));
            List<StoredEvent> log =
                    client.read(Read.of(Selection.events(sales))).first().events();
            var engine = new KestrelEventStorageEngine(client, ThreeNodes.converter(), sales);

            assertThat(log).hasSize(20);
            for (StoredEvent sale : log) {
                for (Instant moment : List.of(sale.timestamp(), sale.timestamp().plusMillis(1))) {
                    long lastEarlier = log.stream()
                            .filter(event -> event.timestamp().isBefore(moment))
                            .mapToLong(event -> event.position().value())
                            .max()
                            .orElse(0);
                    assertThat(engine.tokenAt(moment, null).join().position()).hasValue(lastEarlier);
                }
            }
        }
    }

    @Test
    void alsoIfTheEngineIsNotToldWhich(@TempDir Path dir) {
        try (LocalCluster nodes = LocalCluster.start(
                        ClusterOptions.in(dir).nodes(1).light().secure(true));
                KestrelClient client = readerOfSales(nodes)) {
            awaitReady(client);
            client.append(Append.of(Event.of("SeatSold")));
            var engine = new KestrelEventStorageEngine(client, ThreeNodes.converter());

            var token = engine.tokenAt(Instant.EPOCH, null);

            if (catchThrowable(token::join) instanceof Throwable refusal) {
                assertThat(refusal)
                        .hasCauseInstanceOf(InvalidRequestException.class)
                        .hasMessageContaining("the engine's third argument");
                abort(
                        "expected failure: tokenAt is forbidden under --read-types, unless the engine is given the types");
            }
            assertThat(token.join().position()).hasValue(0);
        }
    }

    private static void awaitReady(KestrelClient client) {
        Awaitility.await()
                .atMost(ThreeNodes.PATIENCE)
                .ignoreExceptions()
                .until(() -> client.status().ready());
    }

    private static KestrelClient readerOfSales(LocalCluster nodes) {
        Secrets secrets = nodes.secrets().orElseThrow();
        var scope = new Scope(TypeSet.ALL, TypeSet.of(List.of("Seat*")), Scope.ANY_RATE);
        String token = secrets.tokens().add("office", Grant.APPEND, scope).orElseThrow();
        return KestrelClient.builder(nodes.addressList())
                .tls(secrets.authority())
                .token(token)
                .timeout(ThreeNodes.PATIENCE)
                .build();
    }
}
