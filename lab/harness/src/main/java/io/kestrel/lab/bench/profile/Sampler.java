package io.kestrel.lab.bench.profile;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * async-profiler, attached to running JVMs, which therefore have their usual flags. Unlike JFR it sees the kernel, RocksDB and
 * the JVM's own threads, which take much of an append's time.
 */
final class Sampler {
    private static final String LIBRARY = "libasyncProfiler.so";
    private static final String JCMD =
            Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();

    private final Path folder;
    private final Path library;
    private final Map<String, Long> pids;

    /**
     * Call it before the warm-up: only code that is compiled with the profiler in place has exact frames.
     *
     * @param folder gets a file of stacks for each process, in the form that flame graphs are drawn from
     */
    Sampler(Path folder, Map<String, Long> pids) {
        this.folder = folder.toAbsolutePath();
        this.pids = pids;
        library = unpackLibrary();
        start();
        dump();
    }

    void start() {
        tellAll(_ -> "start,quiet,log=stderr,event=cpu,interval=5ms,threads");
    }

    /** Returns each process's samples by their stacks. */
    Map<String, Map<String, Long>> stop() {
        dump();
        Map<String, Map<String, Long>> samples = new TreeMap<>();
        try {
            for (String name : pids.keySet()) {
                Path stacks = Files.move(
                        library.resolveSibling(name),
                        Files.createDirectories(folder).resolve(name + ".collapsed"));
                Map<String, Long> own = new HashMap<>();
                for (String line : Files.readAllLines(stacks, StandardCharsets.ISO_8859_1)) {
                    int space = line.lastIndexOf(' ');
                    own.merge(line.substring(0, space), Long.parseLong(line.substring(space + 1)), Long::sum);
                }
                samples.put(name, own);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Folders.delete(Objects.requireNonNull(library.getParent()));
        return samples;
    }

    /** The profiler's options have no way to quote a comma, so it writes to a folder of our own choosing. */
    private void dump() {
        tellAll(name -> "stop,quiet,log=stderr,collapsed,file=" + library.resolveSibling(name));
    }

    private void tellAll(UnaryOperator<String> commandFor) {
        Map<String, Tool> running = new TreeMap<>();
        pids.forEach((name, pid) -> running.put(
                name,
                Tool.start(
                                JCMD,
                                pid.toString(),
                                "JVMTI.agent_load",
                                library.toString(),
                                '"' + commandFor.apply(name) + '"')
                        .orElseThrow(() -> new ClusterException("--profile needs a JDK, for " + JCMD + "."))));
        running.forEach((name, jcmd) -> {
            String said = jcmd.finish();
            if (!said.contains("return code: 0"))
                throw new ClusterException("Cannot profile " + name + ": " + said.strip());
        });
    }

    private static Path unpackLibrary() {
        String platform = System.getProperty("os.name").toLowerCase(Locale.ROOT)
                + (System.getProperty("os.arch").equals("aarch64") ? "-arm64" : "-x64");
        try (InputStream packed = Sampler.class.getResourceAsStream("/" + platform + "/" + LIBRARY)) {
            if (packed == null) throw new ClusterException("--profile needs Linux.");
            Path library = Files.createTempDirectory("kestrel-profile-").resolve(LIBRARY);
            Files.copy(packed, library);
            return library;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
