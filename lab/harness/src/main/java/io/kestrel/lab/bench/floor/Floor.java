package io.kestrel.lab.bench.floor;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the floor's processes, as many and with the same JVM flags as the nodes of any other scenario. */
public final class Floor implements AutoCloseable {
    static final String ANSWER = "answer ";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Path folder;
    private final List<Child> nodes = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();

    private Floor(Path folder) {
        this.folder = folder;
    }

    /** Adds the audit, that every node's disk holds exactly the chain proposed, to the run's report. */
    public static FloorResult measure(Run run, double rate, Duration warmUp, Duration length) {
        run.say("Starting " + run.options().nodes() + " processes for the floor");
        try (var floor = new Floor(run.newFolder("floor"))) {
            Child leader = floor.start(run.options());
            FloorResult result;
            try (Timeline timeline = run.newTimeline("the floor")) {
                timeline.rate(Chart.RATE, "committed", () -> Double.parseDouble(ask(leader, "appends")));
                timeline.gauge(Chart.WAIT, "appends", () -> Double.parseDouble(ask(leader, "recent")));
                ask(leader, "load " + rate + " " + warmUp + " " + length);
                Pacer.sleep(warmUp);
                timeline.mark("warm");
                Pacer.sleep(length);
            }
            result = new ObjectMapper().readValue(ask(leader, "result"), FloorResult.class);
            run.report().audited(floor.audit(result.lastProposed()));
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        nodes.forEach(Child::close);
        ports.forEach(FreePorts::release);
        Folders.delete(folder);
    }

    /** Returns the leader. */
    private Child start(BenchOptions options) {
        List<String> voters = new ArrayList<>();
        for (int i = 1; i <= options.nodes(); i++) {
            ports.add(FreePorts.claim());
            voters.add("n" + i + "=127.0.0.1:" + ports.getLast());
        }
        for (int i = 1; i <= options.nodes(); i++) {
            List<String> command = new ArrayList<>();
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.addAll(options.nodeJvmFlags());
            command.addAll(List.of("-cp", NodeSpec.classPath(), FloorNode.class.getName()));
            command.addAll(List.of("n" + i, folder.resolve("n" + i).toString(), Long.toString(options.seed())));
            command.addAll(voters);
            nodes.add(new Child(new ProcessBuilder(command), folder.resolve("n" + i + ".log"), true));
        }
        nodes.forEach(node -> ask(node, "role"));
        if (!Pacer.await(() -> ask(nodes.getFirst(), "found").equals("true"), TIMEOUT)) {
            throw nodes.getFirst().failure("The floor's cluster could not be founded");
        }
        Pacer.await(() -> !roles().contains("UNCONFIRMED") && roles().contains("LEADER"), TIMEOUT);
        int leader = roles().indexOf("LEADER");
        if (leader < 0) throw nodes.getFirst().failure("The floor's cluster elected no leader");
        return nodes.get(leader);
    }

    private List<String> roles() {
        return nodes.stream().map(node -> ask(node, "role")).toList();
    }

    private List<String> audit(String proposed) {
        return nodes.parallelStream()
                .map(node -> {
                    Pacer.await(() -> ask(node, "head").equals(proposed), TIMEOUT);
                    return ask(node, "chain");
                })
                .filter(chain -> !chain.equals(proposed))
                .map(chain -> "a log of the floor ends with " + chain + ", not " + proposed)
                .toList();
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
                throw node.failure("A process of the floor has ended");
            } catch (IOException e) {
                throw node.failure("A process of the floor has ended: " + e.getMessage());
            }
        }
    }
}
