package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A Java client's asynchronous appends that share a tag commit in the order of their calls. */
class AppendOrderTest extends RealProcessTest {
    @Test
    void eachGetsTheAnswerThatItWouldGetAlone() {
        start(1);
        AsyncClient client = client().async();
        committed(client.append(Append.of(Event.of("Opened")).withKey("used")).join());
        List<CompletableFuture<AppendResult>> answers = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            Query seat = Query.tagged("seat:" + i);
            Event sold = Event.of("Sold", "show:7", "seat:" + i);
            Append sale = Append.of(sold).onlyIf(Clause.noneEver(seat));
            for (Append append : List.of(
                    sale,
                    Append.of(sold).onlyIf(Clause.noneEver(seat)),
                    Append.of(sold).within(Limit.atMost(2, seat)),
                    Append.of(sold).within(Limit.atMost(2, seat)),
                    sale,
                    Append.of(sold).withKey("used"),
                    Append.of(sold).onlyIf(Clause.noneAfter(seat, Position.of(1L << 40)))))
                answers.add(client.append(append));
            expected.addAll(
                    List.of("Committed", "Conflict", "Committed", "Declined", "Committed", "Invalid", "Invalid"));
        }

        assertThat(answers)
                .map(answer -> answer.join().getClass().getSimpleName())
                .isEqualTo(expected);
        assertThat(client.count(Query.tagged("show:7")).join()).isEqualTo(40);
    }

    @Test
    void eachOfSeveralWithAnAfterBeyondTheHeadIsInvalid() {
        start(1);
        AsyncClient client = client().async();
        Event sold = Event.of("Sold", "show:7");
        for (int burst = 0; burst < 50; burst++) {
            committed(client.append(Append.of(sold)).join());
            List<CompletableFuture<AppendResult>> answers = new ArrayList<>();
            for (int i = 0; i < 8; i++)
                answers.add(client.append(
                        Append.of(sold).onlyIf(Clause.noneAfter(Query.tagged("show:7"), Position.of(1L << 40)))));

            assertThat(answers).map(CompletableFuture::join).hasOnlyElementsOfType(AppendResult.Invalid.class);
        }
    }

    @Test
    void besideLargeAndFailingAppendsAndThroughTheLeadersDeath() {
        start(3);
        List<String> addresses =
                cluster.voters().stream().map(node -> node.spec().grpc()).toList();
        AsyncClient client = closedAfterwards(KestrelClient.builder(cluster.named(addresses))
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
