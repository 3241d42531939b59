package io.kestrel.lab.bench.floor;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Runs the floor's processes, as many, on the same machines and with the same JVM flags as the nodes of any other scenario.
 * The machines do all of it together.
 */
public final class Floor implements AutoCloseable {
    static final String ANSWER = "answer ";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);
    private static final double LEAST_BOUND_APART_MS = 50;

    private final Run run;
    private final Machines machines;
    private final Path folder;
    /** Those of this machine, by their number from 0. */
    private final Map<Integer, Child> nodes = new TreeMap<>();

    private final List<Integer> ports = new ArrayList<>();

    private Floor(Run run) {
        this.run = run;
        machines = run.machines();
        folder = run.newFolder("floor");
    }

    /** The yardstick for an on-sale of this length. */
    public static double p99MsFor(Run run, OnSalePlan plan, Duration length) {
        if (!run.options().connect().isEmpty())
            run.report().note("The floor was measured on this machine, not on the cluster's.");
        Duration warmUp = Collections.min(List.of(plan.warmUp(), FloorScenario.WARM_UP));
        return measure(run, plan.rate(), warmUp, Collections.min(List.of(length, FloorScenario.LENGTH)))
                .p99Ms();
    }

    /** For a group's p99 on several machines. A floor that is unknown or infinite eases nothing. */
    public static double boundApartMs(double floorMs) {
        return Double.isFinite(floorMs) ? Math.max(LEAST_BOUND_APART_MS, 3 * floorMs) : LEAST_BOUND_APART_MS;
    }

    /** Adds the audit, that every node's disk holds exactly the chain proposed, to the run's report. */
    static FloorResult measure(Run run, double rate, Duration warmUp, Duration length) {
        run.say("Starting " + run.options().nodes() + " processes for the floor");
        try (var floor = new Floor(run)) {
            floor.start();
            int leader = floor.awaitLeader();
            FloorResult result = floor.machines.on(
                    floor.machines.machineOfVoter(leader),
                    () -> floor.load(floor.node(leader), rate, warmUp, length),
                    FloorResult.class);
            run.report().audited(floor.fromAll(floor.audit(result.lastProposed())));
            return result;
        }
    }

    @Override
    public void close() {
        nodes.forEach((number, node) -> node.lostAs("the floor's " + id(number)).ifPresent(run.report()::lost));
        nodes.values().forEach(Child::close);
        ports.forEach(FreePorts::release);
        Folders.delete(folder);
    }

    private void start() {
        BenchOptions options = run.options();
        List<String> voters = new ArrayList<>();
        for (int number = 0; number < options.nodes(); number++) {
            int peerListener = 3 * number + 2;
            String address = machines.on(machines.machineOfVoter(number), () -> claim(peerListener), String.class);
            voters.add(id(number) + "=" + address);
        }
        for (int number = 0; number < options.nodes(); number++) {
            if (machines.machineOfVoter(number) != machines.own()) continue;
            List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
            command.addAll(options.nodeJvmFlags(machines.votersHere(options.nodes())));
            command.addAll(List.of("-cp", NodeSpec.classPath(), FloorNode.class.getName()));
            command.addAll(List.of(id(number), folder.resolve(id(number)).toString(), Long.toString(options.seed())));
            command.addAll(voters);
            nodes.put(number, new Child(new ProcessBuilder(command), folder.resolve(id(number) + ".log"), true));
        }
        nodes.values().forEach(node -> ask(node, "role"));
        machines.waitForAll();
        machines.on(0, () -> {
            if (!Pacer.await(() -> ask(node(0), "found").equals("true"), TIMEOUT))
                throw node(0).failure("The floor's cluster could not be founded");
        });
    }

    private String claim(int listener) {
        String address = machines.ownAddress(listener);
        ports.add(NodeSpec.port(address));
        return address;
    }

    /** Returns its number. Looks are counted, not timed, so that all machines give up at the same one. */
    private int awaitLeader() {
        for (long look = 0; look < TIMEOUT.dividedBy(BETWEEN_LOOKS); look++) {
            List<String> roles = fromAll(nodes.entrySet().stream()
                    .map(node -> ask(node.getValue(), "role") + " " + node.getKey())
                    .toList());
            Optional<String> leader =
                    roles.stream().filter(role -> role.startsWith("LEADER ")).findFirst();
            if (leader.isPresent() && roles.stream().noneMatch(role -> role.startsWith("UNCONFIRMED ")))
                return Integer.parseInt(leader.get().substring("LEADER ".length()));
            Pacer.sleep(BETWEEN_LOOKS);
        }
        String what = "The floor's cluster elected no leader";
        throw nodes.values().stream()
                .findFirst()
                .map(node -> node.failure(what))
                .orElse(new ClusterException(what));
    }

    private FloorResult load(Child leader, double rate, Duration warmUp, Duration length) {
        try (Timeline timeline = run.newTimeline("the floor")) {
            timeline.rate(Chart.RATE, "committed", () -> Double.parseDouble(ask(leader, "appends")));
            timeline.gauge(Chart.WAIT, "appends", () -> Double.parseDouble(ask(leader, "recent")));
            ask(leader, "load " + rate + " " + warmUp + " " + length);
            Pacer.sleep(warmUp);
            timeline.mark("warm");
            Pacer.sleep(length);
        }
        try {
            return new ObjectMapper().readValue(ask(leader, "result"), FloorResult.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> audit(String proposed) {
        return nodes.values().parallelStream()
                .map(node -> {
                    Pacer.await(() -> ask(node, "head").equals(proposed), TIMEOUT);
                    return ask(node, "chain");
                })
                .filter(chain -> !chain.equals(proposed))
                .map(chain -> "a log of the floor ends with " + chain + ", not " + proposed)
                .toList();
    }

    private List<String> fromAll(List<String> own) {
        return machines.fromAll(own.toArray(String[]::new), String[].class).stream()
                .flatMap(Arrays::stream)
                .toList();
    }

    private Child node(int number) {
        return Objects.requireNonNull(nodes.get(number));
    }

    private static String id(int number) {
        return "n" + (number + 1);
    }

    private static String ask(Child node, String command) {
        Process process = node.process();
        synchronized (process) {
            try {
                process.outputWriter().append(command).append('\n').flush();
                // The JVM itself prints to standard output if it is told to log, or to run a profiler.
                for (String line; (line = process.inputReader().readLine()) != null; ) {
                    if (line.startsWith(ANSWER)) return line.substring(ANSWER.length());
                }
                throw ended(node, "");
            } catch (IOException e) {
                throw ended(node, ": " + e.getMessage());
            }
        }
    }

    /** Its pipes close a moment before it has an exit code. */
    private static ClusterException ended(Child node, String detail) {
        Pacer.await(() -> !node.process().isAlive(), Duration.ofSeconds(5));
        return node.failure("A process of the floor has ended" + detail);
    }
}
