package io.kestrel.lab.bench;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.audit.LedgerExtract;
import io.kestrel.lab.bench.audit.LogAudit;
import io.kestrel.lab.bench.audit.NodeCopy;
import io.kestrel.lab.bench.audit.TicketRules;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.measure.NodeTimes;
import io.kestrel.lab.bench.measure.ProcessUse;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.net.OwnCluster;
import io.kestrel.model.AddressList;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Rule;
import io.kestrel.tickets.Rules;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cluster under measurement, with the client threads, the instruments and the ledger that a load on it needs. */
public final class TestBed implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int PROCESSES_PLOTTED = 6;

    private final ClientRuntime runtime;
    private final @Nullable Deployment voters;
    private final Machines machines;
    private final AddressList addresses;
    private final Credentials credentials;
    private final Timeline timeline;
    private final ProcessUse processes;
    private final KestrelClient observer;
    private final Ledger ledger;
    private boolean continuesPast;
    private List<Rule> rulesSet = List.of();

    private TestBed(
            @Nullable Deployment voters,
            List<String> addresses,
            Credentials credentials,
            Timeline timeline,
            double scale) {
        this.voters = voters;
        machines = voters == null ? Machines.alone() : voters.machines();
        this.credentials = credentials;
        this.timeline = timeline;
        // With fewer, the crowd fills the servers' own loops, and its wait is mostly for the driver.
        int mostThreads = Math.max(1, Runtime.getRuntime().availableProcessors() * (machines.areSeveral() ? 3 : 2) / 4);
        runtime = ClientRuntime.start(
                Integer.getInteger("kestrel.bench.threads", Math.clamp(Math.round(16 * scale), 1, mostThreads)));
        this.addresses = OwnCluster.at(addresses, runtime, credentials);
        processes = new ProcessUse(this::pids, this::scrape);
        observer = newClient(TIMEOUT);
        ledger = new Ledger(observer.read(NodeCopy.HEAD).head());
        plotProcesses();
        // A node's first scrape loads classes, which must not happen just as a measurement begins.
        scrape();
    }

    /** On a cluster that the caller started, and will stop. */
    public static TestBed on(LocalCluster cluster, Timeline timeline, double scale) {
        return new TestBed(Deployment.of(cluster), cluster.grpcAddresses(), cluster.credentials(), timeline, scale);
    }

    /** On the cluster that the run is to connect to, or else on a new one that {@link #close} deletes. */
    public static TestBed open(Run run, String title) {
        BenchOptions options = run.options();
        if (options.connect().isEmpty()) return start(run, title, spec -> spec, _ -> Optional.empty());
        return new TestBed(null, options.connect(), options.credentials(), run.newTimeline(title), options.scale());
    }

    /** On a new cluster. Clients reach a node through {@code proxy}, if it has one. */
    public static TestBed start(
            Run run, String title, UnaryOperator<NodeSpec> customiser, Function<NodeSpec, Optional<String>> proxy) {
        run.say("Starting " + run.options().nodes() + " nodes for " + title);
        Deployment voters = Deployment.prepare(run, customiser);
        try {
            voters.found();
            return owning(run, voters, title, node -> proxy.apply(node.spec()).orElse(voters.grpcAddress(node)));
        } catch (RuntimeException e) {
            voters.close();
            throw e;
        }
    }

    /** On a running cluster that {@link #close} deletes, whose log is the past of this run's own seats and fans. */
    public static TestBed withPast(Run run, Deployment voters, String title) {
        TestBed bed = owning(run, voters, title, voters::grpcAddress);
        bed.continuesPast = true;
        return bed;
    }

    private static TestBed owning(Run run, Deployment voters, String title, Function<LocalNode, String> address) {
        LocalCluster cluster = voters.cluster();
        List<String> addresses = cluster.nodes().stream().map(address).toList();
        return new TestBed(
                voters,
                addresses,
                cluster.credentials(),
                run.newTimeline(title),
                run.options().scale());
    }

    public LocalCluster cluster() {
        return voters().cluster();
    }

    public Deployment voters() {
        if (voters == null)
            throw new ClusterException("This scenario needs a cluster of its own. Leave out --connect.");
        return voters;
    }

    public Machines machines() {
        return machines;
    }

    public Timeline timeline() {
        return timeline;
    }

    public ProcessUse processes() {
        return processes;
    }

    public Ledger ledger() {
        return ledger;
    }

    /** Keeps this run's seats, fans and codes apart from those of earlier runs on the same log. */
    public String idPrefix() {
        long start = ledger.start().value();
        return start == 0 || continuesPast ? "" : Long.toString(start, Character.MAX_RADIX) + ".";
    }

    /** With connections of its own. The caller closes it. */
    public KestrelClient newClient(Duration deadline) {
        return clientBuilder().runtime(runtime).timeout(deadline).build();
    }

    /** For a client in this machine's zone. */
    public KestrelClient.Builder clientBuilder() {
        KestrelClient.Builder client = KestrelClient.builder(addressList()).credentials(credentials);
        return machines.zone(machines.own()).map(client::zone).orElse(client);
    }

    public List<String> addresses() {
        return addresses.addresses();
    }

    /** With the cluster's id, for a client or a command. */
    public List<String> addressList() {
        return addresses.parts();
    }

    public Credentials credentials() {
        return credentials;
    }

    /** On a cluster that outlives the run, {@link #close} removes them again. */
    public void setRules(Rules rules) {
        machines.on(0, () -> rules.setIn(observer.admin()));
        rulesSet = rules.forTheStore();
    }

    /** The size of one node's log on its disk, offset indexes included. NaN for a cluster that the run did not start. */
    public double logBytes() {
        if (voters == null) return Double.NaN;
        File folder = cluster().nodes().getFirst().dataDir().resolve("log").toFile();
        // The node renames files meanwhile, and such a one counts as empty.
        return machines.on(
                0,
                () -> folder.listFiles() instanceof File[] files
                        ? (double) Arrays.stream(files).mapToLong(File::length).sum()
                        : Double.NaN,
                Double.class);
    }

    /** NaN for a node that the run did not start. */
    public double peakResidentMiB(String node) {
        return machines.fromAll(processes.peakResidentMiB(node), Double.class).stream()
                .filter(mib -> !mib.isNaN())
                .findAny()
                .orElse(Double.NaN);
    }

    /** Of any one node. */
    public NodeStatus status() {
        return observer.status();
    }

    /** Reads the log from every node that is up, and returns the violations. The load must have stopped. */
    public List<String> audit(Rules rules) {
        timeline.endPlots();
        List<NodeCopy> copies = nodesToAudit().stream()
                .map(address -> new NodeCopy(runtime, address, credentials))
                .toList();
        if (machines.areSeveral()) {
            ledger.awaitSubscribers(
                    machines.on(0, () -> observer.read(NodeCopy.HEAD).head().value(), Long.class), TIMEOUT);
            machines.fromTheOthers(LedgerExtract.of(ledger), LedgerExtract.class)
                    .forEach(extract -> extract.addTo(ledger));
        }
        var audit = new LogAudit(ledger, copies, new TicketRules(rules));
        timeline.rate(Chart.RATE, "events audited", audit::eventsRead);
        return List.of(machines.on(0, () -> audit.run(TIMEOUT).toArray(String[]::new), String[].class));
    }

    @Override
    public void close() {
        timeline.close();
        if (voters == null) rulesSet.forEach(rule -> observer.admin().removeRule(rule.name()));
        observer.close();
        runtime.close();
        if (voters != null) voters.close();
    }

    private List<String> nodesToAudit() {
        if (voters == null) {
            List<Member> members = status().members();
            return members.stream().map(Member::grpcAddress).toList();
        }
        // This fails if a node has crashed, so a run never passes on the survivors alone.
        voters.awaitReady();
        String[] here = voters.here().stream()
                .filter(LocalNode::isAlive)
                .map(voters::grpcAddress)
                .toArray(String[]::new);
        return machines.fromAll(here, String[].class).stream()
                .flatMap(Arrays::stream)
                .toList();
    }

    private Map<String, Long> pids() {
        if (voters == null) return Map.of();
        return voters.here().stream()
                .filter(LocalNode::isAlive)
                .collect(Collectors.toMap(LocalNode::id, LocalNode::pid));
    }

    private Map<String, Map<String, Double>> scrape() {
        Map<String, NodeHttp> nodes = new HashMap<>();
        if (voters == null) {
            // A voter that has been away from the start has told nobody its address.
            status().members().stream()
                    .filter(member -> !member.httpAddress().isEmpty())
                    .forEach(member -> nodes.put(member.id(), new NodeHttp(member.httpAddress())));
        } else {
            voters.here().forEach(node -> nodes.put(node.id(), node.http()));
        }
        Map<String, Map<String, Double>> samples = new HashMap<>();
        nodes.forEach((id, http) -> {
            try {
                NodeHttp.Answer answer = http.send("GET", "/metrics", "");
                if (answer.code() == 200) samples.put(id, NodeTimes.parse(answer.body()));
            } catch (IOException _) {
                // A node that is down has no figures, and the sums that need them are then unknown.
            }
        });
        return samples;
    }

    private void plotProcesses() {
        for (String name : processes.cpuSeconds().keySet().stream()
                .limit(PROCESSES_PLOTTED)
                .toList()) {
            timeline.rate(Chart.CORES, name, () -> processes.cpuSeconds(name));
            timeline.gauge(Chart.MEMORY, name, () -> processes.residentMiB(name));
        }
    }
}
