package io.kestrel.lab.cli.bench;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.remote.ClientSecurity;
import io.kestrel.cli.remote.ConnectOptions;
import io.kestrel.client.Credentials;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.OtherBuild;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.report.Report;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all scenarios share, and what is done before and after each. */
@SuppressWarnings("NullAway.Init")
final class BenchRunner {
    @Mixin
    Output output;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies rates and sizes, for a small machine. Default: 1.")
    double scale = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    @Nullable
    Integer seconds;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    @Nullable
    Integer warmUp;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Committed appends a second. In spread, the one rate to try.")
    @Nullable
    Double rate;

    @Option(
            names = "--servers",
            paramLabel = "N",
            description =
                    "How many application servers. Default: 400, scaled; in spread 32; in fleet, 40%% of --nodes.")
    @Nullable
    Integer servers;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start. Default: 3.")
    int nodes = 3;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "On the disk to measure. The run's files there are deleted afterwards. Default: data.")
    Path dir = Path.of("data");

    @Option(
            names = "--connect",
            split = ",",
            paramLabel = "[ID@]HOST:PORT",
            description = "Use this cluster, which nobody else may write to meanwhile. It keeps the run's events.")
    List<String> connect = new ArrayList<>();

    @Option(
            names = "--node-jvm",
            paramLabel = "FLAG",
            description = "One more JVM flag for each node, as in --node-jvm=-Xlog:gc. May be repeated.")
    List<String> jvmFlags = new ArrayList<>();

    @Option(
            names = "--node-arg",
            paramLabel = "WORD",
            description = "One more argument for each 'kestrel node'. May be repeated.")
    List<String> nodeArguments = new ArrayList<>();

    @Option(
            names = "--node-build",
            paramLabel = "PATH",
            description = "Run the nodes of another checkout that has been built: its launcher, or a folder of jars.")
    @Nullable
    Path nodeBuild;

    @Option(
            names = "--reports",
            paramLabel = "DIR",
            description = "Where the HTML report and the nodes' output go. Default: reports.")
    Path reports = Path.of("reports");

    // Measures nodes as they run in production. TLS and tokens took 13% more processor time. Off because the usual
    // figures are without them. Turn it on to size a real cluster. See "The cost of TLS" in journal/earlier-runs.md.
    @Option(names = "--secure", description = "Start the nodes with TLS on every port, and tokens.")
    boolean secure;

    @Mixin
    ClientSecurity security;

    /** For a scenario whose processes can only be this build's. */
    BenchRunner ofThisBuild() {
        if (nodeBuild != null)
            throw CommandFailure.invalid("This scenario runs only this build. Leave out --node-build.");
        return this;
    }

    int run(Scenario scenario) {
        return run(scenario, new HostsOptions());
    }

    /** On several machines, each gives the whole report, with plots of its own share. */
    int run(Scenario scenario, HostsOptions hosts) {
        BenchOptions options = options();
        Path folder = folderFor(scenario.name());
        output.note("Running " + scenario.name() + " with seed " + seed);
        try (Machines machines = hosts.meet(options, output::note);
                var run = new Run(scenario.name(), options, machines, folder, output::note)) {
            Report report = run.report();
            try {
                scenario.run(run);
                run.reportMachines();
            } catch (RuntimeException e) {
                // Whatever failed, the lost node is the likely cause, and must not hide behind it.
                if (report.lostUnasked().isEmpty()) throw e;
                report.audited(List.of("the run broke off: " + e));
            }
            output.note("The report is in " + run.writeHtml());
            output.result(report::toText, report::toJson);
            return report.auditPassed() ? ExitCode.OK : ExitCode.FAILED;
        }
    }

    /** For a part of a scenario that another machine reports on. */
    int assist(String scenario, Consumer<Run> part) {
        try (var run = new Run(scenario, options(), Machines.alone(), folderFor(scenario), output::note)) {
            part.accept(run);
            return ExitCode.OK;
        }
    }

    private Path folderFor(String scenario) {
        return reports.resolve(scenario + "-"
                + DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").format(LocalDateTime.now(ZoneId.systemDefault())));
    }

    private BenchOptions options() {
        if (!(scale > 0)) throw CommandFailure.invalid("--scale must be above 0.");
        if (rate != null && !(rate > 0)) throw CommandFailure.invalid("--rate must be above 0.");
        if (seconds != null && seconds < 1) throw CommandFailure.invalid("--seconds must be 1 or more.");
        if (warmUp != null && warmUp < 0) throw CommandFailure.invalid("--warm-up must be 0 or more.");
        if (servers != null && servers < 1) throw CommandFailure.invalid("--servers must be 1 or more.");
        if (nodes < 1) throw CommandFailure.invalid("--nodes must be 1 or more.");
        if (secure && !connect.isEmpty())
            throw CommandFailure.invalid(
                    "--secure is for nodes that the run starts. With --connect, give --ca and --token-file.");
        if (nodeBuild != null && !connect.isEmpty())
            throw CommandFailure.invalid("--node-build is for nodes that the run starts. Leave out --connect.");
        List<String> addresses =
                connect.isEmpty() ? List.of() : ConnectOptions.parse(connect).addresses();
        Credentials credentials = security.credentials(addresses);
        // The run's events stay for good, so addresses that may be of two clusters are refused.
        if (!connect.isEmpty()) ConnectOptions.requireOneCluster(ConnectOptions.parse(connect), credentials);
        return new BenchOptions(
                seed,
                scale,
                Optional.ofNullable(seconds).map(Duration::ofSeconds),
                Optional.ofNullable(warmUp).map(Duration::ofSeconds),
                rate == null ? OptionalDouble.empty() : OptionalDouble.of(rate),
                servers == null ? OptionalInt.empty() : OptionalInt.of(servers),
                nodes,
                dir,
                connect,
                jvmFlags,
                nodeArguments,
                Optional.ofNullable(nodeBuild).map(OtherBuild::at),
                secure,
                credentials);
    }
}
