package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Step;
import io.kestrel.model.Position;
import io.kestrel.tickets.Order;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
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

    /** Why a fan asks for seats. */
    private enum Origin {
        /** One of the arrivals that make up the rate. */
        PLANNED,
        ON_TOP,
        CROWD
    }

    private final Pacer pacer;
    private final SplittableRandom random;
    private final Supplier<Catalogue> catalogue;
    private final Payloads payloads;
    private final ApplicationServers servers;

    /** Holds that were refused, less those won on top. Arrivals make up for it, so that the rate counts commits. */
    private final AtomicInteger holdsOwed = new AtomicInteger();

    Shoppers(Pacer pacer, Supplier<Catalogue> catalogue, Payloads payloads, ApplicationServers servers) {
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

    /** Buyers who arrive at these times, each want one seat with the crowd's code, and pay if it works. */
    void joinCrowd(long[] arrivalNanos, Show stadium, Cohort crowd) {
        LongConsumer buyer =
                intended -> new Basket(catalogue.get().fan(random), stadium, pick(stadium, 1), crowd, Fate.PAID)
                        .hold(intended, Origin.CROWD);
        pacer.execute(() -> {
            for (long arrival : arrivalNanos) pacer.at(arrival, buyer);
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
        Show show = catalogue.get().showWithRoom(wanted, random);
        int[] seats = pick(show, wanted);
        Basket basket = random.nextDouble() < BOTS
                ? new Basket(catalogue.get().bot(random), show, seats, Cohort.ORDINARY, Fate.RELEASED)
                : fansBasket(show, seats);
        basket.hold(intended, Origin.PLANNED);
        if (random.nextDouble() < RIVALS) {
            show.claimAgain(seats);
            fansBasket(show, seats).hold(intended, Origin.ON_TOP);
        }
    }

    private void hope(long intended) {
        Show show = catalogue.get().wantedShow(random);
        fansBasket(show, show.claimBlindly(Mix.seatsInOrder(random), random)).hold(intended, Origin.ON_TOP);
    }

    private void browse(long intended) {
        String show = catalogue.get().wantedShow(random).id();
        servers.any(random).activity(catalogue.get().fan(random), show, payloads.next(random), intended);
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
        return new Basket(catalogue.get().fan(random), show, seats, Cohort.ORDINARY, fate);
    }

    /** One order, from its hold to its end. It has one step under way at a time, and starts each on the pacer's thread. */
    private final class Basket implements MeteredClient.Receipt, LongConsumer {
        private final String fan;
        private final Show show;
        private final int[] seats;
        private final List<String> seatIds;
        private final Cohort cohort;
        private final Fate fate;
        private Origin origin = Origin.PLANNED;
        private Step step = Step.HOLD;
        private Position lastStepAt = Position.START;
        private @Nullable MeteredClient lastServer;
        private long nextDueNanos;

        Basket(String fan, Show show, int[] seats, Cohort cohort, Fate fate) {
            this.fan = fan;
            this.show = show;
            this.seats = seats;
            this.cohort = cohort;
            this.fate = fate;
            seatIds = show.idsOf(seats);
        }

        void hold(long intended, Origin why) {
            origin = why;
            lastServer = servers.any(random);
            lastServer.hold(nextOrder(intended), intended, this);
        }

        /** Starts the next step. */
        @Override
        public void accept(long intended) {
            var booking = Objects.requireNonNull(lastServer).booking(nextOrder(intended), lastStepAt);
            MeteredClient meteredClient = servers.any(random);
            lastServer = meteredClient;
            step = step == Step.PAYMENT ? Step.REFUND : fate == Fate.RELEASED ? Step.RELEASE : Step.PAYMENT;
            switch (step) {
                case RELEASE -> meteredClient.release(booking, intended, this);
                case REFUND -> meteredClient.refund(booking, intended, this);
                default -> meteredClient.pay(booking, intended, this);
            }
        }

        @Override
        public void committed(Position last) {
            if (step == Step.RELEASE || step == Step.REFUND) {
                show.giveUp(seats);
                return;
            }
            if (step == Step.HOLD && origin == Origin.ON_TOP) holdsOwed.decrementAndGet();
            if ((fate == Fate.RELEASED || fate == Fate.ABANDONED)
                    && Objects.requireNonNull(lastServer).holdTime() instanceof Duration holdTime) {
                // The store releases it. A seat map would show that a moment later.
                pacer.at(System.nanoTime() + holdTime.toNanos() + SECOND_NANOS / 4, _ -> show.giveUp(seats));
                return;
            }
            if (step == Step.HOLD ? fate == Fate.ABANDONED : fate != Fate.REFUNDED) return;
            lastStepAt = last;
            // A next step cannot be meant to start before the answer that it depends on has come.
            long now = System.nanoTime();
            pacer.at(nextDueNanos - now > 0 ? nextDueNanos : now, this);
        }

        @Override
        public void declined() {
            if (origin == Origin.PLANNED) holdsOwed.incrementAndGet();
            show.giveUp(seats);
        }

        @Override
        public void shed() {
            show.giveUp(seats);
        }

        @Override
        public Cohort cohort() {
            return cohort;
        }

        /** With new data. Whatever follows it is due about a second later. */
        private Order nextOrder(long intended) {
            nextDueNanos = intended + random.nextLong(SECOND_NANOS / 2, SECOND_NANOS * 3 / 2);
            return new Order(fan, show.id(), seatIds, cohort.promo(), payloads.next(random), null);
        }
    }
}
