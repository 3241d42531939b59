package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.load.Till.Receipt;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.model.Position;
import io.kestrel.tickets.Booking;
import io.kestrel.tickets.Order;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongToDoubleFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pacer's share of the fans. Holds and activity arrive by the clock. Each hold that commits is released, paid or
 * abandoned about a second later, and some payments are refunded, which gives the rest of the {@link Mix}.
 */
final class Shoppers implements AutoCloseable {
    /** Of holds: bots, who never pay. */
    private static final double BOTS = 0.02;
    /** On top of holds: fans who ask for seats without looking, mostly at the sold-out shows they like best. */
    private static final double HOPEFULS = 0.10;
    /** On top of holds: a second fan who asks for the very same seats at the same moment. */
    private static final double RIVALS = 0.01;

    private static final long SECOND_NANOS = 1_000_000_000;

    private enum Fate {
        RELEASED,
        PAID,
        REFUNDED,
        ABANDONED
    }

    private record Basket(
            String fan, Show show, int[] seats, @Nullable String promo, Fate fate) {}

    private final Pacer pacer;
    private final SplittableRandom random;
    private final Catalogue catalogue;
    private final Payloads payloads;
    private final ApplicationServers servers;

    /** Holds that were refused, less those won on top. Arrivals make up for it, so that the rate counts commits. */
    private final AtomicInteger holdsOwed = new AtomicInteger();

    Shoppers(Pacer pacer, Catalogue catalogue, Payloads payloads, ApplicationServers servers) {
        this.pacer = pacer;
        this.random = pacer.random();
        this.catalogue = catalogue;
        this.payloads = payloads;
        this.servers = servers;
    }

    void start(LongToDoubleFunction commitsPerSecondAt) {
        pacer.repeat(nanos -> commitsPerSecondAt.applyAsDouble(nanos) * Mix.HOLDS, this::arrive);
        pacer.repeat(nanos -> commitsPerSecondAt.applyAsDouble(nanos) * Mix.HOLDS * HOPEFULS, this::hope);
        pacer.repeat(nanos -> commitsPerSecondAt.applyAsDouble(nanos) * Mix.ACTIVITY, this::browse);
    }

    /** A buyer in the crowd, who wants one seat with the code, and pays if it works. */
    void joinCrowd(long atNanos, Show stadium, String promo, Runnable onAnswer) {
        pacer.at(atNanos, intended -> {
            var basket = new Basket(catalogue.fan(random), stadium, pick(stadium, 1), promo, Fate.PAID);
            hold(basket, intended).thenRun(onAnswer);
        });
    }

    @Override
    public void close() {
        pacer.close();
    }

    private void arrive(long intended) {
        int extra = Integer.signum(holdsOwed.get());
        holdsOwed.addAndGet(-extra);
        for (int i = 0; i < 1 + extra; i++) shop(intended);
    }

    private void shop(long intended) {
        int wanted = Mix.seatsInOrder(random);
        Show show = catalogue.showWithRoom(wanted, random);
        int[] seats = pick(show, wanted);
        Basket basket = random.nextDouble() < BOTS
                ? new Basket(catalogue.bot(random), show, seats, null, Fate.RELEASED)
                : fansBasket(show, seats);
        hold(basket, intended).thenAccept(receipt -> {
            if (receipt.declined()) holdsOwed.incrementAndGet();
        });
        if (random.nextDouble() < RIVALS) {
            show.claimAgain(seats);
            holdOnTop(fansBasket(show, seats), intended);
        }
    }

    private void hope(long intended) {
        Show show = catalogue.wantedShow(random);
        holdOnTop(fansBasket(show, show.claimBlindly(Mix.seatsInOrder(random), random)), intended);
    }

    private void browse(long intended) {
        String show = catalogue.wantedShow(random).id();
        servers.any(random).activity(catalogue.fan(random), show, payloads.next(random), intended);
    }

    private int[] pick(Show show, int wanted) {
        int[] seats = show.claimOffered(wanted, random);
        return seats != null ? seats : show.claimBlindly(wanted, random);
    }

    private Basket fansBasket(Show show, int[] seats) {
        // Bots release all their holds, so fans release that many fewer.
        double draw = random.nextDouble(Mix.HOLDS * BOTS, Mix.HOLDS);
        Fate fate;
        if (draw < Mix.RELEASES) fate = Fate.RELEASED;
        else if (draw < Mix.RELEASES + Mix.REFUNDS) fate = Fate.REFUNDED;
        else if (draw < Mix.RELEASES + Mix.PAYMENTS) fate = Fate.PAID;
        else fate = Fate.ABANDONED;
        return new Basket(catalogue.fan(random), show, seats, null, fate);
    }

    private void holdOnTop(Basket basket, long intended) {
        hold(basket, intended).thenAccept(receipt -> {
            if (receipt.committedAt() != null) holdsOwed.decrementAndGet();
        });
    }

    private CompletableFuture<Receipt> hold(Basket basket, long intended) {
        CompletableFuture<Receipt> answer = servers.any(random).hold(order(basket), intended);
        long due = aboutASecondAfter(intended);
        answer.thenAccept(receipt -> {
            if (receipt.declined()) basket.show.giveUp(basket.seats);
            if (basket.fate != Fate.ABANDONED) followUp(receipt, due, (heldAt, now) -> endHold(basket, heldAt, now));
        });
        return answer;
    }

    private void endHold(Basket basket, Position heldAt, long intended) {
        var booking = new Booking(order(basket), heldAt);
        if (basket.fate == Fate.RELEASED) {
            offerAgain(basket, servers.any(random).release(booking, intended));
            return;
        }
        CompletableFuture<Receipt> payment = servers.any(random).pay(booking, intended);
        if (basket.fate != Fate.REFUNDED) return;
        long due = aboutASecondAfter(intended);
        payment.thenAccept(receipt -> followUp(
                receipt,
                due,
                (paidAt, now) ->
                        offerAgain(basket, servers.any(random).refund(new Booking(order(basket), paidAt), now))));
    }

    /** A next step cannot be meant to start before the answer that it depends on has come. */
    private void followUp(Receipt receipt, long dueNanos, ObjLongConsumer<Position> step) {
        Position position = receipt.committedAt();
        if (position == null) return;
        long now = System.nanoTime();
        pacer.at(dueNanos - now > 0 ? dueNanos : now, intended -> step.accept(position, intended));
    }

    private static void offerAgain(Basket basket, CompletableFuture<Receipt> givenBack) {
        givenBack.thenAccept(receipt -> {
            if (receipt.committedAt() != null) basket.show.giveUp(basket.seats);
        });
    }

    private Order order(Basket basket) {
        List<String> seats = Show.seatIds(basket.seats);
        return new Order(basket.fan, basket.show.id(), seats, basket.promo, payloads.next(random), null);
    }

    private long aboutASecondAfter(long nanos) {
        return nanos + random.nextLong(SECOND_NANOS / 2, SECOND_NANOS * 3 / 2);
    }
}
