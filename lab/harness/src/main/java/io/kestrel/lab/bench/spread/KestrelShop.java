package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.tickets.Checks;
import io.kestrel.tickets.Rules;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;

final class KestrelShop extends TestBedShop {
    static final int USUAL_SERVERS = 32;

    private final ApplicationServers servers;
    private final String prefix;

    KestrelShop(TestBed bed, int serverCount) {
        super(bed);
        servers = new ApplicationServers(bed, serverCount, Rules.STANDARD, Checks.CONDITIONS, meter());
        prefix = bed.idPrefix();
    }

    @Override
    public void buy(Purchase purchase, long intendedNanos) {
        servers.any(ThreadLocalRandom.current()).sell(purchase.toOrder(prefix), intendedNanos);
    }

    @Override
    public List<ScheduledExecutorService> loops() {
        return servers.loops();
    }

    @Override
    public void close() {
        servers.close();
    }
}
