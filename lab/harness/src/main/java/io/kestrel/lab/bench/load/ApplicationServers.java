package io.kestrel.lab.bench.load;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Checks;
import io.kestrel.tickets.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Many clients, each with connections of its own. They share only their threads. */
public final class ApplicationServers implements AutoCloseable {
    /** A call that has no final answer after this long counts as unanswered. */
    public static final Duration DEADLINE = Duration.ofSeconds(30);

    private final List<KestrelClient> clients = new ArrayList<>();
    private final List<MeteredClient> meteredClients = new ArrayList<>();
    private final Map<ScheduledExecutorService, List<MeteredClient>> tillsByLoop = new LinkedHashMap<>();
    private final ThreadLocal<List<MeteredClient>> nearby = ThreadLocal.withInitial(() -> meteredClients);

    /** Returns once each has had an answer from the cluster. */
    public ApplicationServers(TestBed bed, int count, Rules rules, Checks checks, Meter meter) {
        this(bed, count, rules, client -> new BoxOffice(client, rules, checks), meter);
    }

    ApplicationServers(TestBed bed, int count, Rules rules, Function<AsyncClient, BoxOffice> office, Meter meter) {
        this(Stream.generate(() -> bed.newClient(DEADLINE)).limit(count).toList(), rules, office, meter, bed.ledger());
        bed.timeline()
                .rate(
                        Timeline.Chart.RATE,
                        "resends",
                        () -> clients.stream()
                                .mapToLong(client -> client.stats().resends())
                                .sum());
    }

    ApplicationServers(
            List<KestrelClient> own, Rules rules, Function<AsyncClient, BoxOffice> office, Meter meter, Ledger ledger) {
        for (KestrelClient client : own) {
            clients.add(client);
            meteredClients.add(new MeteredClient(office.apply(client.async().inAnyOrder()), rules, meter, ledger));
            tillsByLoop
                    .computeIfAbsent(client.async().executor(), _ -> new ArrayList<>())
                    .add(meteredClients.getLast());
        }
        tillsByLoop.forEach((loop, onIt) -> loop.execute(() -> nearby.set(onIt)));
        Read nothing = Read.of(Selection.count(Query.tagged("bench:connected")));
        clients.stream().map(client -> client.async().read(nothing)).toList().forEach(CompletableFuture::join);
    }

    public List<KestrelClient> clients() {
        return Collections.unmodifiableList(clients);
    }

    /** The threads that they share. Buyers who arrive there, as they would at a real server, need no hand-off. */
    public List<ScheduledExecutorService> loops() {
        return List.copyOf(tillsByLoop.keySet());
    }

    /** Any one, as behind a load balancer. On one of the {@link #loops}, it is one of those that run there. */
    public MeteredClient any(RandomGenerator random) {
        List<MeteredClient> choice = nearby.get();
        return choice.get(random.nextInt(choice.size()));
    }

    @Override
    public void close() {
        clients.forEach(KestrelClient::close);
    }
}
