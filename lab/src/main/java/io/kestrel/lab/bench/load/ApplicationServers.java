package io.kestrel.lab.bench.load;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Many clients, each with connections of its own. They share only their threads. */
public final class ApplicationServers implements AutoCloseable {
    /** A call that has no final answer after this long counts as unanswered. */
    public static final Duration DEADLINE = Duration.ofSeconds(30);

    private final List<KestrelClient> clients = new ArrayList<>();
    private final List<Till> tills = new ArrayList<>();

    /** Returns once each has had an answer from the cluster. */
    public ApplicationServers(TestBed bed, int count, Rules rules, Meter meter) {
        this(Stream.generate(() -> bed.newClient(DEADLINE)).limit(count).toList(), rules, meter, bed.ledger());
    }

    ApplicationServers(List<KestrelClient> own, Rules rules, Meter meter, Ledger ledger) {
        for (KestrelClient client : own) {
            clients.add(client);
            tills.add(new Till(new BoxOffice(client.async(), rules), meter, ledger));
        }
        Read nothing = Read.of(Selection.count(Query.tagged("bench:connected")));
        clients.stream().map(client -> client.async().read(nothing)).toList().forEach(CompletableFuture::join);
    }

    public List<KestrelClient> clients() {
        return Collections.unmodifiableList(clients);
    }

    /** Any one, as behind a load balancer. */
    public Till any(RandomGenerator random) {
        return tills.get(random.nextInt(tills.size()));
    }

    @Override
    public void close() {
        clients.forEach(KestrelClient::close);
    }
}
