package io.kestrel.client;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** A client of one fake node, and the decisions that the tests of {@code decide} make. */
abstract class DecideFixture {
    static final Limit CODE = Limit.atMost(10, Query.ofTypes("Used")).less(Query.ofTypes("Returned"));

    final FakeCluster cluster = new FakeCluster(1);
    final KestrelClient client = cluster.connectAndSettle();

    @AfterEach
    void stop() {
        cluster.close();
    }

    static Decision<String> buy(String seat) {
        return buy(seat, "fan:ada");
    }

    static Decision<String> buy(String seat, String fan) {
        Fact<Boolean> taken = taken(seat);
        return Decision.given(taken)
                .then(facts ->
                        facts.get(taken) ? Verdict.no("taken") : Verdict.append(Event.of("Sold", "seat:" + seat, fan)));
    }

    /** With plain conditions only. */
    static Decision<String> buyCounting(String seat, String fan, Query limited, int most) {
        Fact<Boolean> taken = taken(seat);
        Fact<Long> used = Fact.count(limited);
        return Decision.given(taken, used).then(facts -> {
            if (facts.get(taken)) return Verdict.no("taken");
            return facts.get(used) >= most
                    ? Verdict.no("used up")
                    : Verdict.append(Event.of("Sold", "seat:" + seat, fan));
        });
    }

    static Fact<Boolean> taken(String seat) {
        return Fact.latest(Query.tagged("seat:" + seat))
                .map(last -> last.isPresent() && last.get().type().equals("Sold"));
    }

    static Decision<String> edit(String page) {
        return Decision.given(Fact.count(Query.tagged("flag")), Fact.latest(Query.tagged(page)))
                .then(facts -> Verdict.append(Event.of("Edited", page)));
    }

    static Decision<String> nextInvoice() {
        Fact<Long> issued = Fact.fold(Query.ofTypes("Invoice"), 0L, (count, event) -> count + 1);
        return Decision.given(issued).then(facts -> Verdict.append(invoice(facts.get(issued) + 1)));
    }

    static Decision<String> use(Limit limit, int units) {
        return Decision.<String>toAppend(Collections.nCopies(units, used()).toArray(Event[]::new))
                .within(limit, "used up");
    }

    static Event invoice(long number) {
        return Event.of("Invoice", "number:" + number);
    }

    static Event used() {
        return Event.of("Used");
    }

    void beforeNextAppend(Runnable rival) {
        cluster.onAppend = group -> {
            cluster.onAppend = cluster.log::append;
            rival.run();
            return cluster.log.append(group);
        };
    }

    static List<Outcome<String>> together(KestrelClient client, List<Decision<String>> decisions) {
        return start(client, decisions).stream().map(CompletableFuture::join).toList();
    }

    /** All in one turn of the event loop. */
    static List<CompletableFuture<Outcome<String>>> start(KestrelClient client, List<Decision<String>> decisions) {
        AsyncClient async = client.async();
        return CompletableFuture.supplyAsync(
                        () -> decisions.stream().map(async::decide).toList(), async.executor())
                .join();
    }
}
