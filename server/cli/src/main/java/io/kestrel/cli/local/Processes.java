package io.kestrel.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What {@link ProcessHandle} lacks. */
public final class Processes {
    private static final Path PROC = Path.of("/proc");

    private Processes() {}

    /**
     * SIGKILL, and returns once it is gone. For a process that has already ended, {@link Process#onExit} would wait for
     * whichever process or thread has its pid by now.
     */
    public static void kill(Process process) {
        if (process.isAlive()) process.destroyForcibly().onExit().join();
    }

    static void signal(long pid, String name) {
        try {
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Empty for a process that has ended. On Linux the JDK's own answer is cut short at one page. */
    static List<String> arguments(ProcessHandle process) {
        if (!Files.isDirectory(PROC))
            return process.info().arguments().map(List::of).orElse(List.of());
        try {
            byte[] line = Files.readAllBytes(PROC.resolve(process.pid() + "/cmdline"));
            return List.of(new String(line, StandardCharsets.UTF_8).split("\0"));
        } catch (IOException gone) {
            return List.of();
        }
    }

    /** Also true of a zombie, which holds no files or ports but counts as alive until its parent collects it. */
    static boolean hasEnded(ProcessHandle process) {
        if (!process.isAlive()) return true;
        try {
            String status = Files.readString(PROC.resolve(process.pid() + "/status"));
            return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
        } catch (IOException goneOrNotLinux) {
            return false;
        }
    }
}
