package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A Java client's asynchronous appends that share a tag commit in the order of their calls. */
class AppendOrderTest extends RealProcessTest {
    @Test
    void besideLargeAndFailingAppendsAndThroughTheLeadersDeath() {
        start(3);
        List<String> addresses =
                cluster.voters().stream().map(node -> node.spec().grpc()).toList();
        AsyncClient client = closedAfterwards(KestrelClient.builder(addresses)
                        .timeout(PATIENCE)
                        .shedExcess(false)
                        .build())
                .async();
        Event change = Event.of("PriceChanged", "show:7");
        var leader = cluster.leader();

        List<CompletableFuture<AppendResult>> answers = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            answers.add(client.append(Append.of(i % 100 == 0 ? change.withData("x".repeat(100_000)) : change)));
            Position after = Position.of(i % 1000 == 50 ? 1L << 40 : 0);
            if (i % 100 == 50) {
                var _ = client.append(Append.of(change).onlyIf(Clause.noneAfter(Query.tagged("show:7"), after)));
            }
        }
        answers.get(200).join();
        leader.kill();

        assertThat(answers.stream().map(answer -> committed(answer.join()).last()))
                .isSorted();
    }
}
