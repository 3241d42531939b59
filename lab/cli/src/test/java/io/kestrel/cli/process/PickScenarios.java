package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.util.List;
import java.util.stream.IntStream;

/** The scenarios of pools and picks. */
abstract class PickScenarios extends ReadScenarios {
    @Scenario
    void picksTheBestNeighboursAndKeepsThemForAResend() {
        connect();
        String prefix = tag("chair:");
        String name = "hall-" + prefix.replaceAll("\\W", "");
        List<String> first = List.of(prefix + "A1", prefix + "A2", prefix + "Ä3");
        List<String> second = List.of(prefix + "B1", prefix + "B2");
        setRule(Rule.onPrefix("chairs", prefix, 1, "Sat").less("Left"));
        pick(name, 2).expect("declined").has("reason", "unknown_pool");
        client.getPool(name).expect("none");
        client.setPool(new Pool(name, "chairs", List.of(first, first)))
                .expect("invalid")
                .has("kind", "MALFORMED");

        client.setPool(new Pool(name, "chairs", List.of(first, second))).expect("changed");
        assertThat(rowsOf(name)).containsExactly(first, second);
        cluster.append(Append.of(Event.of("Sat", first.getFirst())));
        ClientProxy.Fault lost = cluster.proxy.once(ClientProxy.Effect.LOSE_REPLY, fan);
        assertThat(picked(pick(name, 2).key(name).expect("committed"))).isEqualTo(first.subList(1, 3));
        assertThat(lost.nodes()).hasSize(1);
        assertThat(picked(pick(name, 2).expect("committed"))).isEqualTo(second);
        pick(name, 1).expect("declined").has("reason", "noneFits");
        pick(name, 4).expect("declined").has("reason", "rows_too_short");
        pick(name, 0).expect("invalid");

        client.removePool(name).expect("changed");
        client.getPool(name).expect("none");
        assertThat(picked(pick(name, 2).key(name).expect("committed").has("duplicate", true)))
                .isEqualTo(first.subList(1, 3));
        assertThat(cluster.log(Query.tagged(fan))).hasSize(4);
    }

    @Scenario
    void setsAndReadsTheLargestPoolThoughAReplyIsLost() {
        connect();
        String name = "arena-" + tag("").replaceAll("\\W", "");
        List<List<String>> rows = IntStream.range(0, PoolLimits.TAGS / 1000)
                .mapToObj(row -> IntStream.range(0, 1000)
                        .mapToObj(place -> "bench:%s/%03d-%03d".formatted("x".repeat(26), row, place))
                        .toList())
                .toList();
        client.setPool(new Pool(name, "benches", rows)).expect("changed");
        assertThat(rowsOf(name).equals(rows)).isTrue();

        ClientProxy.Fault lost = cluster.proxy.once(ClientProxy.Effect.LOSE_REPLY, name);
        client.removePool(name).expect("changed");
        assertThat(lost.nodes()).hasSize(1);
        client.getPool(name).expect("none");
    }

    private DrivenClient.Command pick(String pool, int count) {
        return client.append(Event.of("Sat", fan).forEachPicked()).with("pick", Pick.of(count, pool));
    }

    private List<List<String>> rowsOf(String pool) {
        return client.getPool(pool)
                .expect("pool")
                .json()
                .get("rows")
                .valueStream()
                .map(PickScenarios::texts)
                .toList();
    }

    private static List<String> picked(DrivenClient.Reply reply) {
        return texts(reply.json().get("picked"));
    }

    private static List<String> texts(JsonNode list) {
        return list.valueStream().map(JsonNode::asText).toList();
    }
}
