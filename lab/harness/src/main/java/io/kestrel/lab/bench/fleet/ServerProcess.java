package io.kestrel.lab.bench.fleet;

import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Processes;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.audit.LedgerExtract;
import io.kestrel.lab.bench.hosts.HostBarrier;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.load.LoneServer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.model.Position;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * An application server, and its host's hold on it. For each stage it connects, sells and reports. It takes each of
 * these steps when its host sends it a line, which holds the head of the log.
 */
public final class ServerProcess implements AutoCloseable {
    /** Histograms are as {@link Waits#encode} gives them. */
    record Findings(
            LedgerExtract ledger, double committedPerSecond, Map<String, String> waits, Map<String, Long> failures) {}

    static final String BUYERS = "buyers";
    static final String CROWD = "crowd";
    static final String SUBSCRIBERS = "subscribers";
    static final String LATENESS = "driverLate";

    private final Child child;
    private final BufferedReader answers;

    ServerProcess(FleetPlan plan, int number, List<String> voters, Path log) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(plan.jvmFlagsOn(plan.hostOfServer(number)));
        command.addAll(List.of("-cp", NodeSpec.classPath(), ServerProcess.class.getName()));
        // One address is all that a client needs. They are spread, as behind a name with several.
        command.addAll(List.of(
                HostBarrier.JSON.valueToTree(plan).toString(),
                Integer.toString(number),
                voters.get(number % voters.size())));
        child = new Child(new ProcessBuilder(command), log, true);
        answers = child.process().inputReader(StandardCharsets.UTF_8);
    }

    public static void main(String[] arguments) throws IOException {
        FleetPlan plan = HostBarrier.JSON.readValue(arguments[0], FleetPlan.class);
        var cues = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (ClientRuntime runtime = ClientRuntime.start(2)) {
            for (FleetPlan.Stage stage : plan.stages()) {
                Position start = Position.of(Long.parseLong(cues.readLine()));
                Supplier<KestrelClient> clients = () -> KestrelClient.builder(List.of(arguments[2]))
                        .runtime(runtime)
                        .timeout(ApplicationServers.DEADLINE)
                        .build();
                try (var server = new LoneServer(plan.onSale(), Integer.parseInt(arguments[1]), start, clients)) {
                    System.out.println("connected");
                    cues.readLine();
                    Phase phase = server.sell(stage.faults() ? FleetFaults.LENGTH : plan.length(), !stage.faults());
                    System.out.println("stopped");
                    LedgerExtract ledger = server.finish(Long.parseLong(cues.readLine()));
                    System.out.println(HostBarrier.JSON.writeValueAsString(findings(ledger, phase, server)));
                }
            }
            cues.readLine();
        }
    }

    private static Findings findings(LedgerExtract ledger, Phase phase, LoneServer server) {
        var crowd = new Waits();
        crowd.add(phase.hotSales().encode());
        crowd.add(phase.hotRefusals().encode());
        Map<String, String> waits = Map.of(
                BUYERS, phase.bystanders().encode(),
                CROWD, crowd.encode(),
                SUBSCRIBERS, phase.subscriberLag().encode(),
                LATENESS, phase.lateness().encode());
        return new Findings(ledger, phase.committedPerSecond(), waits, server.failures());
    }

    long pid() {
        return child.process().pid();
    }

    void cue(long head) {
        try {
            var input = child.process().getOutputStream();
            input.write((head + "\n").getBytes(StandardCharsets.UTF_8));
            input.flush();
        } catch (IOException e) {
            throw child.failure("An application server has ended by itself");
        }
    }

    String awaitStep() {
        try {
            if (answers.readLine() instanceof String line) return line;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw child.failure("An application server has ended by itself");
    }

    Findings awaitFindings() {
        try {
            return HostBarrier.JSON.readValue(awaitStep(), Findings.class);
        } catch (IOException e) {
            throw child.failure("An application server's findings cannot be read: " + e);
        }
    }

    @Override
    public void close() {
        Processes.kill(child.process());
    }
}
