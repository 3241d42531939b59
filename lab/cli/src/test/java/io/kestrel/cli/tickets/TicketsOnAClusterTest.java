package io.kestrel.cli.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.Audit;
import io.kestrel.tickets.Booking;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Checks;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Refusal;
import io.kestrel.tickets.Rules;
import io.kestrel.tickets.SeatMap;
import io.kestrel.tickets.TicketEvents;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client and the ticket example against three real nodes. Each test has shows, fans and codes of its own. */
@Tag("slow")
class TicketsOnAClusterTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final int USES = 200;
    private static final Rules RULES = new Rules(6, USES);
    private static final List<KestrelClient> SERVERS = new ArrayList<>();

    private static LocalCluster cluster;
    private static ClientRuntime runtime;
    private static KestrelClient client;

    private final String show = UUID.randomUUID().toString();

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = LocalCluster.start(ClusterOptions.in(dir).nodes(3).light());
        runtime = ClientRuntime.start(2);
        for (int i = 0; i < 12; i++) {
            List<String> oneNode = List.of(cluster.grpcAddresses().get(i % 3));
            SERVERS.add(KestrelClient.builder(oneNode)
                    .runtime(runtime)
                    .timeout(PATIENCE)
                    .build());
        }
        client = SERVERS.get(0);
        // Bookings take their history from this one, whichever server made the sale.
        client.count(Query.ALL);
    }

    @AfterAll
    static void stop() {
        runtime.close();
        cluster.close();
    }

    @AfterEach
    void theRulesHeldThroughout() {
        assertThat(Audit.of(client, RULES).violations()).isEmpty();
    }

    @Test
    void anOrderIsHeldPaidAndRefundedOnceEach() throws InterruptedException {
        BoxOffice office = new BoxOffice(client.async(), RULES);
        Order order = Order.of(fan(1), show, "A1", "A2");
        try (SeatMap map = SeatMap.follow(SERVERS.get(1), show)) {
            Booking hold = booking(order, office.hold(order).join());
            assertThat(refusal(office.hold(Order.of(fan(2), show, "A3", "A2")).join()))
                    .isEqualTo(Refusal.SEAT_TAKEN);
            assertThat(refusal(office.hold(Order.of(fan(1), show, "B1", "B2", "B3", "B4", "B5"))
                            .join()))
                    .isEqualTo(Refusal.FAN_LIMIT);

            Booking purchase =
                    office.booking(order, ((Committed) office.pay(hold).join()).last());
            assertThat(office.release(hold).join()).isInstanceOf(Conflict.class);
            assertThat(map.awaitThrough(purchase.at(), PATIENCE)).isTrue();
            assertThat(map.stateOf("A2")).isEqualTo(SeatMap.State.SOLD);

            assertThat(office.refund(purchase).join()).isInstanceOf(Committed.class);
            assertThat(office.refund(purchase).join()).isInstanceOf(Conflict.class);
            Order again = Order.of(fan(1), show, "A1", "B1", "B2", "B3", "B4", "B5");
            assertThat(map.awaitThrough(
                            booking(again, office.hold(again).join()).at(), PATIENCE))
                    .isTrue();
            assertThat(List.of(map.held(), map.sold())).containsExactly(6, 0);
        }
    }

    @Test
    void eachStepOfAnOrderFollowsOnlyTheStepBeforeIt() {
        BoxOffice office = new BoxOffice(client.async(), RULES);
        Order unpaid = Order.of(fan(1), show, "A1", "A2");
        Order bought = Order.of(fan(2), show, "B1");
        Booking hold = booking(unpaid, office.hold(unpaid).join());
        Booking sale = booking(bought, office.sell(bought).join());

        assertThat(office.refund(hold).join()).isInstanceOf(Conflict.class);
        assertThat(office.pay(sale).join()).isInstanceOf(Conflict.class);
        assertThat(office.release(sale).join()).isInstanceOf(Conflict.class);

        Booking released =
                office.booking(unpaid, ((Committed) office.release(hold).join()).last());
        assertThat(office.release(released).join()).isInstanceOf(Conflict.class);
        assertThat(office.refund(released).join()).isInstanceOf(Conflict.class);
    }

    @Test
    void aBookingOfAnotherHistoryTouchesNobodysSeat() {
        BoxOffice office = new BoxOffice(client.async(), RULES);
        Order bos = Order.of(fan(2), show, "A1");
        Booking sale = booking(bos, office.sell(bos).join());
        // Ada bought that seat at that position, in a history that a restore has given up.
        Booking lost = new Booking(Order.of(fan(1), show, "A1"), UUID.randomUUID(), sale.at());

        for (Booking booking : List.of(lost, sale)) {
            try (KestrelClient restarted = KestrelClient.builder(cluster.addressList())
                    .timeout(PATIENCE)
                    .build()) {
                AppendResult refund =
                        new BoxOffice(restarted.async(), RULES).refund(booking).join();
                assertThat(refund).isInstanceOf(booking.equals(lost) ? AppendResult.Invalid.class : Committed.class);
            }
        }
    }

    @Test
    void anOrderRepeatedOnAnotherServerFindsItsOwnSale() {
        Order order = Order.of(fan(1), show, "A1").withKey(show);
        Booking first =
                booking(order, new BoxOffice(client.async(), RULES).sell(order).join());

        assertThat(booking(
                        order,
                        new BoxOffice(SERVERS.get(2).async(), RULES).sell(order).join()))
                .isEqualTo(first);
    }

    @Test
    void aKeyThatCommittedAnotherOrderOrAnotherStepIsNoSuccess() {
        BoxOffice office = new BoxOffice(client.async(), RULES);
        Order adas = Order.of(fan(1), show, "A1").withKey(show);
        Booking hold = booking(adas, office.hold(adas).join());

        for (Order other : List.of(Order.of(fan(2), show, "B2").withKey(show), adas)) {
            var reused = (Outcome.KeyReused<Refusal>) office.sell(other).join();
            assertThat(reused.committed()).map(StoredEvent::event).isEqualTo(TicketEvents.held(adas));
            assertThat(reused.committed()).map(StoredEvent::position).containsExactly(hold.at());
        }
        assertThat(client.count(TicketEvents.ofShow(show))).isEqualTo(1);
    }

    @Test
    void anOrderThatWasTurnedDownCannotCommitLater() {
        BoxOffice office = new BoxOffice(client.async(), RULES);
        Order adas = Order.of(fan(1), show, "A1");
        Order bos = Order.of(fan(2), show, "A1").withKey(show);
        Booking hold = booking(adas, office.hold(adas).join());
        assertThat(refusal(office.hold(bos).join())).isEqualTo(Refusal.SEAT_TAKEN);
        office.release(hold).join();

        Append delayedCopy = Append.of(TicketEvents.held(bos)).withKey(show);

        assertThat(SERVERS.get(1).append(delayedCopy)).isInstanceOf(AppendResult.Declined.class);
        assertThat(refusal(office.hold(bos).join())).isEqualTo(Refusal.ORDER_CLOSED);
    }

    @Test
    void aFanAtTheLimitCanSwapATicket() {
        Order six = Order.of(fan(1), show, "A1", "A2", "A3", "A4", "A5", "A6");
        booking(six, new BoxOffice(client.async(), RULES).sell(six).join());
        List<Event> swap = new ArrayList<>(TicketEvents.refunded(Order.of(fan(1), show, "A1")));
        swap.addAll(TicketEvents.sold(Order.of(fan(1), show, "B1")));

        assertThat(client.decide(Decision.<String>toAppend(swap).within(TicketEvents.ticketsOf(fan(1), RULES), "six")))
                .isInstanceOf(Accepted.class);
    }

    @Test
    void withTheRulesInTheStoreAHoldIsABareAppend() throws InterruptedException {
        RULES.setIn(client.admin());
        try (KestrelClient server =
                KestrelClient.builder(cluster.addressList()).timeout(PATIENCE).build()) {
            assertThat(server.admin().rules()).containsExactlyInAnyOrderElementsOf(RULES.forTheStore());
            BoxOffice office = new BoxOffice(server.async(), RULES, Checks.RULES);

            var crowd = IntStream.range(0, 2 * USES)
                    .mapToObj(i -> office.hold(order(i)))
                    .toList();
            assertThat(crowd)
                    .map(CompletableFuture::join)
                    .filteredOn(Accepted.class::isInstance)
                    .hasSize(USES);
            assertThat(refusal(office.hold(order(-1)).join())).isEqualTo(Refusal.PROMO_USED_UP);

            Order six = Order.of(fan(-1), show, "A1", "A2", "A3", "A4", "A5", "A6");
            Booking hold = booking(six, office.hold(six).join());
            assertThat(refusal(office.hold(Order.of(fan(-1), show, "B1")).join()))
                    .isEqualTo(Refusal.FAN_LIMIT);
            assertThat(refusal(office.hold(Order.of(fan(-2), show, "A1")).join()))
                    .isEqualTo(Refusal.SEAT_TAKEN);
            assertThat(office.release(hold).join()).isInstanceOf(Committed.class);
            assertThat(office.hold(Order.of(fan(-2), show, "A1")).join()).isInstanceOf(Accepted.class);
            assertThat(office.pay(hold).join()).as("no rule would stop it").isInstanceOf(Conflict.class);
            assertThat(server.stats().reads()).isZero();

            assertThat(office.sell(Order.of(fan(-3), show, "A2")).join()).isInstanceOf(Accepted.class);
            try (SeatMap map = SeatMap.follow(server, show)) {
                assertThat(List.of(map.stateOf("A1"), map.stateOf("A2"), map.stateOf("A3")))
                        .as("from the balances, with no wait for a delivery")
                        .containsExactly(SeatMap.State.HELD, SeatMap.State.SOLD, SeatMap.State.FREE);
                assertThat(office.sell(Order.of(fan(-3), show, "A3")).join()).isInstanceOf(Accepted.class);
                assertThat(map.awaitThrough(server.lastSeen(), PATIENCE)).isTrue();
                assertThat(map.soldSeats()).containsExactlyInAnyOrder("A2", "A3");
            }
        } finally {
            RULES.forTheStore().forEach(rule -> client.admin().removeRule(rule.name()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdBuysExactlyTheCodesUses(boolean plain) {
        List<Outcome<Refusal>> outcomes =
                crowd(0, 5 * USES, plain).stream().map(CompletableFuture::join).toList();

        assertThat(outcomes).filteredOn(Accepted.class::isInstance).hasSize(USES);
        assertThat(outcomes).filteredOn(Declined.class::isInstance).hasSize(4 * USES);
        if (!plain) assertThat(outcomes).filteredOn(Accepted.class::isInstance).allMatch(sale -> sale.conflicts() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refundsRefillACodeAndEverySoldOutWasTrueDuringItsPurchase(boolean plain) {
        List<Outcome<Refusal>> firstWave =
                crowd(0, USES, plain).stream().map(CompletableFuture::join).toList();
        BoxOffice office = new BoxOffice(client.async(), RULES);
        Map<CompletableFuture<Outcome<Refusal>>, Position> beganAt = new HashMap<>();
        Position refunded = Position.START;
        for (int wave = 0; wave < 20; wave++) {
            for (var purchase : crowd(USES + 30 * wave, 30, plain)) beganAt.put(purchase, refunded);
            refunded = ((Committed) office.refund(booking(order(wave), firstWave.get(wave)))
                            .join())
                    .last();
        }
        for (var purchase : crowd(10 * USES, 30, plain)) beganAt.put(purchase, refunded);

        beganAt.forEach((purchase, began) -> {
            if (purchase.join() instanceof Accepted) return;
            Position head = ((Declined<Refusal>) purchase.join()).head();
            assertThat(head).isGreaterThanOrEqualTo(began);
            assertThat(liveUsesAt(head)).isEqualTo(USES);
        });
        assertThat(Audit.of(client, RULES).promoUses()).containsEntry(show, (long) USES);
    }

    @Test
    void decisionsOnATypeAloneAreGroupedAndNumberedWithoutAGap() {
        Fact<Long> issued = Fact.count(Query.ofTypes(show));
        Decision<Void> nextInvoice = Decision.given(issued)
                .then(facts -> Verdict.append(Event.of(show).withData("#" + facts.get(issued))));

        var outcomes = IntStream.range(0, 600)
                .mapToObj(i -> SERVERS.get(i % SERVERS.size()).async().decide(nextInvoice))
                .toList();

        assertThat(outcomes).map(CompletableFuture::join).allMatch(Accepted.class::isInstance);
        assertThat(client.read(Read.of(Selection.events(Query.ofTypes(show))))
                        .first()
                        .events())
                .map(stored -> stored.event().data().asText())
                .isEqualTo(IntStream.range(0, 600).mapToObj(i -> "#" + i).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdAndItsSeatMapOutliveTheLeader(boolean frozen) throws InterruptedException {
        SERVERS.forEach(server -> server.count(Query.ALL));
        LocalNode leader = cluster.leader();
        KestrelClient everyAddress = KestrelClient.builder(cluster.addressList())
                .runtime(runtime)
                .timeout(PATIENCE)
                .build();
        try (SeatMap map = SeatMap.follow(everyAddress, show)) {
            var purchases = crowd(0, 5 * USES, true);
            CompletableFuture.anyOf(purchases.toArray(CompletableFuture<?>[]::new))
                    .join();
            if (frozen) leader.pause();
            else leader.kill();

            List<Outcome<Refusal>> outcomes =
                    purchases.stream().map(CompletableFuture::join).toList();

            assertThat(outcomes).filteredOn(Accepted.class::isInstance).hasSize(USES);
            assertThat(outcomes).filteredOn(Declined.class::isInstance).hasSize(4 * USES);
            assertThat(map.awaitThrough(everyAddress.read(Read.of()).head(), PATIENCE))
                    .isTrue();
            assertThat(map.sold()).isEqualTo(USES);
        } finally {
            if (frozen) leader.resume();
            else leader.start();
            cluster.awaitReady();
        }
    }

    private List<CompletableFuture<Outcome<Refusal>>> crowd(int firstBuyer, int buyers, boolean plain) {
        Checks checks = plain ? Checks.PLAIN_CONDITIONS : Checks.CONDITIONS;
        return IntStream.range(firstBuyer, firstBuyer + buyers)
                .mapToObj(i -> new BoxOffice(SERVERS.get(i % SERVERS.size()).async(), RULES, checks).sell(order(i)))
                .toList();
    }

    private long liveUsesAt(Position head) {
        Limit code = TicketEvents.usesOf(show, RULES);
        Position end = Position.of(head.value() + 1);
        ReadResult counts = client.read(Read.of(
                Selection.count(code.taken()).before(end),
                Selection.count(code.returned()).before(end)));
        return counts.matches().get(0).count() - counts.matches().get(1).count();
    }

    private Order order(int buyer) {
        return Order.of(fan(buyer), show, "S" + buyer).withPromo(show);
    }

    private String fan(int number) {
        return show + "-" + number;
    }

    private static Booking booking(Order order, Outcome<Refusal> outcome) {
        assertThat(outcome).isInstanceOf(Accepted.class);
        return new Booking(
                order,
                client.history().orElseThrow(),
                ((Accepted<Refusal>) outcome).committed().last());
    }

    private static Refusal refusal(Outcome<Refusal> outcome) {
        return ((Declined<Refusal>) outcome).reason();
    }
}
