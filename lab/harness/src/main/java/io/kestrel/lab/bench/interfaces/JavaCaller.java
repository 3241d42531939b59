package io.kestrel.lab.bench.interfaces;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.Balances;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The Java client's blocking calls. */
record JavaCaller(KestrelClient client) implements Caller {
    @Override
    public long append(List<Event> events) {
        return append(Append.of(events));
    }

    @Override
    public AppendResult.Committed commit(Append append) {
        AppendResult answer = client.append(append);
        if (answer instanceof AppendResult.Committed committed) return committed;
        throw new ClusterException(answer.toString());
    }

    @Override
    public BigInteger sum(String tag) {
        return client.sum(Query.tagged(tag));
    }

    @Override
    public long decide(Deciding.Count call) {
        Fact<Optional<Event>> latest = Fact.latest(Query.tagged(call.counter()));
        Decision<String> decision;
        if (call.history() == null) {
            decision =
                    Decision.given(latest).then(facts -> Verdict.append(call.following(facts.get(latest), List.of())));
        } else {
            Fact<List<Event>> history = Fact.events(Query.tagged(call.history().tag()));
            decision = Decision.given(latest, history)
                    .then(facts -> Verdict.append(call.following(facts.get(latest), facts.get(history))));
        }
        Outcome<String> outcome = client.decide(decision);
        if (outcome instanceof Outcome.Accepted<String> accepted)
            return accepted.committed().last().value();
        throw new ClusterException(outcome.toString());
    }

    @Override
    public List<StoredEvent> read(String tag) {
        return read(Selection.events(Query.tagged(tag)));
    }

    @Override
    public List<StoredEvent> read(Selection selection) {
        return client.read(Read.of(selection)).first().events();
    }

    @Override
    public List<TagBalance> balances(BalanceQuery query) {
        try (Balances balances = client.balances(query)) {
            List<TagBalance> rows = new ArrayList<>();
            balances.forEach(rows::add);
            return rows;
        }
    }

    @Override
    public void subscribe(String tag, long after, Duration limit, Predicate<StoredEvent> wantsMore) {
        long deadline = System.nanoTime() + limit.toNanos();
        try (Subscription subscription = client.subscribe(Query.tagged(tag), Position.of(after))) {
            while (deadline - System.nanoTime() > 0) {
                Delivery delivery = subscription.next(Duration.ofNanos(deadline - System.nanoTime()));
                if (!delivery.events().stream().allMatch(wantsMore)) return;
            }
        }
        throw new ClusterException("The subscription ran out of time.");
    }

    @Override
    public void close() {
        client.close();
    }
}
