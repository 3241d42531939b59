package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Holds on a show of their own, which are placed over some time and all fall due together. */
final class ExpiryBurst {
    private static final int HOLDS_A_REQUEST = 8;

    /** By this machine's clock. Each is due later by the time that its hold takes to be sequenced. */
    final long dueMillis;

    private final String show;
    private final long[] holdMillis;

    ExpiryBurst(String show, int holds, long dueMillis) {
        this.show = show;
        this.holdMillis = new long[holds];
        this.dueMillis = dueMillis;
    }

    void place(KestrelClient client, Ledger ledger, OnSalePlan plan, Duration over) {
        var payloads = new Payloads(plan.seed(), plan.dataBytes());
        var random = new SplittableRandom(plan.seed());
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int first = 0; first < holdMillis.length; first += HOLDS_A_REQUEST) {
            Pacer.sleepUntil(startNanos + over.toNanos() / holdMillis.length * first);
            List<Append> holds = IntStream.range(first, Math.min(holdMillis.length, first + HOLDS_A_REQUEST))
                    .mapToObj(seat -> hold(seat, payloads.next(random)))
                    .toList();
            answers.add(client.async()
                    .inAnyOrder()
                    .append(new Group(Condition.NONE, holds))
                    .thenAccept(results -> {
                        for (int i = 0; i < holds.size(); i++) {
                            if (!(results.get(i) instanceof AppendResult.Committed committed))
                                throw new ClusterException(
                                        "A hold of the burst could not be placed: " + results.get(i));
                            ledger.acknowledged(committed, holds.get(i).events());
                        }
                    }));
        }
        answers.forEach(CompletableFuture::join);
    }

    boolean isOver(KestrelClient client) {
        Query releases = Query.typeAndTags(TicketEvents.RELEASED, TicketEvents.showTag(show));
        return client.read(Read.of(Selection.count(releases))).first().count() >= holdMillis.length;
    }

    /** Empty for an event of another show. */
    OptionalLong holdMillisOf(Event step) {
        if (!step.tags().contains(TicketEvents.showTag(show))) return OptionalLong.empty();
        String seat = step.tags().getFirst();
        return OptionalLong.of(holdMillis[Integer.parseInt(seat.substring(seat.lastIndexOf('/') + 1))]);
    }

    private Append hold(int seat, Data data) {
        Order order = Order.of(show + '-' + seat, show, Integer.toString(seat)).withData(data);
        holdMillis[seat] = Math.max(1, dueMillis - System.currentTimeMillis());
        FollowUp expiry = FollowUp.after(Duration.ofMillis(holdMillis[seat]), TicketEvents.released(order));
        return Append.of(TicketEvents.held(order))
                .followedBy(expiry.unless(TicketEvents.ofSeat(show, Integer.toString(seat))));
    }
}
