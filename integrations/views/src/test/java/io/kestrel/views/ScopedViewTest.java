package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Scope;
import io.kestrel.gateway.access.TypeSet;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ScopedViewTest {
    @Test
    void aTokenThatReadsOnlyTheViewsTypesIsEnough(@TempDir Path dir) throws Exception {
        try (LocalCluster nodes = LocalCluster.start(
                        ClusterOptions.in(dir.resolve("nodes")).nodes(1).light().secure(true));
                KestrelClient admin = KestrelClient.builder(nodes.addressList())
                        .credentials(nodes.credentials())
                        .timeout(PATIENCE)
                        .build();
                KestrelClient warehouse = readerOfSales(nodes);
                TestDatabase database = TestDatabase.at("jdbc:sqlite:" + dir.resolve("views.db"))) {
            eventually().ignoreExceptions().until(() -> warehouse.status().ready());
            admin.append(Append.of(Event.of("SeatSold", "seat:A1"), Event.of("CardCharged")));
            var isBroken = new AtomicBoolean(true);

            try (RunningView view = View.named("seats", Query.ofTypes("SeatSold"))
                    .table("seats", "seat VARCHAR")
                    .onFailure(ViewFixture.QUICK_PARK)
                    .onEvent((event, sql) -> {
                        if (isBroken.get()) throw new IllegalStateException("not yet");
                        sql.update("INSERT INTO {seats} VALUES (?)", event.tagValue("seat:"));
                    })
                    .start(warehouse, database.pool())) {
                eventually()
                        .untilAsserted(() -> assertThat(view.status())
                                .returns(1L, ViewStatus::parked)
                                .returns(Position.of(2), ViewStatus::head));
                isBroken.set(false);

                assertThat(view.retryParked()).isOne();
                assertThat(view.switchOver(PATIENCE)).isTrue();
                assertThat(database.select("SELECT seat FROM seats")).containsExactly("A1");
            }
        }
    }

    private static KestrelClient readerOfSales(LocalCluster nodes) {
        Secrets secrets = nodes.secrets().orElseThrow();
        var scope = new Scope(TypeSet.ALL, TypeSet.of(List.of("SeatSold")), Scope.ANY_RATE);
        return KestrelClient.builder(nodes.addressList())
                .tls(secrets.authority())
                .token(secrets.tokens().add("warehouse", Grant.READ, scope).orElseThrow())
                .timeout(PATIENCE)
                .build();
    }
}
