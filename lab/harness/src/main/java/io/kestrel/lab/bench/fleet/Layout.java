package io.kestrel.lab.bench.fleet;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.report.LostNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives each node its addresses and its command. Every machine works out the same. */
final class Layout {
    private final FleetPlan plan;
    private final BenchOptions options;
    private final Path folder;
    private final List<Integer> ports = new ArrayList<>();

    Layout(FleetPlan plan, BenchOptions options, Path folder) {
        this.plan = plan;
        if (options.secure())
            throw new ClusterException("This scenario cannot run with TLS and tokens. Leave out --secure.");
        this.options = options;
        this.folder = folder;
        for (int i = 0; i < 3 * (plan.voters() + plan.replicas()); i++)
            ports.add(plan.hosts().size() == 1 ? FreePorts.claim() : plan.basePort() + 1 + i);
    }

    List<String> voterAddresses() {
        return IntStream.range(0, plan.voters())
                .mapToObj(node -> address(node, 0))
                .toList();
    }

    List<NodeHttp> voterDoors() {
        return IntStream.range(0, plan.voters())
                .mapToObj(node -> new NodeHttp(address(node, 1)))
                .toList();
    }

    FleetNode node(int node, Consumer<LostNode> onLoss) {
        String id = id(node);
        List<String> jvmFlags = plan.jvmFlagsOn(plan.hostOfNode(node));
        var spec = new NodeSpec(
                id,
                folder.resolve(id),
                listening(node, 0),
                listening(node, 1),
                listening(node, 2),
                address(node, 2),
                List.of(),
                Stream.concat(jvmFlags.stream(), options.jvmFlags().stream()).toList(),
                plan.nodeMain(),
                Stream.concat(Stream.of("--insecure"), options.nodeArguments().stream())
                        .toList());
        String voters = IntStream.range(0, plan.voters())
                .mapToObj(voter -> id(voter) + "=" + address(voter, 2))
                .collect(Collectors.joining(","));
        return new FleetNode(
                id,
                address(node, 0),
                address(node, 1),
                spec.command("fleet-" + Math.abs(plan.seed()), voters),
                log(id),
                onLoss);
    }

    Path log(String id) {
        return folder.resolve("logs").resolve(id + ".log");
    }

    void releasePorts() {
        ports.forEach(FreePorts::release);
    }

    private String id(int node) {
        return (node < plan.voters() ? "n" : "r") + (node + 1);
    }

    private String address(int node, int door) {
        return plan.hosts().get(plan.hostOfNode(node)) + ":" + ports.get(3 * node + door);
    }

    private String listening(int node, int door) {
        boolean loopback = plan.hosts().get(plan.hostOfNode(node)).startsWith("127.");
        return loopback ? address(node, door) : "0.0.0.0:" + ports.get(3 * node + door);
    }
}
