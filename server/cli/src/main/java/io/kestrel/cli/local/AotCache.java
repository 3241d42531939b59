package io.kestrel.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.kestrel.log.io.NativeFolder;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache for this installation: its classes, loaded and linked, and the profiles of a leader and a
 * follower under every kind of load. With it a node compiles all that when it starts, and not when it first needs it.
 *
 * <p>A cache fits one build of the JDK and one set of jars. A release comes with one for the JDK that built it, and on any
 * other a node makes its own. No answer depends on it, and a JVM carries on without one that is missing, damaged or does not fit.
 */
public final class AotCache {
    /** Otherwise a cache holds machine code for the processor that made it, which Java 25 runs unchecked on any other. */
    public static final List<String> FOR_ANY_PROCESSOR =
            List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching", "-XX:-AOTStubCaching");

    /** On less, three nodes at once would take too long, or too much, and record a starved cluster. */
    private static final int LEAST_CORES = 4;

    private static final long LEAST_MEMORY_BYTES = 6L << 30;

    private AotCache() {}

    /** The flags that make a node use it. None if it has not been made. */
    public static List<String> flags() {
        return find().map(AotCache::flagsFor).orElse(List.of());
    }

    public static List<String> flagsFor(Path file) {
        List<String> flags = new ArrayList<>(FOR_ANY_PROCESSOR);
        flags.addAll(List.of(
                "-XX:AOTCache=" + file,
                TrainedClasses.flagFor(file),
                "-XX:+VerifySharedSpaces",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:+AOTCompileEagerly"));
        return List.copyOf(flags);
    }

    /** The newest, since a damaged one in a read-only installation is replaced by one elsewhere. */
    public static Optional<Path> find() {
        return places().stream()
                .filter(Files::isReadable)
                .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
    }

    /**
     * Where the cache may lie: beside the jars, or else in the user's folder for caches. Nowhere if {@code KESTREL_AOT} is
     * {@code off}, or if the code is not in jars.
     */
    public static List<Path> places() {
        List<Path> jars = Stream.of(NodeSpec.classPath().split(File.pathSeparator))
                .map(Path::of)
                .toList();
        // KESTREL_AOT=off saves a training, of which one took 52 s and 2.2 GB. It is not the default because the cache
        // makes starts and new leaders faster: see JvmFlags.SELF_TRAINING. Set it where that memory cannot be spared,
        // or to rule the cache out as the cause of a fault. The figures are in journal/warm-up.md, which does not cover
        // the variable.
        if ("off".equals(System.getenv("KESTREL_AOT")) || !jars.stream().allMatch(Files::isRegularFile))
            return List.of();
        String name = nameFor(jars);
        return List.of(
                jars.getFirst().resolveSibling(name), NativeFolder.userCache().resolve(name));
    }

    private static String nameFor(List<Path> jars) {
        var fits = new StringBuilder();
        for (String property : List.of("java.vendor", "java.vm.version", "os.name", "os.arch"))
            fits.append(System.getProperty(property));
        // The JVM compares the jars' times in whole seconds, and an archive keeps no more than that.
        for (Path jar : jars)
            fits.append(jar.getFileName())
                    .append(jar.toFile().length())
                    .append(jar.toFile().lastModified() / 1000);
        return "kestrel-%08x.aot".formatted(fits.toString().hashCode());
    }

    /** Whether this machine has room for a training, and for so much else. */
    public static boolean canTrainBeside(long otherBytes) {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Runtime.getRuntime().availableProcessors() >= LEAST_CORES && memory >= LEAST_MEMORY_BYTES + otherBytes;
    }

    /** {@code kestrel train}, for a process of its own, so that this one stays as it is. */
    public static List<String> trainingCommand() {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(JvmFlags.forTraining());
        command.addAll(List.of("-cp", NodeSpec.classPath(), NodeSpec.MAIN_CLASS, "train"));
        return command;
    }

    /** Gives a checkout what a release comes with. It takes about half a minute. */
    public static void makeIfMissing() {
        if (places().isEmpty() || find().isPresent() || !canTrainBeside(0)) return;
        try {
            Process training = Reaper.start(new ProcessBuilder(trainingCommand())
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT));
            training.onExit().join();
        } catch (IOException e) {
            System.err.println(
                    "Cannot run 'kestrel train', so nodes will compile their code as they go: " + e.getMessage());
        }
    }
}
