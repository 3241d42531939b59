package io.kestrel.lab.bench;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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

    public Process process() {
        return process;
    }

    /** With the end of its output. */
    public ClusterException failure(String what) {
        try {
            List<String> lines = Files.readAllLines(log);
            List<String> last = lines.subList(Math.max(0, lines.size() - LINES_SHOWN), lines.size());
            return new ClusterException(what + ". Its last words:\n    " + String.join("\n    ", last));
        } catch (IOException e) {
            return new ClusterException(what, e);
        }
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        Processes.kill(process);
        descendants.forEach(ProcessHandle::destroyForcibly);
    }
}
