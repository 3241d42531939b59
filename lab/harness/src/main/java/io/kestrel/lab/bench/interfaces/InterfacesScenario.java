package io.kestrel.lab.bench.interfaces;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.tools.Programs;
import io.kestrel.tickets.Rules;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Every operation through every interface, on small and on large inputs, one at a time. */
public final class InterfacesScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(5);
    private static final Duration WARM_UP = Duration.ofSeconds(3);
    /** Waits are compared at one rate, which the slowest interface must carry with ease. */
    private static final double SHARE_OF_SLOWEST = 0.5;
    /** Of both sizes, with the copies that are made of the log, in events of the large size at full scale. */
    private static final int EVENTS_ON_DISK = 5_000_000;

    @Override
    public String name() {
        return "interfaces";
    }

    private static List<Operation<?>> operations(Inputs inputs, Ledger ledger, KestrelClient observer) {
        inputs.storeHistories(observer, ledger);
        var sums = new Summing(inputs, ledger);
        return List.of(
                new Appending(inputs, ledger),
                new Deciding(inputs, ledger, observer),
                new Fetching(inputs, ledger, false),
                new Fetching(inputs, ledger, true),
                new Ranging(inputs, ledger, observer),
                new Following(inputs, ledger),
                new Charging(inputs, ledger, sums),
                sums,
                new Scheduling(inputs, ledger, observer));
    }

    /** The clients find the leader by themselves, so the others are given it. */
    private static Map<String, Supplier<Driver>> interfaces(Run run, TestBed bed) {
        Function<String, Path> log = name -> run.keptFolder(name + ".log").toAbsolutePath();
        Supplier<NodeSpec> leader = () -> bed.cluster().leader().spec();
        Map<String, Supplier<Driver>> interfaces = new LinkedHashMap<>();
        interfaces.put("Java", () -> new LocalDriver(new JavaCaller(bed.newClient(Call.TIMEOUT))));
        interfaces.put("Python", () -> ProcessDriver.python(log.apply("python"), bed.addressList()));
        interfaces.put("TypeScript", () -> ProcessDriver.typeScript(log.apply("typescript"), bed.addressList()));
        interfaces.put("HTTP", () -> new LocalDriver(new HttpCaller(leader.get().http())));
        interfaces.put(
                "UmaDB", () -> new LocalDriver(new UmaDbCaller(leader.get().grpc())));
        return interfaces;
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        if (options.secure()
                || !options.connect().isEmpty()
                || options.rate().isPresent()
                || options.servers().isPresent())
            throw new ClusterException(
                    "This scenario starts plain clusters, and finds its own rates. Leave out --secure, --connect, --rate and --servers.");
        run.requireDiskFor(EVENTS_ON_DISK * options.scale(), Size.LARGE.meanDataBytes);
        List<Cell> cells = new ArrayList<>();
        for (Size size : Size.values()) {
            try (TestBed bed = TestBed.open(run, size.label() + " inputs")) {
                var inputs = new Inputs(size, options.seed(), options.scale());
                cells.addAll(measureCalls(run, bed, inputs, observer -> operations(inputs, bed.ledger(), observer)));
                if (!run.report().audited(bed.audit(Rules.STANDARD)).auditPassed()) return;
                cells.addAll(new Copying(run, bed, size).measure());
                // Last, so that their rules and their many small events are in no other figure.
                cells.addAll(measureCalls(
                        run,
                        bed,
                        inputs,
                        observer -> List.of(
                                new Mapping(inputs, bed.ledger(), observer),
                                new Seating(inputs, bed.ledger(), observer))));
                if (!run.report().audited(bed.audit(Rules.STANDARD)).auditPassed()) return;
            }
        }
        Comparison.report(cells, run.report());
    }

    private static List<Cell> measureCalls(
            Run run, TestBed bed, Inputs inputs, Function<KestrelClient, List<Operation<?>>> operations) {
        Map<String, Driver> drivers = new LinkedHashMap<>();
        Map<String, String> missing = new LinkedHashMap<>();
        try (KestrelClient observer = bed.newClient(Call.TIMEOUT)) {
            interfaces(run, bed).forEach((name, opener) -> {
                try {
                    drivers.put(name, opener.get());
                } catch (Programs.Failure | ClusterException e) {
                    missing.put(name, "It could not be started: " + e.getMessage());
                }
            });
            List<Cell> cells = new ArrayList<>();
            for (Operation<?> operation : operations.apply(observer)) {
                String group = operation.name() + " " + inputs.size().label();
                List<Trial<?>> trials = new ArrayList<>();
                drivers.forEach((name, driver) -> {
                    if (!operation.isNative() || !name.equals("UmaDB"))
                        trials.add(new Trial<>(operation, driver, inputs, new Cell(group + " " + name, group)));
                });
                measure(run, trials, inputs);
                trials.forEach(trial -> cells.add(trial.cell()));
                missing.forEach((name, reason) -> {
                    cells.add(new Cell(group + " " + name, group));
                    cells.getLast().remark(reason);
                });
            }
            return cells;
        } finally {
            drivers.values().forEach(Driver::close);
        }
    }

    private static void measure(Run run, List<Trial<?>> trials, Inputs inputs) {
        Duration length = run.options().length().orElse(LENGTH);
        // All warm up before any is measured, or the first would pay for the nodes' compiler.
        for (Trial<?> trial : trials) trial.saturate(run.options().warmUp().orElse(WARM_UP));
        for (Trial<?> trial : trials) {
            run.say("Measuring " + trial.cell().name);
            trial.cell().perSecond = trial.saturate(length);
        }
        List<Trial<?>> working =
                trials.stream().filter(trial -> trial.cell().isMeasured()).toList();
        working.stream().mapToDouble(trial -> trial.cell().perSecond).min().ifPresent(slowest -> {
            long[] dueNanos = arrivals(inputs, slowest * SHARE_OF_SLOWEST, length);
            working.forEach(trial -> trial.timeWaits(dueNanos));
        });
    }

    private static long[] arrivals(Inputs inputs, double perSecond, Duration length) {
        var dueNanos = new long[Math.clamp(Math.round(perSecond * length.toMillis() / 1e3), 1, inputs.mostCalls())];
        for (int i = 1; i < dueNanos.length; i++)
            dueNanos[i] = dueNanos[i - 1] + Math.round(inputs.gapSeconds(perSecond) * 1e9);
        return dueNanos;
    }
}
