package io.kestrel.lab.bench.floor;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.time.Duration;

/** {@code bench floor}. */
public final class FloorScenario implements Scenario {
    public static final Duration LENGTH = Duration.ofSeconds(20);
    public static final Duration WARM_UP = Duration.ofSeconds(10);

    @Override
    public String name() {
        return "floor";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (!options.connect().isEmpty())
            throw new ClusterException("The floor runs processes of its own. Leave out --connect.");
        double rate = options.plan().rate();
        Duration warmUp = options.warmUp().orElse(WARM_UP);
        Duration length = options.length().orElse(LENGTH);
        run.requireDiskFor(Mix.events(rate, warmUp, length), OnSalePlan.FULL_DATA_BYTES);
        FloorResult floor = Floor.measure(run, rate, warmUp, length);
        run.report()
                .figure("unanswered", floor.unanswered())
                .figure("committedPerSecond", floor.committedPerSecond())
                .figure("eventsPerSecond", floor.eventsPerSecond())
                .figure("bytesPerSecond", floor.bytesPerSecond())
                .figure("p50Ms", floor.p50Ms())
                .figure("p99Ms", floor.p99Ms())
                .figure("p999Ms", floor.p999Ms())
                .figure("maxMs", floor.maxMs());
    }
}
