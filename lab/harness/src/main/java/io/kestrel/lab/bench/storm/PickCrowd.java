package io.kestrel.lab.bench.storm;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.check.PoolModel;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.NoneFits;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Rule;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Buyers who each want the best one to six seats together in one stadium, and all arrive at the same moment. Each makes one call. */
final class PickCrowd {
    private static final int SEATS_A_ROW = 50;

    private record Visit(AppendResult answer, long waitNanos, long acknowledgedBefore) {}

    private final Ledger ledger;
    private final String name;
    private final List<List<String>> rows = new ArrayList<>();
    private final List<Append> orders = new ArrayList<>();
    private final @Nullable Visit[] visits;
    private final AtomicInteger waiting;
    private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
    private final PoolModel model = new PoolModel();
    private final Waits sales = new Waits();
    private final Waits refusals = new Waits();
    private long openingNanos;
    private long sold;
    private long seatsSold;
    private long unanswered;

    /** @param name names the show, its pool and the fans */
    PickCrowd(String name, int buyers, int seats, Ledger ledger, Supplier<Data> data, RandomGenerator random) {
        this.name = name;
        this.ledger = ledger;
        this.visits = new Visit[buyers];
        this.waiting = new AtomicInteger(buyers);
        for (int seat = 0; seat < seats; seat++) {
            if (seat % SEATS_A_ROW == 0) rows.add(new ArrayList<>());
            rows.getLast().add(saleOf(name, seat, Data.EMPTY).tags().getFirst());
        }
        for (int buyer = 0; buyer < buyers; buyer++) {
            Event sale = saleOf(name + "-" + buyer, 0, data.get());
            Event perSeat =
                    Event.of(sale.type(), sale.tags().subList(1, sale.tags().size()), sale.data());
            int count = Math.min(seats, 1 + random.nextInt(Rules.STANDARD.ticketsPerFan()));
            orders.add(Append.of(perSeat.forEachPicked()).picking(Pick.of(count, name)));
        }
    }

    /** Its first tag is the seat's. */
    private Event saleOf(String fan, int seat, Data data) {
        var order = new Order(fan, name, List.of(Integer.toString(seat)), null, data, null);
        return TicketEvents.sold(order).getFirst();
    }

    /** Under the ticket shop's rule for seats, which must be in force. */
    void setPool(KestrelClient client) {
        Rule seats = client.admin().rules().stream()
                .filter(rule -> rule.covers(rows.getFirst().getFirst()))
                .findFirst()
                .orElseThrow();
        var pool = new Pool(name, seats.name(), rows);
        client.admin().setPool(pool);
        model.setRule(seats.name(), seats);
        model.setPool(name, pool);
    }

    /** Returns when everyone has been answered or has run out of patience. */
    void rush(List<KestrelClient> servers, Duration timeout) {
        openingNanos = System.nanoTime();
        for (int i = 0; i < servers.size(); i++)
            admit(servers.get(i).async().inAnyOrder().withTimeout(timeout), i, servers.size());
        endNanos.join();
    }

    /** One buyer a task, as in a {@link Crowd}. */
    private void admit(AsyncClient server, int buyer, int stride) {
        if (buyer >= orders.size()) return;
        server.executor().execute(() -> {
            long acknowledgedBefore = ledger.highestAcknowledged();
            var _ = server.append(orders.get(buyer)).whenComplete((answer, failure) -> {
                if (failure != null) ledger.wrongAnswer("a pick threw " + failure);
                else visits[buyer] = new Visit(answer, System.nanoTime() - openingNanos, acknowledgedBefore);
                if (waiting.decrementAndGet() == 0) endNanos.complete(System.nanoTime());
            });
            admit(server, buyer + stride, stride);
        });
    }

    /** The ledger then has the log's audit find each sale where its answer says, with the seats that it names, and nothing else. */
    void enterAnswers() {
        Map<String, int[]> places = new HashMap<>();
        for (int row = 0; row < rows.size(); row++) {
            for (int seat = 0; seat < rows.get(row).size(); seat++)
                places.put(rows.get(row).get(seat), new int[] {row, seat});
        }
        NavigableMap<Long, List<Event>> log = new TreeMap<>();
        Map<Integer, Long> firstRefusals = new HashMap<>();

        for (int buyer = 0; buyer < visits.length; buyer++) {
            Append order = orders.get(buyer);
            int count = Objects.requireNonNull(order.extras().pick()).count();
            Visit visit = visits[buyer];
            if (visit != null && visit.answer instanceof Committed sale) {
                if (!isRun(sale.picked(), count, places)) ledger.wrongAnswer("a pick of " + count + " got " + sale);
                log.put(sale.last().value(), enterSale(order, sale, visit));
            } else if (visit != null && visit.answer instanceof Declined no) {
                enterRefusal(no, visit);
                firstRefusals.merge(count, no.position().value(), Math::min);
            } else {
                enterFailure(visit);
            }
        }
        // Without every answer the log is not known here. Such a run has no figures anyway.
        if (unanswered == 0) checkRefusals(log, firstRefusals);
    }

    private boolean isRun(List<String> picked, int count, Map<String, int[]> places) {
        if (picked.size() != count || !(places.get(picked.getFirst()) instanceof int[] first)) return false;
        List<String> row = rows.get(first[0]);
        return first[1] + count <= row.size()
                && row.subList(first[1], first[1] + count).equals(picked);
    }

    private List<Event> enterSale(Append order, Committed sale, Visit visit) {
        List<Event> events = PoolModel.expand(order.events(), sale.picked());
        ledger.acknowledged(sale, events);
        sales.answered(visit.waitNanos);
        sold++;
        seatsSold += events.size();
        return events;
    }

    private void enterRefusal(Declined no, Visit visit) {
        if (!(no.reason() instanceof NoneFits) || no.position().value() < visit.acknowledgedBefore)
            ledger.wrongAnswer("a new fan who came after position %d got %s".formatted(visit.acknowledgedBefore, no));
        refusals.answered(visit.waitNanos);
    }

    private void enterFailure(@Nullable Visit visit) {
        if (visit != null && !(visit.answer instanceof Refused || visit.answer instanceof Unknown))
            ledger.wrongAnswer("a pick got " + visit.answer);
        unanswered++;
        sales.neverAnswered(1);
        refusals.neverAnswered(1);
    }

    /** No seat comes back, so each "none fits" is true if the first one for its number of seats is. */
    private void checkRefusals(NavigableMap<Long, List<Event>> log, Map<Integer, Long> firstRefusals) {
        long through = 0;
        for (var first : firstRefusals.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            log.subMap(through, false, first.getValue(), true).values().forEach(sale -> sale.forEach(model::add));
            through = first.getValue();
            Append order = Append.of(orders.getFirst().events()).picking(Pick.of(first.getKey(), name));
            if (!(model.reasonAgainst(order) instanceof NoneFits))
                ledger.wrongAnswer("%d seats together were free at %d, where none was said to fit"
                        .formatted(first.getKey(), through));
        }
    }

    long sold() {
        return sold;
    }

    long seatsSold() {
        return seatsSold;
    }

    long unanswered() {
        return unanswered;
    }

    double allAnsweredSeconds() {
        return unanswered > 0 ? Double.POSITIVE_INFINITY : (endNanos.join() - openingNanos) / 1e9;
    }

    Map<String, Waits> waits() {
        return new TreeMap<>(Map.of("hotSale", sales, "hotRefusal", refusals));
    }
}
