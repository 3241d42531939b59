package io.kestrel.cli.local;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends node processes when this one ends, even if it is killed and they are frozen. A shell reads the list of live
 * pids from a pipe, and kills the last list it got when the pipe closes.
 */
public final class Reaper {
    private static final String SCRIPT =
            "trap '' INT TERM HUP; while read -r line; do pids=$line; done; [ -z \"$pids\" ] || kill -9 $pids";
    /** It becomes the command once it has read a line, and ends if its input does. */
    private static final String GATE = "read -r go && exec \"$@\" </dev/null";

    private static final Set<Long> PIDS = new TreeSet<>();
    private static @Nullable Process shell;

    private Reaper() {}

    /**
     * Starts a process that gets no input. Its command runs only once it is on the list, so this one may be killed at
     * any point. A command that cannot be run says so in its output, and ends.
     */
    public static Process start(ProcessBuilder builder) throws IOException {
        builder.command(Stream.concat(Stream.of("sh", "-c", GATE, "kestrel"), builder.command().stream())
                .toList());
        Process process = builder.redirectInput(ProcessBuilder.Redirect.PIPE).start();
        try (OutputStream gate = process.getOutputStream()) {
            watch(process);
            gate.write('\n');
        }
        return process;
    }

    /** Prefer {@link #start}: a process outlives this one if that is killed before this call. */
    public static synchronized void watch(Process process) {
        PIDS.add(process.pid());
        publish();
        process.onExit().thenRun(() -> forget(process.pid()));
    }

    private static synchronized void forget(long pid) {
        PIDS.remove(pid);
        publish();
    }

    private static void publish() {
        String line = PIDS.stream().map(String::valueOf).collect(Collectors.joining(" ", "", "\n"));
        try {
            if (shell == null || !shell.isAlive()) {
                shell = new ProcessBuilder("sh", "-c", SCRIPT, "kestrel-reaper")
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
            }
            OutputStream pipe = shell.getOutputStream();
            pipe.write(line.getBytes(StandardCharsets.US_ASCII));
            pipe.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
