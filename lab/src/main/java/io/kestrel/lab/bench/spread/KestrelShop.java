package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.Rules;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;

final class KestrelShop implements Shop {
    private static final int SERVERS = 32;
    private static final int MOST_IN_FLIGHT = 500_000;

    private final TestBed bed;
    private final Meter meter;
    private final ApplicationServers servers;
    private final String prefix;

    KestrelShop(TestBed bed) {
        this(bed, SERVERS);
    }

    KestrelShop(TestBed bed, int serverCount) {
        this.bed = bed;
        meter = new Meter(bed.timeline(), bed.processes(), MOST_IN_FLIGHT);
        servers = new ApplicationServers(bed, serverCount, Rules.STANDARD, meter);
        prefix = bed.idPrefix();
    }

    @Override
    public void buy(Purchase purchase, long intendedNanos) {
        List<String> seats = List.of(Long.toString(purchase.seat()));
        var order = new Order(prefix + purchase.fan(), prefix + purchase.show(), seats, null, purchase.data(), null);
        servers.any(ThreadLocalRandom.current()).sell(order, intendedNanos);
    }

    @Override
    public List<ScheduledExecutorService> loops() {
        return servers.loops();
    }

    @Override
    public Meter meter() {
        return meter;
    }

    @Override
    public List<String> audit() {
        return bed.audit(Rules.STANDARD);
    }

    @Override
    public void close() {
        servers.close();
    }
}
