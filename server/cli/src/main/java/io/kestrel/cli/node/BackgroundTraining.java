package io.kestrel.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.kestrel.cli.local.AotCache;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.Reaper;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the {@link AotCache} for the next start of a node that had none to use. The node never waits for it. */
final class BackgroundTraining {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTraining.class);
    /** So that it adds nothing to a start, a catch-up or a series of crashes. */
    private static final int READY_SECONDS = 30;

    private static final Duration LIMIT = Duration.ofMinutes(2);
    /** The training yields the cores to the node, and is the first to be killed if memory runs out. */
    private static final String YIELDING = "echo 1000 2>/dev/null >/proc/self/oom_score_adj; exec nice -n 19 \"$@\"";
    /** Nothing else, or the throwaway nodes would take this node's settings and the folder of its seal. */
    private static final Set<String> INHERITED = Set.of("PATH", "LANG", "LC_ALL", "CACHE_DIRECTORY", "XDG_CACHE_HOME");

    private BackgroundTraining() {}

    static void startIfNeeded(BooleanSupplier nodeIsReady) {
        if (!Boolean.getBoolean(JvmFlags.SELF_TRAINING) || AotCache.places().isEmpty()) return;
        String cache = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("AOTCache")
                .getValue();
        if (!cache.isEmpty() && System.getProperty("java.vm.info").contains("sharing")) {
            LOG.info("It uses the ahead-of-time cache {}.", cache);
        } else if (AotCache.canTrainBeside(Runtime.getRuntime().maxMemory())) {
            LOG.info("It has no ahead-of-time cache that fits, and will make one for its next start.");
            Thread.ofPlatform().daemon().name("training").start(() -> trainWhen(nodeIsReady));
        } else {
            LOG.info("It has no ahead-of-time cache that fits, and this machine is too small to make one beside it.");
        }
    }

    private static void trainWhen(BooleanSupplier nodeIsReady) {
        try {
            for (int seconds = 0; seconds < READY_SECONDS; seconds = nodeIsReady.getAsBoolean() ? seconds + 1 : 0)
                Thread.sleep(Duration.ofSeconds(1));
            train();
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.warn(
                    "Could not make the ahead-of-time cache, and will try again after the next start: {}",
                    e.toString());
        }
    }

    private static void train() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", YIELDING, "kestrel-train"));
        command.addAll(AotCache.trainingCommand());
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().keySet().retainAll(INHERITED);
        LOG.info("Making the ahead-of-time cache, at the lowest priority.");
        Process training = Reaper.start(builder);
        CompletableFuture.delayedExecutor(LIMIT.toSeconds(), TimeUnit.SECONDS)
                .execute(training.toHandle()::destroyForcibly);
        List<String> output = new String(training.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .toList();
        String last = output.isEmpty() ? "" : output.getLast();
        if (training.waitFor() != 0)
            throw new IOException("'kestrel train' ended with " + training.exitValue() + " after: " + last);
        LOG.info("{}", last);
    }
}
