package io.kestrel.cli.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.kestrel.cli.local.AotCache;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.tools.Programs;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.platform.engine.TestTag;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestPlan;

/**
 * Gives the nodes of slow tests an ahead-of-time cache of their classes, as a release does for its own. The first JVM makes
 * it before its tests begin, and the others wait. If that fails, JUnit logs why, nodes do without, and {@link
 * NodeClassCacheTest} fails.
 */
public final class NodeClassCache implements TestExecutionListener {
    private static final Path CACHES = Path.of("target/node-classes").toAbsolutePath();

    /** A run that began before the last compilation may still be using an older one. */
    private static final int OLDER_CACHES_KEPT = 2;

    @Override
    public void testPlanExecutionStarted(TestPlan plan) {
        if (System.getProperty(NodeSpec.CACHED_CLASSES) != null) return;
        if (plan.countTestIdentifiers(test -> test.getTags().contains(TestTag.create("slow"))) == 0) return;
        try {
            System.setProperty(NodeSpec.CACHED_CLASSES, findOrMake().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path findOrMake() throws IOException {
        List<Path> classPath = Stream.of(NodeSpec.classPath().split(File.pathSeparator))
                .map(Path::of)
                .toList();
        Path folder = CACHES.resolve(fingerprint(classPath));
        Path arguments = folder.resolve("arguments");
        Programs.holding(Files.createDirectories(CACHES).resolveSibling("node-classes.lock"), () -> {
            if (Files.exists(arguments)) return;
            Folders.delete(folder);
            removeOldCaches();
            Files.move(make(classPath, Files.createDirectory(folder)), arguments, ATOMIC_MOVE);
        });
        return arguments;
    }

    /** It changes with any class or resource, so that no node runs old code. */
    static String fingerprint(List<Path> classPath) throws IOException {
        var all = new StringBuilder(NodeSpec.java() + Runtime.version());
        for (Path entry : classPath) {
            try (Stream<Path> paths = Files.walk(entry)) {
                paths.sorted()
                        .map(Path::toFile)
                        .filter(File::isFile)
                        .forEach(file -> all.append(file + " " + file.length() + " " + file.lastModified()));
            }
        }
        return "%08x".formatted(all.toString().hashCode());
    }

    /** Returns the file of arguments for {@code java}. */
    private static Path make(List<Path> classPath, Path folder) throws IOException {
        List<String> flags = new ArrayList<>(AotCache.FOR_ANY_PROCESSOR);
        flags.addAll(List.of("-cp", packed(classPath, folder)));
        Path scratch = Files.createDirectory(folder.resolve("scratch"));
        String recording = "-XX:AOTConfiguration=" + scratch.resolve("recording");
        RecordedCluster.run(scratch, plus(flags, "-XX:AOTMode=record", recording));

        flags.add("-XX:AOTCache=" + folder.resolve("classes.aot"));
        List<String> java = new ArrayList<>(List.of(NodeSpec.java()));
        java.addAll(JvmFlags.light());
        java.addAll(flags);
        Programs.run(folder, plus(java, "-XX:AOTMode=create", recording));
        Folders.delete(scratch);
        return Files.write(
                folder.resolve("draft"),
                flags.stream().map(flag -> '"' + flag + '"').toList());
    }

    /** The JVM caches only classes that come from jars. */
    private static String packed(List<Path> classPath, Path folder) throws IOException {
        ToolProvider tool = ToolProvider.findFirst("jar").orElseThrow();
        List<String> jars = new ArrayList<>();
        for (Path entry : classPath) {
            String jar = entry.toString();
            if (Files.isDirectory(entry)) {
                jar = folder.resolve(jars.size() + ".jar").toString();
                String[] words = {
                    "--create", "--no-manifest", "--no-compress", "--file", jar, "-C", entry.toString(), "."
                };
                if (tool.run(System.out, System.err, words) != 0) throw new IOException("Cannot pack " + entry);
            }
            jars.add(jar);
        }
        return String.join(File.pathSeparator, jars);
    }

    private static void removeOldCaches() throws IOException {
        try (Stream<Path> caches = Files.list(CACHES)) {
            caches.sorted(Comparator.comparingLong(cache -> -cache.toFile().lastModified()))
                    .skip(OLDER_CACHES_KEPT)
                    .forEach(Folders::delete);
        }
    }

    private static String[] plus(List<String> first, String... rest) {
        return Stream.concat(first.stream(), Stream.of(rest)).toArray(String[]::new);
    }
}
