package io.kestrel.lab.bench.fleet;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.audit.LogAudit;
import io.kestrel.lab.bench.audit.NodeCopy;
import io.kestrel.lab.bench.audit.TicketRules;
import io.kestrel.lab.bench.fleet.FleetPlan.Stage;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.model.Position;
import io.kestrel.tickets.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One stage's findings from all machines, added up. */
record StageResult(Stage stage, List<HostFindings> hosts, double leaderBytesPerSecond) {
    static final List<String> KINDS = List.of("voter", "replica", "server");

    Waits waits(String group) {
        var waits = new Waits();
        servers()
                .forEach(server ->
                        waits.add(Objects.requireNonNull(server.waits().get(group))));
        return waits;
    }

    double p99Ms() {
        return waits(ServerProcess.BUYERS).p99Ms();
    }

    Waits replicaLag() {
        var lag = new Waits();
        hosts.forEach(host -> lag.add(host.lag()));
        return lag;
    }

    /** Tells a machine that was starved, with the replicas below its own, from a fleet that lags. */
    private Map<String, Double> replicaLagP99ByMachine() {
        double[] p99s = hosts.stream()
                .filter(host -> host.uses().stream().anyMatch(use -> use.kind().equals("replica")))
                .mapToDouble(host -> {
                    var lag = new Waits();
                    lag.add(host.lag());
                    return lag.p99Ms();
                })
                .sorted()
                .toArray();
        return p99s.length < 2
                ? Map.of()
                : new TreeMap<>(Map.of("median", p99s[p99s.length / 2], "worst", p99s[p99s.length - 1]));
    }

    double committedPerSecond() {
        return servers().mapToDouble(ServerProcess.Findings::committedPerSecond).sum();
    }

    Map<String, Long> failures() {
        Map<String, Long> failures = new TreeMap<>();
        servers()
                .forEach(server ->
                        server.failures().forEach((reason, calls) -> failures.merge(reason, calls, Long::sum)));
        return failures;
    }

    FleetFaults.Outcome fleetFaults() {
        return hosts.stream()
                .map(HostFindings::fleetFaults)
                .reduce(FleetFaults.Outcome.NONE, FleetFaults.Outcome::plus);
    }

    double peakMiB(String kind) {
        return uses(kind).mapToDouble(HostFindings.Use::peakMiB).max().orElse(0);
    }

    /** The voters' logs are held against every server's answers, and every other log against theirs. */
    List<String> audit(long start, List<NodeCopy> voters, Rules rules) {
        var ledger = new Ledger(Position.of(start));
        servers().forEach(server -> server.ledger().addTo(ledger));
        List<String> violations =
                new ArrayList<>(new LogAudit(ledger, voters, new TicketRules(rules)).run(Duration.ZERO));
        List<HostFindings.Node> nodes = nodes().toList();
        HostFindings.Node voter = nodes.getFirst();
        if (nodes.size() != voters.size() + stage.replicas())
            violations.add("only " + nodes.size() + " nodes were audited");
        for (HostFindings.Node node : nodes) {
            if (node.hashes().differ() || !node.digest().equals(voter.digest()))
                violations.add(node + " differs from " + voter);
        }
        return violations;
    }

    Map<String, Object> figures() {
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("committedPerSecond", committedPerSecond());
        figures.put("p50Ms", waits(ServerProcess.BUYERS).percentileMs(50));
        figures.put("p99Ms", p99Ms());
        for (String group : List.of(ServerProcess.CROWD, ServerProcess.SUBSCRIBERS, ServerProcess.LATENESS))
            figures.put(group + "P99Ms", waits(group).p99Ms());
        if (!stage.faults()) {
            figures.put("replicaLagP50Ms", replicaLag().percentileMs(50));
            figures.put("replicaLagP99Ms", replicaLag().p99Ms());
            figures.put("replicaLagP99MsByMachine", replicaLagP99ByMachine());
            figures.put("leaderMBPerSecond", leaderBytesPerSecond / 1e6);
        }
        figures.put(
                "nodesAtDepth",
                nodes().collect(Collectors.groupingBy(HostFindings.Node::depth, TreeMap::new, Collectors.counting())));
        for (String kind : KINDS) {
            figures.put(
                    kind + "Cores",
                    uses(kind).mapToDouble(HostFindings.Use::cores).average().orElse(0));
            figures.put(kind + "PeakMiB", peakMiB(kind));
        }
        return figures;
    }

    private Stream<ServerProcess.Findings> servers() {
        return hosts.stream().flatMap(host -> host.servers().stream());
    }

    private Stream<HostFindings.Node> nodes() {
        return hosts.stream().flatMap(host -> host.nodes().stream());
    }

    private Stream<HostFindings.Use> uses(String kind) {
        return hosts.stream()
                .flatMap(host -> host.uses().stream())
                .filter(use -> use.kind().equals(kind));
    }
}
