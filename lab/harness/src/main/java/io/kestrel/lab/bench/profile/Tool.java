package io.kestrel.lab.bench.profile;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Another program, while it runs. */
record Tool(Process process) {
    /** Empty if it is not installed. */
    static Optional<Tool> start(String... command) {
        try {
            return Optional.of(new Tool(
                    new ProcessBuilder(command).redirectErrorStream(true).start()));
        } catch (IOException notInstalled) {
            return Optional.empty();
        }
    }

    /** Ends its input, and returns all that it has printed once it has ended. */
    String finish() {
        try (InputStream output = process.getInputStream()) {
            process.getOutputStream().close();
            return new String(output.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
