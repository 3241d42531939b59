package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeCopiesTest {
    private static final int ENTRY_BYTES = 30 << 20;

    @Test
    void theNextTurnWaitsForACopyThatOutlastsItsOwn(@TempDir Path root) throws Exception {
        Path folder = root.resolve("log");
        try (SegmentLog log = SegmentLog.open(folder, LogOptions.defaults())) {
            log.append(List.of(new LogEntry(1, 1, LogEntry.Kind.NO_OP, new byte[ENTRY_BYTES])));
        }
        Path output = root.resolve("output");

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx60m",
                        "-Xmn12m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Scenario.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        boolean ended = process.waitFor(5, TimeUnit.MINUTES);
        process.destroyForcibly();

        assertThat(ended && process.exitValue() == 0)
                .as(Files.readString(output))
                .isTrue();
    }

    /** It lets go of the first copy only once the reader of the second has stopped to wait. */
    static final class Scenario {
        private Scenario() {}

        public static void main(String[] arguments) throws Exception {
            try (SegmentLog log = SegmentLog.open(Path.of(arguments[0]), LogOptions.defaults())) {
                List<LogEntry> held = new ArrayList<>();
                held.add(LargeEntryLock.holding(() -> log.entry(1)));
                var second = new FutureTask<>(
                        () -> LargeEntryLock.holding(() -> log.entry(1).payload().length));
                Thread reader = Thread.ofPlatform().start(second);
                while (reader.isAlive() && reader.getState() != Thread.State.TIMED_WAITING) Thread.sleep(1);
                assertThat(held.removeFirst().index()).isOne();
                assertThat(second.get()).isEqualTo(ENTRY_BYTES);
            }
        }
    }
}
