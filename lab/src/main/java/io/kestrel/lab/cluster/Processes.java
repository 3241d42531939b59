package io.kestrel.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;

/** What {@link ProcessHandle} lacks. */
final class Processes {
    private Processes() {}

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
}
