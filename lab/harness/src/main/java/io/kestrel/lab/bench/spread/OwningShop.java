package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.measure.Meter;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** A shop that takes something else down with it when it closes: its cluster, or its folder. */
record OwningShop(Shop shop, Runnable afterClose) implements Shop {
    /** {@code afterClose} also runs if the shop cannot be opened. */
    static Shop open(Supplier<Shop> opener, Runnable afterClose) {
        try {
            return new OwningShop(opener.get(), afterClose);
        } catch (RuntimeException e) {
            afterClose.run();
            throw e;
        }
    }

    @Override
    public void buy(Purchase purchase, long intendedNanos) {
        shop.buy(purchase, intendedNanos);
    }

    @Override
    public List<ScheduledExecutorService> loops() {
        return shop.loops();
    }

    @Override
    public Meter meter() {
        return shop.meter();
    }

    @Override
    public List<String> audit() {
        return shop.audit();
    }

    @Override
    public void close() {
        try {
            shop.close();
        } finally {
            afterClose.run();
        }
    }
}
