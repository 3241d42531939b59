package io.kestrel.cli.demo;

import io.kestrel.cli.CommandFailure;
import io.kestrel.cli.ExitCode;
import io.kestrel.cli.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.lab.cluster.ClusterOptions;
import io.kestrel.lab.cluster.Folders;
import io.kestrel.lab.cluster.LocalCluster;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "demo", sortOptions = false, description = {"Run an on-sale, kill the leader, and audit the rules.",
        "It starts three nodes in a temporary folder, sizes the sale to this machine, and cleans up after itself."})
public final class DemoCommand implements Callable<Integer> {
    /** The nodes and the buyers share the cores. This leaves them room, as the demo is not a benchmark. */
    private static final int APPENDS_PER_CORE = 600;
    private static final int FEW_CORES = 4;
    private static final int LEAST_SECONDS = 4;

    @Option(names = "--rate", paramLabel = "N", description = "Appends a second. Default: " + APPENDS_PER_CORE + " for each core.")
    int rate = APPENDS_PER_CORE * Runtime.getRuntime().availableProcessors();

    @Option(names = "--seconds", paramLabel = "N", description = "About how long the sale lasts. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        if (rate < 1 || seconds < LEAST_SECONDS) throw CommandFailure.invalid("The demo needs a --rate above 0, and " + LEAST_SECONDS + " --seconds or more.");
        ClusterOptions options = ClusterOptions.in(Files.createTempDirectory("kestrel-demo-"));
        // On few cores, four optimising compilers would take longer than the sale.
        LocalCluster cluster = LocalCluster.prepare(Runtime.getRuntime().availableProcessors() <= FEW_CORES ? options.light() : options);
        var keepEvidence = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            if (!keepEvidence.get()) Folders.delete(cluster.dir());
        }));
        try (cluster) {
            Demo.Result result = new Demo(cluster, rate, Duration.ofSeconds(seconds), output::note).run();
            keepEvidence.set(!result.passed());
            output.result(() -> describe(result, cluster.dir()), () -> toJson(result));
            return result.passed() ? ExitCode.OK : ExitCode.FAILED;
        }
    }

    private static String describe(Demo.Result result, Path dir) {
        if (!result.passed()) {
            return "\nAudit FAILED, with %,d calls unanswered. The nodes' data and logs are kept in %s.\n%s"
                    .formatted(result.unanswered(), dir, String.join("\n", result.violations()));
        }
        return """

                Audit ok, over %,d events on each of the 3 nodes:
                  - no seat was sold twice
                  - no fan had more than six tickets
                  - the promo code was used at most %,d times (%,d buyers tried, %,d got a seat)
                  - every acknowledged append is at its position, and nothing else is there
                  - every subscriber saw exactly the log

                Commits paused for at most %,.0f ms, and every buyer got an answer.
                Next: './kestrel up' starts a cluster to try for yourself, and './kestrel bench onsale' measures one."""
                .formatted(result.events(), result.plan().promoUses(), result.plan().crowd(), result.crowdSales(), result.longestGapMs());
    }

    private static JsonNode toJson(Demo.Result result) {
        ObjectNode json = JsonNodeFactory.instance.objectNode()
                .put("audit", result.passed() ? "ok" : "failed")
                .put("seed", result.plan().seed())
                .put("events", result.events())
                .put("unanswered", result.unanswered())
                .put("longestGapMs", result.longestGapMs());
        ArrayNode violations = json.putArray("violations");
        result.violations().forEach(violations::add);
        return json;
    }
}
