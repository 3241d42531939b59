package io.kestrel.lab.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.OperatingSystemMXBean;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.lab.bench.measure.Pacer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        sortOptions = false,
        description = {
            "Run an on-sale, kill the leader, and audit the rules.",
            "It starts three nodes in a temporary folder, sizes the sale to this machine, and cleans up after itself."
        },
        footer = """

        Examples:
          kestrel demo
          kestrel demo --seconds 120     leaves time to look at the console""")
public final class DemoCommand implements Callable<Integer> {
    /** The nodes and the buyers share the cores. This leaves them room, as the demo is not a benchmark. */
    private static final int APPENDS_PER_CORE = 500;

    private static final int FEW_CORES = 8;
    private static final Duration LOAD_SAMPLE = Duration.ofMillis(400);
    private static final int LEAST_SECONDS = 4;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Appends a second. Default: " + APPENDS_PER_CORE + " for each idle core.")
    @Nullable
    Integer rate;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "About how long the sale lasts. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        int cores = idleCores();
        int perSecond = rate != null ? rate : APPENDS_PER_CORE * cores;
        if (perSecond < 1 || seconds < LEAST_SECONDS)
            throw CommandFailure.invalid(
                    "The demo needs a --rate above 0, and " + LEAST_SECONDS + " --seconds or more.");
        ClusterOptions options = ClusterOptions.in(Files.createTempDirectory("kestrel-demo-"));
        // On few cores, four optimising compilers would take longer than the sale.
        LocalCluster cluster =
                LocalCluster.prepare(cores <= FEW_CORES ? options.light() : options.jvmFlags(JvmFlags::forTrying));
        var keepEvidence = new AtomicBoolean();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            if (!keepEvidence.get()) Folders.delete(cluster.dir());
        }));
        try (cluster) {
            Demo.Result result = new Demo(cluster, perSecond, Duration.ofSeconds(seconds), output::note).run();
            keepEvidence.set(!result.violations().isEmpty());
            output.result(() -> describe(result, cluster.dir()), () -> toJson(result));
            return result.passed() ? ExitCode.OK : ExitCode.FAILED;
        }
    }

    private static int idleCores() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        // The load is measured from one call to the next, and is negative where it is not known.
        system.getCpuLoad();
        Pacer.sleep(LOAD_SAMPLE);
        double idle = 1 - Math.max(0, system.getCpuLoad());
        return Math.max(1, (int) Math.round(idle * Runtime.getRuntime().availableProcessors()));
    }

    private static String describe(Demo.Result result, Path dir) {
        if (!result.violations().isEmpty()) {
            return "\nAudit FAILED. The nodes' data and logs are kept in " + dir + ".\n"
                    + String.join("\n", result.violations());
        }
        if (result.unanswered() > 0) {
            return "%nNo rule was broken, but %,d calls got no answer in time. If this machine is busy, try a lower --rate."
                    .formatted(result.unanswered());
        }
        return """

                Audit ok, over %,d events on each of the 3 nodes:
                  - no seat was sold twice
                  - no fan had more than six tickets
                  - the promo code was used at most %,d times (%,d buyers tried, %,d got a seat)
                  - every acknowledged append is at its position, and nothing else is there
                  - every subscriber saw exactly the log

                Commits paused for at most %,.0f ms, and every buyer got an answer.
                Next: './kestrel up' starts a cluster to try for yourself, and './kestrel bench onsale' measures one.""".formatted(
                        result.events(),
                        result.plan().promoUses(),
                        result.plan().crowd(),
                        result.crowdSales(),
                        result.longestGapMs());
    }

    private static JsonNode toJson(Demo.Result result) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("audit", result.violations().isEmpty() ? "ok" : "failed")
                .put("seed", result.plan().seed())
                .put("events", result.events())
                .put("unanswered", result.unanswered())
                .put("longestGapMs", result.longestGapMs());
        ArrayNode violations = json.putArray("violations");
        result.violations().forEach(violations::add);
        return json;
    }
}
