package io.kestrel.lab.cli.bench;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.fleet.FleetPlan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a fleet is spread over machines. Every machine is given the same. */
final class FleetOptions {
    private static final int WARM_UP_SECONDS = 6;
    private static final int SECONDS = 20;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "The machines. Run 'bench fleet' on the first, and 'bench fleet-host' with the same options and --seed on each other. Default: this one alone.")
    List<String> hosts = List.of("127.0.0.1");

    @Option(names = "--voters", paramLabel = "3|5", description = "Default: ${DEFAULT-VALUE}.")
    int voters = 5;

    @Option(
            names = "--voter-hosts",
            paramLabel = "N",
            description = "How many of the first machines are kept for the voters. Default: 1.")
    int voterHosts = 1;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "With several machines, the first of the ports to use: three a node. Default: 10000.")
    @Nullable
    Integer basePort;

    // With it five voters and ten replicas committed 120,868 appends a second; small processes were not compared at
    // that rate. Off because small ones let a whole fleet fit one machine. Turn it on for a high --rate on several
    // machines. See journal/read-replicas.md.
    @Option(
            names = "--large",
            description = "Size every process for speed, as a high --rate needs. Otherwise all are small.")
    boolean large;

    FleetPlan plan(BenchOptions options) {
        if (options.nodes() < FleetPlan.LEAST_NODES)
            throw CommandFailure.invalid(
                    "Give --nodes, the number of processes in all: " + FleetPlan.LEAST_NODES + " or more.");
        if (!options.connect().isEmpty())
            throw CommandFailure.invalid("This scenario needs a cluster of its own. Leave out --connect.");
        if (voters != 3 && voters != 5) throw CommandFailure.invalid("--voters must be 3 or 5.");
        if (voterHosts < 1 || voterHosts > Math.min(hosts.size(), voters))
            throw CommandFailure.invalid(
                    "--voter-hosts must be 1 or more, and no more than there are voters or --hosts.");
        if (basePort != null && hosts.size() == 1)
            throw CommandFailure.invalid("--base-port goes with several --hosts. One machine takes free ports.");
        int serverCount = options.servers().orElse(options.nodes() * 2 / 5);
        if (serverCount < 1 || serverCount > options.nodes() - voters - 1)
            throw CommandFailure.invalid(
                    "--servers must be 1 or more, and leave room for the voters and a read replica.");
        return new FleetPlan(
                options.nodes(),
                voters,
                serverCount,
                List.copyOf(hosts),
                voterHosts,
                Objects.requireNonNullElse(basePort, 10_000),
                large,
                options.rate().orElse(FleetPlan.USUAL_RATE * options.scale()),
                options.warmUp().map(time -> (int) time.toSeconds()).orElse(WARM_UP_SECONDS),
                options.length().map(time -> (int) time.toSeconds()).orElse(SECONDS),
                options.seed(),
                SeverableNode.class.getName());
    }
}
