package io.kestrel.lab.bench.interfaces;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.check.PoolModel;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Rule;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A pick of the best seats together, from a pool that has room. Its answer is the position of its last event, and then the tags. */
final class Seating implements Operation<Seating.Order> {
    private static final String RULE = "one-a-chair";
    private static final String TAKEN = "ChairTaken";
    private static final int MOST_SEATS = 20_000;
    private static final int PICKS_A_ROW = 5;

    record Order(Event event, Pool pool, int count) implements Call {
        @Override
        public String make(Caller caller) {
            Committed answer = caller.commit(Append.of(event).picking(Pick.of(count, pool.name())));
            return answer.last().value() + " " + String.join(" ", answer.picked());
        }

        @Override
        public Map<String, Object> toJson() {
            Map<String, Object> json = new HashMap<>(HttpBodies.events(List.of(event)));
            json.putAll(Map.of("pool", pool.name(), "count", count));
            return json;
        }
    }

    private final Inputs inputs;
    private final Ledger ledger;
    private final KestrelClient observer;
    private final int count;
    private final Set<String> sold = new HashSet<>();
    private Pool pool;
    private int pools;
    private int seatsLeft;

    Seating(Inputs inputs, Ledger ledger, KestrelClient observer) {
        this.inputs = inputs;
        this.ledger = ledger;
        this.observer = observer;
        this.count = inputs.size() == Size.LARGE ? 40 : 2;
        observer.admin().setRule(Rule.onPrefix(RULE, "chair:", 1, TAKEN));
        pool = openAnotherPool();
    }

    private Pool openAnotherPool() {
        int seatsARow = PICKS_A_ROW * count;
        int rows = Math.min(MOST_SEATS / seatsARow, inputs.mostCalls());
        String name = "hall-" + pools++;
        var opened = new Pool(
                name,
                RULE,
                IntStream.range(0, rows)
                        .mapToObj(row -> IntStream.range(0, seatsARow)
                                .mapToObj(seat -> "chair:" + name + "/" + row + "/" + seat)
                                .toList())
                        .toList());
        observer.admin().setPool(opened);
        seatsLeft = opened.tagCount();
        return opened;
    }

    @Override
    public String name() {
        return "pick";
    }

    @Override
    public boolean isNative() {
        return true;
    }

    @Override
    public Order next() {
        if (seatsLeft == 0) pool = openAnotherPool();
        seatsLeft -= count;
        Event drawn = inputs.event(TAKEN, inputs.skewedTag("guest"));
        return new Order(Event.of(TAKEN, drawn.tags(), drawn.data()).forEachPicked(), pool, count);
    }

    @Override
    public void check(List<Order> orders, List<Answer> answers) {
        for (int i = 0; i < orders.size(); i++) {
            // Nobody knows the seats of one that has no answer, so the audit fails if it has committed.
            if (!(answers.get(i).value() instanceof String answer)) continue;
            List<String> words = List.of(answer.split(" ", -1));
            List<String> picked = words.subList(1, words.size());
            Order order = orders.get(i);
            if (!isRun(picked, order.pool) || !picked.stream().allMatch(sold::add))
                ledger.wrongAnswer("a pick of %d from %s got %s".formatted(count, order.pool.name(), picked));
            Appending.acknowledge(
                    ledger, PoolModel.expand(List.of(order.event), picked), Long.parseLong(words.getFirst()));
        }
    }

    private boolean isRun(List<String> picked, Pool from) {
        if (picked.size() != count) return false;
        List<String> row = from.rows().get(Integer.parseInt(picked.getFirst().split("/", -1)[1]));
        return Collections.indexOfSubList(row, picked) >= 0;
    }
}
