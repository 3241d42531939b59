package io.kestrel.lab.bench.load;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.EventVisitor;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.audit.SubscriberDigest;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.plan.Share;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The read views of an on-sale. Their lag runs from an event's timestamp, which is given before it is replicated. */
final class Subscribers implements AutoCloseable {
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final Meter meter;
    private final Ledger ledger;
    /** Whoever reads everything is a service of its own, and does not hold up a server's buyers. */
    private final ClientRuntime readersThreads;

    Subscribers(OnSalePlan plan, List<Catalogue> catalogues, List<KestrelClient> clients, Meter meter, TestBed bed) {
        this.meter = meter;
        ledger = bed.ledger();
        Share share = bed.machines().shareOfLoad();
        readersThreads = ClientRuntime.start(Math.max(1, share.of(plan.readers())));
        for (int i = 0; i < share.of(plan.readers()); i++) {
            followEverything(bed.clientBuilder().runtime(readersThreads).build());
        }
        for (int i = 0; i < plan.followers(); i++) {
            if (!share.has(i)) continue;
            for (Catalogue catalogue : catalogues)
                subscribe(
                        clients.get(i / share.count() % clients.size()),
                        TicketEvents.showTag(catalogue.show(i).id()));
        }
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        readersThreads.close();
    }

    /** In place, as a service that reads a whole busy log would. It ends with its client. */
    private void followEverything(KestrelClient client) {
        SubscriberDigest subscriberDigest = ledger.subscriberDigest(null);
        EventVisitor visitor = subscriberDigest.new Visitor() {
            private long runMillis;
            private int run;

            @Override
            public void begin(long position, long timestampMillis) {
                if (timestampMillis != runMillis) timeRun();
                runMillis = timestampMillis;
                run++;
                super.begin(position, timestampMillis);
            }

            @Override
            public void through(Position reached) {
                timeRun();
                super.through(reached);
            }

            private void timeRun() {
                if (run > 0)
                    meter.delivered(
                            Duration.between(Instant.ofEpochMilli(runMillis), Instant.now())
                                    .toNanos(),
                            run);
                run = 0;
            }
        };
        client.async()
                .follow(Query.ALL, ledger.start(), visitor)
                .whenComplete((ended, failure) -> subscriberDigest.failed("ended early: " + failure));
    }

    private void subscribe(KestrelClient client, String tag) {
        subscriptions.add(follow(client, ledger.subscriberDigest(tag), tag, ledger.start(), meter));
    }

    static Subscription follow(
            KestrelClient client,
            SubscriberDigest subscriberDigest,
            @Nullable String tag,
            Position after,
            Meter meter) {
        Subscription subscription = client.subscribe(tag == null ? Query.ALL : Query.tagged(tag), after);
        subscription
                .forEach(
                        delivery -> {
                            timeLag(delivery.events(), meter);
                            subscriberDigest.saw(delivery);
                        },
                        Runnable::run)
                .whenComplete((ended, failure) -> subscriberDigest.failed("ended early: " + failure));
        return subscription;
    }

    private static void timeLag(List<StoredEvent> events, Meter meter) {
        Instant now = Instant.now();
        int from = 0;
        for (int i = 1; i <= events.size(); i++) {
            StoredEvent first = events.get(from);
            if (i < events.size() && events.get(i).timestampMillis() == first.timestampMillis()) continue;
            meter.delivered(Duration.between(first.timestamp(), now).toNanos(), i - from);
            from = i;
        }
    }
}
