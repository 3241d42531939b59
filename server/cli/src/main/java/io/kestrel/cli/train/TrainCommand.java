package io.kestrel.cli.train;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.AotCache;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "train",
        description = {
            "Prepare this installation's nodes to be fast from their first second.",
            "It runs a throwaway cluster on this machine for half a minute, and keeps the JVM's ahead-of-time cache beside the jars. Run it after installing a release or a JDK, before you start the node."
        },
        footer = """

        KESTREL_AOT=off in the environment makes nodes do without the cache.

        Example:
          kestrel train""")
public final class TrainCommand implements Runnable {
    private static final String RECORDED = "n1";
    private static final Duration AS_FOLLOWER = Duration.ofSeconds(7);
    private static final Duration AS_LEADER = Duration.ofSeconds(15);

    @Override
    public void run() {
        if (!(AotCache.file() instanceof Path cache)) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "There is nowhere to keep the cache. Run this as the user who owns the installation, with KESTREL_AOT unset.");
        }
        // Nodes that start together on one machine wait for one training.
        try (var lock = FileChannel.open(
                        cache.resolveSibling("aot.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            if (!Files.exists(cache)) train(cache);
            System.out.println("The cache is " + cache + ".");
        } catch (IOException e) {
            throw new CommandFailure(
                    ExitCode.FAILED, "Cannot make " + cache + ", so nodes will compile their code as they go: " + e);
        }
    }

    private static void train(Path cache) throws IOException {
        System.err.println(
                "Training the JVM's ahead-of-time cache, once for this installation. It takes half a minute ...");
        Path scratch = Files.createTempDirectory("kestrel-train-");
        Path draft = cache.resolveSibling("aot.draft");
        try {
            String recording = "-XX:AOTConfiguration=" + scratch.resolve("recording");
            record(scratch, recording);
            create(recording, draft, scratch.resolve("create.log"));
            Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Folders.delete(scratch);
            Files.deleteIfExists(draft);
        }
    }

    /** One node follows, sees its leader die, and leads. */
    private static void record(Path scratch, String recording) {
        ClusterOptions options = ClusterOptions.in(scratch.resolve("cluster"))
                .jvmFlags(_ -> JvmFlags.forTraining())
                .customise(
                        spec -> spec.id().equals(RECORDED) ? spec.plusJvmFlags("-XX:AOTMode=record", recording) : spec);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            LocalNode recorded = cluster.node(RECORDED);
            LocalNode first = cluster.allBut(recorded).getFirst();
            try (var load = new TrainingLoad(cluster, recorded)) {
                load.handOverTo(first);
                load.runFor(AS_FOLLOWER);
                first.restart();
                load.handOverTo(recorded);
                load.runFor(AS_LEADER);
            }
            recorded.stop();
        }
    }

    private static void create(String recording, Path draft, Path log) throws IOException {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(JvmFlags.forTraining());
        command.addAll(List.of("-XX:AOTMode=create", recording, "-XX:AOTCache=" + draft, "-cp", NodeSpec.classPath()));
        Process creating = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (creating.onExit().join().exitValue() != 0) {
            List<String> lines = Files.readAllLines(log);
            throw new IOException(String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size())));
        }
        try (var written = FileChannel.open(draft)) {
            written.force(true);
        }
    }
}
