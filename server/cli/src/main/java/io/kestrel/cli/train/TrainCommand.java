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
import io.kestrel.cli.local.Reaper;
import io.kestrel.cli.local.TrainedClasses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
        name = "train",
        description = {
            "Prepare this installation's nodes to be fast from their first second.",
            "It runs a throwaway cluster on this machine for half a minute, and keeps the JVM's ahead-of-time cache beside the jars. A release comes with one for the JDK that built it. On another JDK a node runs this by itself, for its next start; run it yourself to have the cache at the first."
        },
        footer = """

        KESTREL_AOT=off in the environment makes nodes do without the cache.

        Example:
          kestrel train""")
public final class TrainCommand implements Runnable {
    private static final String RECORDED = "n1";
    private static final int CACHES_KEPT = 3;

    @Override
    public void run() {
        Path cache = AotCache.places().stream()
                .filter(TrainCommand::canWrite)
                .findFirst()
                .orElseThrow(
                        () -> new CommandFailure(
                                ExitCode.FAILED,
                                "There is nowhere to keep the cache. Unset KESTREL_AOT, or set XDG_CACHE_HOME to a folder that this user may write."));
        // Nodes on one machine share one training.
        try (var lock = FileChannel.open(
                        cache.resolveSibling("aot.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            Path found = AotCache.find().orElse(null);
            if (found == null || !loads(found)) {
                train(cache);
                found = cache;
            }
            System.out.println("The ahead-of-time cache is " + found + ".");
        } catch (IOException e) {
            throw new CommandFailure(
                    ExitCode.FAILED, "Cannot make " + cache + ", so nodes will compile their code as they go: " + e);
        }
    }

    private static boolean canWrite(Path cache) {
        try {
            return Files.isWritable(Files.createDirectories(Objects.requireNonNull(cache.getParent())));
        } catch (IOException readOnly) {
            return false;
        }
    }

    /** In this mode a JVM that cannot use its cache does not start. */
    private static boolean loads(Path cache) throws IOException {
        List<String> flags = new ArrayList<>(AotCache.flagsFor(cache));
        flags.addAll(List.of("-XX:AOTMode=on", "-version"));
        return java(flags, Redirect.DISCARD);
    }

    private static void train(Path cache) throws IOException {
        System.err.println(
                "Training the JVM's ahead-of-time cache, once for this installation. It takes half a minute ...");
        // Always the same folder, so that what a killed training leaves is removed by the next.
        Path scratch = cache.resolveSibling("aot.training");
        Folders.delete(scratch);
        Files.createDirectory(scratch);
        try {
            String recording = "-XX:AOTConfiguration=" + scratch.resolve("recording");
            Path initialised = scratch.resolve("classes.log");
            record(scratch, "-XX:AOTMode=record", recording, TrainedClasses.recordingFlag(initialised));
            Path draft = scratch.resolve("draft");
            create(recording, draft, scratch.resolve("create.log"));
            Files.write(TrainedClasses.beside(cache), TrainedClasses.in(initialised));
            Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Folders.delete(scratch);
        }
        removeOldCaches(Objects.requireNonNull(cache.getParent()));
    }

    /** Each release and each update of the JDK leaves one behind. A node that has one open keeps its contents. */
    private static void removeOldCaches(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            List<Path> old = files.filter(file -> file.getFileName().toString().matches("kestrel-[0-9a-f]{8}\\.aot"))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
                    .skip(CACHES_KEPT)
                    .toList();
            for (Path file : old) {
                Files.deleteIfExists(TrainedClasses.beside(file));
                Files.deleteIfExists(file);
            }
        }
    }

    private static void record(Path scratch, String... recordingFlags) {
        ClusterOptions options = ClusterOptions.in(scratch.resolve("cluster"))
                .jvmFlags(_ -> JvmFlags.forTraining())
                .customise(spec -> spec.id().equals(RECORDED) ? spec.plusJvmFlags(recordingFlags) : spec);
        try (LocalCluster cluster = LocalCluster.start(options)) {
            LocalNode recorded = cluster.node(RECORDED);
            try (var load = new TrainingLoad(cluster, recorded)) {
                new TrainingFaults(cluster, recorded, load).run();
            }
            recorded.stop();
        }
    }

    private static void create(String recording, Path draft, Path log) throws IOException {
        if (!java(List.of("-XX:AOTMode=create", recording, "-XX:AOTCache=" + draft), Redirect.to(log.toFile()))) {
            List<String> lines = Files.readAllLines(log);
            throw new IOException(String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size())));
        }
        try (var written = FileChannel.open(draft)) {
            written.force(true);
        }
    }

    /** Returns whether it succeeded. */
    private static boolean java(List<String> flags, Redirect output) throws IOException {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java(), "-cp", NodeSpec.classPath()));
        command.addAll(JvmFlags.forTraining());
        command.addAll(flags);
        Process process = Reaper.start(
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output));
        return process.onExit().join().exitValue() == 0;
    }
}
