package io.kestrel.cli.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Runs the tools of another language for a test. */
final class Toolchain {
    private Toolchain() {}

    /** Fetches what a test needs. If that fails, the test is skipped with the reason, except in CI, where it fails. */
    static void prepare(Path folder, String... command) {
        try {
            run(folder, command);
        } catch (AssertionError | UncheckedIOException failure) {
            String name = folder.toAbsolutePath().normalize().getFileName().toString();
            Skips.HERE.because("The %s client was not tested at all, because %s".formatted(name, failure.getMessage()));
        }
    }

    interface Step {
        void run() throws IOException;
    }

    /** Test classes run in JVMs of their own, so those that prepare the same thing take turns by a lock on a file. */
    static void holding(Path lock, Step step) throws IOException {
        try (var channel = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            step.run();
        }
    }

    /** Returns what the command printed, and fails the test unless it succeeds. */
    static String run(Path folder, String... command) {
        return run(Duration.ofMinutes(5), folder, command);
    }

    static String run(Duration limit, Path folder, String... command) {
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
                    throw new AssertionError(shown + " did not end:\n" + Files.readString(output));
                }
                if (process.exitValue() != 0) throw new AssertionError(shown + " failed:\n" + Files.readString(output));
                return Files.readString(output);
            } finally {
                Files.delete(output);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(shown + " could not be run: " + e.getMessage(), e);
        }
    }
}
