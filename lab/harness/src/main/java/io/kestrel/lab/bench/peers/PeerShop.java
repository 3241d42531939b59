package io.kestrel.lab.bench.peers;

import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Step;
import io.kestrel.lab.bench.spread.Purchase;
import io.kestrel.lab.bench.spread.Shop;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Retries, timing and the audit, which are the same for every peer. */
final class PeerShop implements Shop {
    private final PeerStore store;
    private final Servers servers;
    private final Meter meter;
    private final Map<String, String> fanBySeat = new ConcurrentHashMap<>();
    private final Set<String> seatsInDoubt = ConcurrentHashMap.newKeySet();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();

    private PeerShop(PeerStore store, Servers servers, Meter meter) {
        this.store = store;
        this.servers = servers;
        this.meter = meter;
    }

    static PeerShop open(Path folder, Meter meter, Function<Servers, PeerStore> start) {
        var servers = new Servers(folder);
        try {
            return new PeerShop(start.apply(servers), servers, meter);
        } catch (RuntimeException e) {
            servers.close();
            throw e;
        }
    }

    @Override
    public void buy(Purchase purchase, long intendedNanos) {
        Meter.Call call = meter.begin(intendedNanos);
        if (call != null) attempt(purchase, call, 0);
    }

    @Override
    public Meter meter() {
        return meter;
    }

    @Override
    public List<String> audit() {
        Map<String, String> missing = new HashMap<>(fanBySeat);
        Map<String, Integer> tickets = new HashMap<>();
        store.scan((seat, fan) -> {
            if (!missing.remove(seat, fan) && !seatsInDoubt.remove(seat)) violations.add(seat + " has a sale too many");
            if (tickets.merge(fan, 1, Integer::sum) > Purchase.TICKETS_PER_FAN) violations.add(fan + " has too many");
        });
        if (!missing.isEmpty()) violations.add(missing.size() + " acknowledged sales are missing");
        return violations.stream().limit(5).toList();
    }

    @Override
    public void close() {
        servers.close();
    }

    private void attempt(Purchase purchase, Meter.Call call, int conflicts) {
        store.attempt(purchase).whenComplete((result, failure) -> {
            switch (result) {
                case null -> {
                    seatsInDoubt.add(purchase.seatTag());
                    call.unanswered(String.valueOf(failure));
                }
                case SOLD -> {
                    if (fanBySeat.put(purchase.seatTag(), purchase.fanTag()) != null)
                        violations.add(purchase.seatTag() + " was sold twice");
                    call.committed(Step.SALE, 1, conflicts);
                }
                case REFUSED -> call.declined(conflicts);
                case CONFLICT -> attempt(purchase, call, conflicts + 1);
            }
        });
    }
}
