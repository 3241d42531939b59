package io.kestrel.cli.bench;

import io.kestrel.cli.CommandFailure;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.fleet.FleetPlan;
import java.util.List;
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

    @Option(
            names = "--voter-hosts",
            paramLabel = "N",
            description = "How many of the first machines are kept for the voters. Default: 1.")
    int voterHosts = 1;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "With several machines, the first of the ports to use: three a node. Default: ${DEFAULT-VALUE}.")
    int basePort = 10_000;

    @Option(
            names = "--large-voters",
            description = "Size the voters for speed. Otherwise they are as small as the rest.")
    boolean largeVoters;

    FleetPlan plan(BenchOptions options) {
        if (options.nodes() < FleetPlan.LEAST_NODES)
            throw CommandFailure.invalid(
                    "Give --nodes, the number of processes in all: " + FleetPlan.LEAST_NODES + " or more.");
        if (!options.connect().isEmpty())
            throw CommandFailure.invalid("This scenario needs a cluster of its own. Leave out --connect.");
        if (voterHosts < 1 || voterHosts > Math.min(hosts.size(), FleetPlan.VOTERS))
            throw CommandFailure.invalid("--voter-hosts must be from 1 to 5, and no more than there are --hosts.");
        return new FleetPlan(
                options.nodes(),
                List.copyOf(hosts),
                voterHosts,
                basePort,
                largeVoters,
                options.rate().orElse(FleetPlan.USUAL_RATE * options.scale()),
                options.warmUp().map(time -> (int) time.toSeconds()).orElse(WARM_UP_SECONDS),
                options.length().map(time -> (int) time.toSeconds()).orElse(SECONDS),
                options.seed(),
                SeverableNode.class.getName());
    }
}
