package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.tickets.Rules;
import java.util.List;

/** A shop on Kestrel's own nodes. It is timed and audited alike, whichever client it sells through. */
abstract class TestBedShop implements Shop {
    private static final int MOST_IN_FLIGHT = 500_000;

    final TestBed bed;
    private final Meter meter;

    TestBedShop(TestBed bed) {
        this.bed = bed;
        meter = new Meter(bed.timeline(), bed.processes(), MOST_IN_FLIGHT);
    }

    @Override
    public final Meter meter() {
        return meter;
    }

    @Override
    public final List<String> audit() {
        return bed.audit(Rules.STANDARD);
    }
}
