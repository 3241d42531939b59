package io.kestrel.lab.bench.load;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.audit.LedgerExtract;
import io.kestrel.lab.bench.audit.SubscriberDigest;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.ProcessUse;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.measure.WarmUp;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.model.Position;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One application server with a process to itself, and its share of an on-sale that many such processes run together. */
public final class LoneServer implements AutoCloseable {
    private static final int SERVERS_PER_READER = 100;
    private static final int PAYLOAD_POOL_BYTES = 256 << 10;
    private static final double RATE_WITHOUT_RAMP = 50;
    private static final int MOST_IN_FLIGHT = 10_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final OnSalePlan plan;
    private final int number;
    private final Ledger ledger;
    private final Timeline timeline = new Timeline(_ -> {});
    private final Meter meter = new Meter(timeline, new ProcessUse(Map::of), MOST_IN_FLIGHT);
    private final Catalogue catalogue;
    private final ApplicationServers server;
    private final KestrelClient subscriber;
    private final Subscription subscription;
    private final SubscriberDigest subscriberDigest;

    /**
     * Connects and subscribes.
     *
     * @param plan the whole on-sale, the same in every process
     * @param start the head before it
     */
    public LoneServer(OnSalePlan plan, int number, Position start, Supplier<KestrelClient> clients) {
        KestrelClient client = clients.get();
        this.plan = plan;
        this.number = number;
        ledger = new Ledger(start);
        catalogue = new Catalogue(plan, Long.toString(start.value(), Character.MAX_RADIX) + ".");
        server = new ApplicationServers(
                List.of(client), plan.rules(), async -> new BoxOffice(async, plan.rules()), meter, ledger);
        String tag = number % SERVERS_PER_READER == 0
                ? null
                : TicketEvents.showTag(catalogue.show(number).id());
        subscriberDigest = ledger.subscriberDigest(tag);
        // Whoever reads everything is a service of its own, and does not hold up a server's buyers.
        subscriber = tag == null ? clients.get() : client;
        subscription = Subscribers.follow(subscriber, subscriberDigest, tag, start, meter);
    }

    /** Warms up, and then measures for {@code length}, with its share of the crowd half way. */
    public Phase sell(Duration length, boolean withCrowd) {
        long seed = Objects.hash(plan.seed(), number, ledger.start().value());
        var random = new SplittableRandom(seed);
        var payloads = new Payloads(seed, plan.dataBytes(), PAYLOAD_POOL_BYTES);
        Phase phase;
        try (var shoppers = new Shoppers(
                Pacer.sparseOn(server.loops().getFirst(), random.split()), () -> catalogue, payloads, server)) {
            long measuredFrom = System.nanoTime() + plan.warmUp().toNanos();
            double rate = plan.rate() / plan.servers();
            long startNanos = System.nanoTime();
            shoppers.start(nanos -> Math.max(
                    Math.min(rate, RATE_WITHOUT_RAMP), rate * WarmUp.share(nanos - startNanos, plan.warmUp())));
            if (withCrowd) joinCrowd(shoppers, measuredFrom + length.toNanos() / 2, random);
            Pacer.sleepUntil(measuredFrom);
            meter.endPhase();
            Pacer.sleep(length);
            phase = meter.endPhase();
        }
        meter.awaitIdle(TIMEOUT);
        meter.awaitAnswers(phase, Duration.ZERO);
        return phase;
    }

    /** Once every server has stopped: gives the subscriber time to reach {@code head}, and sums up what was seen. */
    public LedgerExtract finish(long head) {
        Pacer.await(() -> subscriberDigest.isDone(head), TIMEOUT);
        return LedgerExtract.of(ledger);
    }

    public Map<String, Long> failures() {
        return meter.failures();
    }

    @Override
    public void close() {
        subscription.close();
        subscriber.close();
        server.close();
        timeline.close();
    }

    private void joinCrowd(Shoppers shoppers, long openingNanos, RandomGenerator random) {
        String name = catalogue.id("hot");
        var stadium = new Show(name, plan.crowd() * 6);
        long[] arrivals = IntStream.iterate(number, buyer -> buyer < plan.crowd(), buyer -> buyer + plan.servers())
                .mapToLong(_ -> openingNanos + random.nextLong(TimeUnit.SECONDS.toNanos(1)))
                .toArray();
        shoppers.joinCrowd(arrivals, stadium, Cohort.crowdWith(name));
    }
}
