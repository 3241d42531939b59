package io.kestrel.lab.cli.bench;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.lab.bench.aged.AgedScenario;
import io.kestrel.lab.bench.consumers.ConsumersScenario;
import io.kestrel.lab.bench.fleet.FleetScenario;
import io.kestrel.lab.bench.fleet.Host;
import io.kestrel.lab.bench.floor.FloorScenario;
import io.kestrel.lab.bench.interfaces.InterfacesScenario;
import io.kestrel.lab.bench.onsale.ExpiryScenario;
import io.kestrel.lab.bench.onsale.FailoverScenario;
import io.kestrel.lab.bench.onsale.Fault;
import io.kestrel.lab.bench.onsale.OnSaleScenario;
import io.kestrel.lab.bench.peers.*;
import io.kestrel.lab.bench.peers.Etcd;
import io.kestrel.lab.bench.peers.Postgres;
import io.kestrel.lab.bench.peers.UmaDb;
import io.kestrel.lab.bench.scale.CatchUpScenario;
import io.kestrel.lab.bench.scale.HistoryScenario;
import io.kestrel.lab.bench.scale.RecoveryScenario;
import io.kestrel.lab.bench.spread.OverloadScenario;
import io.kestrel.lab.bench.spread.Protocol;
import io.kestrel.lab.bench.spread.SpreadScenario;
import io.kestrel.lab.bench.storm.BuyingStrategy;
import io.kestrel.lab.bench.storm.MovingStormScenario;
import io.kestrel.lab.bench.storm.PickStormScenario;
import io.kestrel.lab.bench.storm.StormScenario;
import io.kestrel.lab.bench.views.ViewsScenario;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One method for each scenario. */
@Command(
        name = "bench",
        description = "Measure one scenario on real node processes, and audit the log afterwards.",
        synopsisSubcommandLabel = "SCENARIO",
        commandListHeading = "Scenarios:%n",
        footer = """

        A missed target is printed as missed. Only a failed audit makes the exit code 1.

        Examples:
          kestrel bench onsale --scale 0.1
          kestrel bench spread --peers --json
          kestrel bench onsale --connect 10.0.0.1:50051""")
public final class BenchCommand {
    @Command(description = "The main job: 120,000 appends a second from 400 servers, while a hot show opens.")
    int onsale(
            @Mixin BenchRunner runner,
            @Mixin HostsOptions hosts,
            @Mixin RulesOption rules,
            @Mixin CrowdOptions crowds,
            // Saves the time that the floor takes. Off because the targets for latency are multiples of the floor. Turn
            // it on to compare builds with each other. The gain was not measured, and no journal entry covers it.
            @Option(names = "--no-floor", description = "Do not measure the floor first.") boolean noFloor,
            @Option(
                            names = "--data-bytes",
                            paramLabel = "N",
                            defaultValue = "300",
                            description = "The mean size of an event's data. Default: ${DEFAULT-VALUE}.")
                    int dataBytes,
            // Shows what to make faster. Off because the profiler and the counting of system calls cost processor time
            // and lengthen the tails. Turn it on to judge a change. See journal/profile.md.
            @Option(names = "--profile", description = "Print where an append's time goes, and what else it costs.")
                    boolean profile,
            @Option(names = "--expiry", description = "Follow-ups release the holds. Once, 500,000 fall due together.")
                    boolean expiry) {
        if (expiry && crowds.given())
            throw CommandFailure.invalid("--expiry has one crowd. Leave out --crowds and --before-crowd.");
        if (expiry) return runner.run(new ExpiryScenario(dataBytes, rules.checks(), profile), hosts);
        return runner.run(new OnSaleScenario(!noFloor, dataBytes, rules.checks(), profile, crowds.crowds()), hosts);
    }

    @Command(description = "The same bytes a second through bare replication.")
    int floor(@Mixin BenchRunner runner, @Mixin HostsOptions hosts) {
        return runner.ofThisBuild().run(new FloorScenario(), hosts);
    }

    @Command(description = "The highest rate of simple purchases that keeps their p99 under 50 ms.")
    int spread(
            @Mixin BenchRunner runner,
            // Gains a comparison: in one run 210,351 purchases a second, against 22,705 for PostgreSQL, 2,896 for etcd
            // and 2,019 for UmaDB. Off because those must be installed, and each is measured in turn. Turn it on to
            // renew the comparison. See "Against other stores" in journal/earlier-runs.md.
            @Option(names = "--peers", description = "Measure PostgreSQL, etcd and UmaDB in the same way.")
                    boolean peers) {
        return runner.run(new SpreadScenario(peers ? List.of(new Postgres(), new Etcd(), new UmaDb()) : List.of()));
    }

    @Command(description = "Three times the peak rate, and the same again while the leader is killed.")
    int overload(
            @Mixin BenchRunner runner,
            // Keeps the nodes and the driver off each other's cores, so that the nodes are what is overloaded. That
            // gain was not measured. Off because the cores depend on the machine. Turn it on for any figure that you
            // will quote. journal/overload.md and journal/event-loops.md have runs with it.
            @Option(
                            names = "--pin",
                            split = "/",
                            paramLabel = "CORES",
                            description = "Each node's cores, as for taskset: 0-3/4-7/8-11.")
                    @Nullable
                    List<String> nodeCores,
            @Option(names = "--bare", description = "Plain gRPC streams that never hold a call back.") boolean bare,
            @Option(names = "--unary", description = "Unary gRPC calls, at twice their peak.") boolean unary,
            @Option(names = "--http", description = "HTTP and JSON, at twice their peak.") boolean http) {
        if (bare ? unary || http : unary && http)
            throw CommandFailure.invalid("Choose one of --bare, --unary and --http.");
        Protocol protocol = bare ? Protocol.BARE : unary ? Protocol.UNARY : http ? Protocol.HTTP : Protocol.CLIENT;
        return runner.run(new OverloadScenario(nodeCores == null ? List.of() : nodeCores, protocol));
    }

    @Command(description = "50,000 buyers at once on one promo code with 10,000 uses, as a limit.")
    int storm(
            @Mixin BenchRunner runner,
            @Mixin RulesOption rules,
            // Also tests a limit whose uses come back. With 500, all were answered in 0.44 and 0.40 s, against 0.44 and
            // 0.34 without. Off because the usual storm only sells out. Turn it on after a change to limits. The runs
            // are in journal/earlier-runs.md.
            @Option(
                            names = "--returns",
                            paramLabel = "N",
                            defaultValue = "0",
                            description = "So many uses come back each second, for 6 s.")
                    int returns,
            @Option(names = "--stock", description = "As --rules, with one stock of amounts in place of the code.")
                    boolean stock,
            @Option(names = "--pick", description = "Each buyer picks the best 1 to 6 seats together, of 20,000.")
                    boolean pick) {
        if (pick && (stock || returns > 0))
            throw CommandFailure.invalid("Choose one of --pick, --stock and --returns.");
        if (pick) return runner.run(new PickStormScenario());
        if (returns < 0) throw CommandFailure.invalid("--returns must be 0 or more.");
        if (stock && returns > 0) throw CommandFailure.invalid("Choose one of --stock and --returns.");
        if (stock) return runner.run(new StormScenario(BuyingStrategy.STOCK, 0));
        return runner.run(new StormScenario(rules.inStore ? BuyingStrategy.RULES : BuyingStrategy.LIMIT, returns));
    }

    @Command(name = "storm-plain", description = "The same crowd with plain DCB conditions only.")
    int stormPlain(
            @Mixin BenchRunner runner,
            // Shows what the worst clients get: 5,853 and 6,372 sold in 40 s, where the others were all answered in
            // about 4. Off because it is not how buyers should behave. Turn it on after a change to how losers take
            // turns. The runs are in journal/earlier-runs.md.
            @Option(names = "--naive", description = "Every buyer retries alone and at once.") boolean naive,
            // Shows how long those wait who need only a "no"; that gain has no figure. Off because it is another storm.
            // Turn it on after a change to how losers take turns. See journal/moving-storm.md.
            @Option(names = "--moving", description = "Every 2 s, 2,000 buyers for a new code with 10 uses.")
                    boolean moving) {
        if (naive && moving) throw CommandFailure.invalid("Choose one of --naive and --moving.");
        if (moving) return runner.run(new MovingStormScenario());
        return runner.run(new StormScenario(naive ? BuyingStrategy.NAIVE : BuyingStrategy.PLAIN, 0));
    }

    @Command(description = "The on-sale on --nodes N processes: 5 voters, 40%% application servers, and read replicas.")
    int fleet(@Mixin BenchRunner runner, @Mixin FleetOptions fleet) {
        return runner.ofThisBuild().run(new FleetScenario(fleet::plan));
    }

    @Command(name = "fleet-host", description = "One more machine's share of a fleet.")
    int fleetHost(
            @Mixin BenchRunner runner,
            @Mixin FleetOptions fleet,
            @Option(
                            names = "--host",
                            required = true,
                            paramLabel = "N",
                            description = "This machine's place in --hosts, counting from 0.")
                    int host) {
        if (host < 1 || host >= fleet.hosts.size())
            throw CommandFailure.invalid(
                    "--host must be this machine's place in --hosts. Run 'bench fleet' on the first.");
        return runner.ofThisBuild().assist("fleet", run -> Host.takePart(run, fleet.plan(run.options()), host));
    }

    @Command(description = "The longest pause in commits when a node is killed, frozen, cut off or stopped.")
    int failover(
            @Mixin BenchRunner runner,
            @Mixin HostsOptions hosts,
            @Mixin RulesOption rules,
            @Option(
                            names = "--faults",
                            split = ",",
                            paramLabel = "FAULT",
                            description =
                                    "Default: kill,pause,partition,planned,follower,rolling; with --hosts, all but partition; with --zones, zone too. Only if named: leader_link,leader_cpu,leader_freezes,front_link,front_cpu.")
                    @Nullable
                    List<Fault> faults,
            @Option(
                            names = "--times",
                            paramLabel = "N",
                            defaultValue = "5",
                            description = "How often each. Default: 5.")
                    int times) {
        if (times < 1) throw CommandFailure.invalid("--times must be 1 or more.");
        List<Fault> possible = Arrays.stream(Fault.values())
                .filter(fault -> !fault.needsProxies() || !hosts.given())
                .filter(fault -> fault != Fault.ZONE || !hosts.zones.isEmpty())
                .toList();
        if (faults != null && faults.contains(Fault.ZONE) && hosts.zones.isEmpty())
            throw CommandFailure.invalid("The fault 'zone' needs --hosts and --zones.");
        if (faults != null && !possible.containsAll(faults))
            throw CommandFailure.invalid(
                    "The fault 'partition' needs all processes on one machine, as do those of links. Leave it out, or --hosts.");
        List<Fault> usual =
                possible.stream().filter(fault -> !fault.isSickness()).toList();
        return runner.run(new FailoverScenario(faults == null ? usual : faults, times, rules.checks()), hosts);
    }

    @Command(description = "The on-sale feeds a read view in PostgreSQL on two instances, and one is killed.")
    int views(@Mixin BenchRunner runner) {
        return runner.run(new ViewsScenario());
    }

    @Command(description = "Eight workers take every hold of the on-sale, in order by fan, and one is killed.")
    int consumers(@Mixin BenchRunner runner) {
        return runner.run(new ConsumersScenario());
    }

    @Command(description = "Each operation through each client and protocol, and import, export, backup and restore.")
    int interfaces(@Mixin BenchRunner runner) {
        return runner.ofThisBuild().run(new InterfacesScenario());
    }

    @Command(description = "The on-sale on logs of 1, 10 and 100 million events, with cold caches.")
    int history(
            @Mixin BenchRunner runner,
            @Mixin HostsOptions hosts,
            @Option(
                            names = "--events",
                            split = ",",
                            paramLabel = "N",
                            description =
                                    "The lengths of the logs. Default: those three, scaled; with --aged, 500 million, scaled.")
                    @Nullable
                    List<Long> sizes,
            @Option(
                            names = "--memory-mib",
                            paramLabel = "MIB",
                            defaultValue = "4096",
                            description = "Each node's memory, of which half is heap. Default: 4096. Not for --aged.")
                    int memoryMib,
            // Caps the page cache and native memory too, and so catches a native leak; that gain has no figure. Off
            // because it needs a control group that you may write to. Turn it on wherever you have one. See
            // journal/long-log.md.
            @Option(
                            names = "--cgroup",
                            paramLabel = "DIR",
                            description = "A control group below which that cap can be set, page cache included.")
                    @Nullable
                    Path cgroup,
            // Shows how a log of 30 billion events would behave, without its disks; that gain has no figure. Off
            // because it is a model, which carries only a part of the full rate. Turn it on after a change to the index
            // or to how files are opened. See journal/aged-model.md.
            @Option(
                            names = "--aged",
                            description =
                                    "Start cold on a model of 30 billion events with random keys, which is as large as --events.")
                    boolean aged,
            @Option(
                            names = "--history",
                            paramLabel = "DIR",
                            description =
                                    "Where --aged keeps its model between runs, on the disk of --dir. Default: aged-history in --dir.")
                    @Nullable
                    Path history,
            // As for onsale.
            @Option(names = "--profile", description = "With --aged, print where an append's time goes.")
                    boolean profile,
            @Mixin CrowdOptions crowds,
            // Shows the reads that one voter's page spares another; that gain has no figure. Off because each copy
            // takes 14 GB, and one disk then serves the reads of three. See journal/aged-model.md.
            @Option(names = "--own-files", description = "With --aged, each voter has its own copy of the model.")
                    boolean ownFiles,
            // As for onsale.
            @Option(names = "--no-floor", description = "With --aged and --hosts, do not measure the floor first.")
                    boolean noFloor) {
        if (sizes != null && Collections.min(sizes) < 1) throw CommandFailure.invalid("--events must be 1 or more.");
        if (memoryMib < 256) throw CommandFailure.invalid("--memory-mib must be 256 or more.");
        if (aged && cgroup != null)
            throw CommandFailure.invalid("--aged keeps the model out of the page cache by itself. Leave out --cgroup.");
        if (!aged && history != null) throw CommandFailure.invalid("--history goes with --aged.");
        if (!aged && profile) throw CommandFailure.invalid("--profile goes with --aged.");
        if (!aged && (crowds.given() || ownFiles || noFloor))
            throw CommandFailure.invalid("--crowds, --before-crowd, --own-files and --no-floor go with --aged.");
        if (!aged) return runner.run(new HistoryScenario(sizes == null ? List.of() : sizes, cgroup, memoryMib), hosts);
        return runner.run(
                new AgedScenario(
                        sizes == null ? OptionalLong.empty() : OptionalLong.of(Collections.max(sizes)),
                        history == null ? runner.dir.resolve("aged-history") : history,
                        profile,
                        crowds.crowds(),
                        ownFiles,
                        !noFloor),
                hosts);
    }

    @Command(description = "How long a voter with 100 million small events takes to be audited, and to be restored.")
    int recovery(@Mixin BenchRunner runner) {
        return runner.ofThisBuild().run(new RecoveryScenario());
    }

    @Command(description = "The on-sale while a voter returns 20 million events behind.")
    int catchup(
            @Mixin BenchRunner runner,
            @Mixin HostsOptions hosts,
            @Mixin CatchUpOptions catchUpPlan,
            // Also tests copying files: 30 million small events took 31.0 s so, and 47.2 s as entries. Off because the
            // usual case is a voter that has kept its disk. Turn it on after a change to copying. See
            // journal/copying-files.md.
            @Option(
                            names = "--empty",
                            description =
                                    "It returns with an empty disk, and is compared with a plain copy of the files.")
                    boolean empty) {
        return runner.run(new CatchUpScenario(catchUpPlan.behind(), empty), hosts);
    }
}
