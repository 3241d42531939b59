package io.kestrel.lab.cli.bench;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Spreads a scenario over several machines. */
@SuppressWarnings("NullAway.Init")
final class HostsOptions {
    /** These may differ from machine to machine. */
    private static final Set<String> OF_ONE_MACHINE =
            Set.of("--host", "--dir", "--history", "--cgroup", "--reports", "--json", "--node-jvm");

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "The machines: first the voters', then the load's. Run the same command, with --seed, on each. Default: this one alone.")
    List<String> hosts = new ArrayList<>();

    @Option(
            names = "--host",
            paramLabel = "N",
            description = "This machine's place in --hosts, counting from 0. Default: 0.")
    int host;

    @Option(
            names = "--voter-hosts",
            paramLabel = "N",
            description = "How many of the first machines are kept for the voters. Default: one for each.")
    @Nullable
    Integer voterHosts;

    @Option(
            names = "--zones",
            split = ",",
            paramLabel = "ZONE",
            description = "The zone of each of --hosts, which its voters and servers name. Default: none.")
    List<String> zones = new ArrayList<>();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "Where the first machine waits for the others. Each voter has three of the next ports. Default: 10000.")
    @Nullable
    Integer firstPort;

    boolean given() {
        return !hosts.isEmpty();
    }

    /** Returns once all have come. */
    Machines meet(BenchOptions options, Consumer<String> progress) {
        if (!given()) {
            if (host != 0 || voterHosts != null || !zones.isEmpty() || firstPort != null)
                throw CommandFailure.invalid(
                        "--host, --voter-hosts, --zones and --base-port go with --hosts. One machine takes free ports.");
            return Machines.alone();
        }
        int basePort = Objects.requireNonNullElse(firstPort, 10_000);
        int forVoters = Objects.requireNonNullElse(voterHosts, options.nodes());
        if (forVoters < 1 || forVoters > options.nodes())
            throw CommandFailure.invalid("--voter-hosts must be 1 or more, and no more than --nodes.");
        if (hosts.size() <= forVoters)
            throw CommandFailure.invalid(
                    "--hosts must name a machine for the load, after the %d for the voters (--voter-hosts)."
                            .formatted(forVoters));
        if (hosts.size() - forVoters > options.plan().servers())
            throw CommandFailure.invalid("--hosts names more machines for the load than there are --servers.");
        if (host < 0 || host >= hosts.size())
            throw CommandFailure.invalid("--host must be this machine's place in --hosts, counting from 0.");
        if (basePort < 1 || basePort > 65_500) throw CommandFailure.invalid("--base-port must be from 1 to 65500.");
        if (!zones.isEmpty() && (zones.size() != hosts.size() || !zones.stream().allMatch(Member::isName)))
            throw CommandFailure.invalid("--zones must give each of --hosts a name of " + Member.NAME_RULE + ".");
        if (options.secure() || !options.connect().isEmpty())
            throw CommandFailure.invalid(
                    "--hosts starts a cluster of its own, with no TLS. Leave out --secure and --connect.");
        if (!command.commandLine().getParseResult().hasMatchedOption("--seed"))
            throw CommandFailure.invalid("With --hosts, give every machine the same --seed.");
        progress.accept(
                "Waiting for all %d machines, at port %d of %s".formatted(hosts.size(), basePort, hosts.getFirst()));
        return new Machines(hosts, zones, forVoters, host, basePort, commonOptions());
    }

    private String commonOptions() {
        Map<String, List<String>> given = new TreeMap<>();
        for (OptionSpec option : command.commandLine().getParseResult().matchedOptions())
            given.put(option.longestName(), option.originalStringValues());
        given.keySet().removeAll(OF_ONE_MACHINE);
        return command.name() + " " + given;
    }
}
