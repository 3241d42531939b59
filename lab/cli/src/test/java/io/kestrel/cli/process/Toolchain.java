package io.kestrel.cli.process;

import io.kestrel.lab.tools.Programs;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the tools of another language for a test. */
final class Toolchain {
    private static final Pattern FAILED_IN_TAP = Pattern.compile(
            "(?ms)^ *not ok \\d+ - ([^#\\n]*)$.*?^ *error: (?:\\|-)?(.*?)\\n *(?:code: |stack: |\\.\\.\\.$)");
    private static final Pattern FAILED_IN_PYTEST = Pattern.compile("(?m)^(?:FAILED|ERROR) tests/(.*)");
    private static final Pattern UNCAUGHT = Pattern.compile("(?m)^(?:kestrel_client\\.|[\\w.]*Error\\b).*");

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

    /** Returns what the command printed, and fails the test unless it succeeds. The message begins with the causes. */
    static String run(Path folder, String... command) {
        try {
            return Programs.run(folder, command);
        } catch (Programs.Failure failure) {
            String output = String.valueOf(failure.getMessage());
            String causes = causesIn(output);
            if (causes.isEmpty()) throw failure;
            throw new AssertionError(causes + "\n" + output, failure);
        }
    }

    private static String causesIn(String output) {
        return Stream.of(
                        FAILED_IN_TAP.matcher(output).results().map(test -> test.group(1) + ": " + test.group(2)),
                        FAILED_IN_PYTEST.matcher(output).results().map(test -> test.group(1)),
                        UNCAUGHT.matcher(output).results().map(MatchResult::group))
                .flatMap(causes -> causes)
                .distinct()
                .collect(Collectors.joining("; "))
                .replaceAll("\\s+", " ");
    }
}
