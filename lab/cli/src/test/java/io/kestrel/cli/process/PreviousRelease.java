package io.kestrel.cli.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.tools.Programs;
import io.kestrel.log.batch.EntryFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The jars of the release that clusters are upgraded from. They are built once, from this repository's history. */
record PreviousRelease(Path lib) {
    static final String COMMIT = "e82adefd";
    static final int NEWEST_FORMAT = EntryFormat.EXTENDED_RECORDS;

    /** The last release whose consumers and follow-ups could outgrow a heap. It only fills folders for this build to open. */
    static final String WITHOUT_MEMORY_LIMITS = "d09e3105";

    /** The last release that kept to no limits on a change of voters. This build does not talk to it. */
    static final String WITHOUT_LIMITS = "2f8ca06c";

    private static final Path ROOT = Path.of("../..");

    /** As in {@link ReleaseTest}, since the cores are shared with other tests. */
    private static final Duration FOR_A_BUILD = Duration.ofMinutes(12);

    static PreviousRelease findOrBuild() throws IOException {
        return findOrBuild(COMMIT);
    }

    /** One test builds it, and those of other threads and JVMs wait. */
    static synchronized PreviousRelease findOrBuild(String commit) throws IOException {
        Path cache = Path.of(Objects.requireNonNullElse(
                System.getenv("XDG_CACHE_HOME"), System.getProperty("user.home") + "/.cache"));
        Path lib = cache.resolve("kestrel-release-" + commit);
        Programs.holding(Files.createDirectories(cache).resolve(lib.getFileName() + ".lock"), () -> {
            if (!Files.isDirectory(lib)) build(commit, cache, lib);
        });
        return new PreviousRelease(lib);
    }

    NodeSpec runs(NodeSpec node) {
        return node.plusJvmFlags("-cp", classPath());
    }

    /** Runs one of its commands, which must succeed. */
    void kestrel(String... arguments) {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java(), "-cp", classPath(), NodeSpec.MAIN_CLASS));
        command.addAll(List.of(arguments));
        Programs.run(ROOT, command.toArray(String[]::new));
    }

    private String classPath() {
        return lib.toAbsolutePath().resolve("kestrel.jar").toString();
    }

    /** A shallow or partial clone, or a copy of the sources, lacks the commit's files. That skips the test, even in CI. */
    private static void exportOrSkip(String commit, Path tar) {
        try {
            Programs.run(ROOT, "git", "archive", "--output", tar.toString(), commit);
        } catch (Programs.Failure lacking) {
            new Skips(false).because("The upgrade from " + commit + " was not tested: git does not have that commit.");
        }
    }

    /** The jars appear in one rename, so a build that was cut short leaves nothing to trip over. */
    private static void build(String commit, Path cache, Path lib) throws IOException {
        Path sources = Files.createTempDirectory(cache, "kestrel-sources-").toAbsolutePath();
        try {
            exportOrSkip(commit, sources.resolve("sources.tar"));
            Programs.run(sources, "tar", "-xf", "sources.tar");
            String maven = "mvn -B -q -Pdist -Dmaven.test.skip -pl server/cli -am package";
            List<String> command = new ArrayList<>(List.of("env", "JAVA_HOME=" + System.getProperty("java.home")));
            command.addAll(List.of(maven.split(" ")));
            Programs.run(FOR_A_BUILD, sources, command.toArray(String[]::new));
            Files.move(sources.resolve("server/cli/target/lib"), lib, ATOMIC_MOVE);
        } finally {
            Folders.delete(sources);
        }
    }
}
