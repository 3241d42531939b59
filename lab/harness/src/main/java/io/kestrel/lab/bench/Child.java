package io.kestrel.lab.bench;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.lab.bench.report.LostNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A helper process with its output in a file. It ends when this process does, however that ends. */
public final class Child implements AutoCloseable {
    private static final int LINES_SHOWN = 15;

    private final Process process;
    private final Path log;

    /** Standard output goes to {@code log} too, unless {@code talks}: then it is for the caller to read. */
    public Child(ProcessBuilder command, Path log, boolean talks) {
        this.log = log;
        try {
            Path folder = Files.createDirectories(log.resolveSibling("."));
            command.directory(folder.toFile()).redirectError(Redirect.appendTo(log.toFile()));
            if (!talks) command.redirectOutput(Redirect.appendTo(log.toFile()));
            process = command.start();
        } catch (IOException e) {
            throw new ClusterException("Cannot start " + command.command().getFirst() + ": " + e.getMessage(), e);
        }
        Reaper.watch(process);
    }

    /** The command line of this build. */
    public static ProcessBuilder kestrel(String... arguments) {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(JvmFlags.forThroughput());
        command.addAll(List.of("-cp", NodeSpec.classPath(), NodeSpec.MAIN_CLASS));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }

    public Process process() {
        return process;
    }

    /** With the end of its output. */
    public ClusterException failure(String what) {
        return new ClusterException(what + ". Its last words:\n    " + String.join("\n    ", lastLines()));
    }

    /** Empty while it runs. Ask before ending it. */
    public Optional<LostNode> lostAs(String node) {
        if (process.isAlive()) return Optional.empty();
        return Optional.of(new LostNode(node, process.exitValue(), false, lastLines()));
    }

    private List<String> lastLines() {
        try {
            List<String> lines = Files.readAllLines(log);
            return lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size());
        } catch (IOException e) {
            return List.of("(cannot read " + log + ": " + e + ")");
        }
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        Processes.kill(process);
        descendants.forEach(ProcessHandle::destroyForcibly);
    }
}
