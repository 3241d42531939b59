package io.kestrel.lab.cli.torture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.remote.ConnectOptions;
import io.kestrel.client.Credentials;
import io.kestrel.lab.check.Verdict;
import io.kestrel.lab.torture.Fault;
import io.kestrel.lab.torture.Torture;
import io.kestrel.lab.torture.TortureOptions;
import io.kestrel.lab.torture.load.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "torture",
        description = {
            "Break a cluster under load, and check every promise.",
            "It exits with 1 on a violation, and keeps the evidence."
        },
        footer = """

        Examples:
          kestrel torture --minutes 30 --nodes 5
          kestrel torture --faults kill,power_loss_everywhere --rate 50000
          kestrel torture --connect ID@a:50051,b:50051,c:50051
          kestrel torture --recheck reports/torture/seed-42""")
@SuppressWarnings("NullAway.Init")
public final class TortureCommand implements Callable<Integer> {
    @Option(names = "--minutes", paramLabel = "N", description = "How long the faults go on. Default: 4.")
    double minutes = 4;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Fixes the choice of faults and calls. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--nodes", paramLabel = "3|5", description = "The number of voters. Default: 3.")
    int nodes = 3;

    // Also puts read replicas under faults; that gain has no figure. None by default, since each is one more process on
    // the same cores. Add some after a change to replicas or to feeding them. journal/fault-runs.md has runs with them.
    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Read replicas, which are loaded, struck and checked like the voters. Default: 0.")
    int replicas;

    // Also puts TLS and tokens under faults, which showed the slow restart in journal/starved-cores.md. That gain has
    // no figure. Off because they cost processor time: 13% more in a benchmark (journal/earlier-runs.md). Turn it on
    // after a change to connections, and before a release.
    @Option(names = "--secure", description = "Nodes and clients use TLS and tokens.")
    boolean secure;

    @Option(names = "--rate", paramLabel = "N", description = "Appends to start each second. Default: 1000.")
    int rate = 1_000;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "Only these, of: ${COMPLETION-CANDIDATES}.")
    Set<Fault> only = EnumSet.noneOf(Fault.class);

    @Option(
            names = "--connect",
            split = ",",
            paramLabel = "[ID@]HOST:PORT",
            description =
                    "Start and break nothing, but drive and check these nodes (gRPC ports). It writes to them, and nobody else may meanwhile.")
    List<String> connect = List.of();

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where nodes run and evidence stays. Default: reports/torture.")
    Path dir = Path.of("reports", "torture");

    // Lets a run that passed be read or judged again. Off because the evidence takes up the disk. Turn it on when you
    // work on the checker. The gain was not measured, and no journal entry covers it.
    @Option(names = "--keep", description = "Keep the evidence even if the run passes.")
    boolean keep;

    @Option(names = "--recheck", paramLabel = "DIR", description = "Run nothing, but judge a kept round again.")
    @Nullable
    Path recheck;

    @Mixin
    Output output = new Output();

    @Spec
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
        Verdict verdict = recheck != null ? recheck(recheck) : run();
        output.result(() -> describe(verdict), () -> toJson(verdict));
        return verdict.passed() ? ExitCode.OK : ExitCode.FAILED;
    }

    private static String describe(Verdict verdict) {
        return "\n" + verdict.report() + "\n"
                + (verdict.passed() ? "No promise was broken." : "BROKEN: " + verdict.broken());
    }

    private static JsonNode toJson(Verdict verdict) {
        ObjectNode json = JsonNodeFactory.instance.objectNode().put("passed", verdict.passed());
        ArrayNode broken = json.putArray("broken");
        verdict.broken().forEach(promise -> broken.add(promise.name()));
        return json.put("report", verdict.report());
    }

    private Verdict run() throws IOException {
        Set<Fault> faults = only.isEmpty() ? EnumSet.allOf(Fault.class) : only;
        if (nodes != 3 && nodes != 5) throw CommandFailure.invalid("--nodes must be 3 or 5.");
        if (replicas < 0 || replicas > 50) throw CommandFailure.invalid("--replicas must be from 0 to 50.");
        if (minutes < 0.01 || rate < 20)
            throw CommandFailure.invalid("--minutes must be at least 0.01, and --rate at least 20.");
        if (faults.stream().noneMatch(Fault::isDealt))
            throw CommandFailure.invalid(faults + " only end a round, or accompany other faults. Add another fault.");
        if (secure && !connect.isEmpty())
            throw CommandFailure.invalid("--secure needs a cluster of the run's own. Leave out --connect.");
        List<String> addresses =
                connect.isEmpty() ? List.of() : ConnectOptions.parse(connect).addresses();
        // The run's events stay for good, so addresses that may be of two clusters are refused.
        if (!connect.isEmpty()) ConnectOptions.requireOneCluster(ConnectOptions.parse(connect), Credentials.none());
        var options = new TortureOptions(
                dir,
                Duration.ofMillis((long) (minutes * 60_000)),
                seed,
                nodes,
                replicas,
                secure,
                rate,
                faults,
                TorturedNode.class.getName(),
                List.of(),
                keep);
        Consumer<String> progress = command.commandLine().getErr()::println;
        if (options.isLight()) OptimisingCompiler.switchOff();
        if (connect.isEmpty()) return Torture.run(options, progress);
        return Torture.runAgainst(Target.discover(addresses), options, progress);
    }

    private static Verdict recheck(Path round) throws IOException {
        if (!Files.isDirectory(round.resolve("history")))
            throw CommandFailure.invalid(round + " holds no history. Name a folder such as reports/torture/seed-42.");
        return Torture.recheck(round);
    }
}
