package io.kestrel.lab.tools;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Runs another program to its end. */
public final class Programs {
    private Programs() {}

    /** It could not be started, failed, or took too long. The message has what it printed. */
    public static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        Failure(String message) {
            super(message);
        }
    }

    public interface Step {
        void run() throws IOException;
    }

    /** Processes that prepare the same thing take turns by a lock on a file. */
    public static void holding(Path lock, Step step) throws IOException {
        try (var channel = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            step.run();
        }
    }

    /** Returns what the command printed. */
    public static String run(Path folder, String... command) {
        return run(Duration.ofMinutes(5), folder, command);
    }

    public static String run(Duration limit, Path folder, String... command) {
        String shown = "'" + String.join(" ", command) + "'";
        try {
            Path output = Files.createTempFile("kestrel-toolchain-", ".txt");
            try {
                Process process = new ProcessBuilder(command)
                        .directory(folder.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(output.toFile())
                        .start();
                process.getOutputStream().close();
                process.onExit()
                        .completeOnTimeout(process, limit.toSeconds(), TimeUnit.SECONDS)
                        .join();
                if (process.isAlive()) {
                    process.destroyForcibly();
                    throw new Failure(shown + " did not end:\n" + Files.readString(output));
                }
                if (process.exitValue() != 0) throw new Failure(shown + " failed:\n" + Files.readString(output));
                return Files.readString(output);
            } finally {
                Files.delete(output);
            }
        } catch (IOException e) {
            throw new Failure(shown + " could not be run: " + e.getMessage());
        }
    }
}
