package io.kestrel.cli.process;

import io.kestrel.lab.tools.Programs;
import java.nio.file.Path;

/** Runs the tools of another language for a test. */
final class Toolchain {
    private Toolchain() {}

    /** Fetches what a test needs. If that fails, the test is skipped with the reason, except in CI, where it fails. */
    static void prepare(String client, Runnable install) {
        try {
            install.run();
        } catch (Programs.Failure failure) {
            Skips.HERE.because(
                    "The %s client was not tested at all, because %s".formatted(client, failure.getMessage()));
        }
    }

    /** Returns what the command printed, and fails the test unless it succeeds. */
    static String run(Path folder, String... command) {
        return Programs.run(folder, command);
    }
}
