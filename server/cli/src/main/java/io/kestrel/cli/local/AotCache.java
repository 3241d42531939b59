package io.kestrel.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's ahead-of-time cache for this installation: its classes, loaded and linked, and the profiles of a leader and a
 * follower under every kind of load. With it a node compiles all that when it starts, and not when it first needs it.
 *
 * <p>A cache fits one JDK and one set of jars, so it is made where they are installed. No answer depends on it, and a JVM
 * carries on without one that is missing, damaged or does not fit.
 */
public final class AotCache {
    /** On less, three nodes at once would take too long, or too much, and record a starved cluster. */
    private static final int LEAST_CORES = 4;

    private static final long LEAST_MEMORY_BYTES = 6L << 30;

    private AotCache() {}

    /** The flags that make a node use it. None if it has not been made. */
    public static List<String> flags() {
        Path file = file();
        if (file == null || !Files.isReadable(file)) return List.of();
        return List.of(
                "-XX:AOTCache=" + file,
                "-XX:+VerifySharedSpaces",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:+AOTCompileEagerly");
    }

    /** Whether there could be one, and is not. */
    private static boolean isMissing() {
        return file() instanceof Path file
                && !Files.exists(file)
                && Runtime.getRuntime().availableProcessors() >= LEAST_CORES
                && ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                .getTotalMemorySize()
                        >= LEAST_MEMORY_BYTES;
    }

    /** Runs {@code kestrel train}, which takes about half a minute. In a process of its own, so that this one stays as it is. */
    public static void makeIfMissing() {
        if (!isMissing()) return;
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(JvmFlags.forLoad());
        command.addAll(List.of("-cp", NodeSpec.classPath(), NodeSpec.MAIN_CLASS, "train"));
        try {
            Process training = new ProcessBuilder(command)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            Reaper.watch(training);
            training.onExit().join();
        } catch (IOException e) {
            System.err.println(
                    "Cannot run 'kestrel train', so nodes will compile their code as they go: " + e.getMessage());
        }
    }

    /** Null if {@code KESTREL_AOT} is {@code off}, if the code is not in jars, or if there is no folder to keep it in. */
    public static @Nullable Path file() {
        List<Path> jars = Stream.of(NodeSpec.classPath().split(File.pathSeparator))
                .map(Path::of)
                .toList();
        if ("off".equals(System.getenv("KESTREL_AOT")) || !jars.stream().allMatch(Files::isRegularFile)) return null;
        StringBuilder fits =
                new StringBuilder(System.getProperty("java.vendor") + System.getProperty("java.vm.version"));
        for (Path jar : jars)
            fits.append(jar.getFileName())
                    .append(jar.toFile().length())
                    .append(jar.toFile().lastModified());
        String name = "kestrel-%08x.aot".formatted(fits.toString().hashCode());

        Path installed = jars.getFirst().resolveSibling(name);
        return Files.exists(installed) || Files.isWritable(installed.getParent()) ? installed : null;
    }
}
