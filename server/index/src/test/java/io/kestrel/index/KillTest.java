package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills a real process while it flushes and compacts as fast as it can. */
@Tag("slow")
class KillTest {
    private static final long SEED = 7;
    private static final int KILLS = 4;

    @ParameterizedTest(name = "with control records: {0}")
    @ValueSource(booleans = {false, true})
    void aKilledIndexReopensAtABatchWithTheRightAnswersAndLeavesNoLitter(boolean control, @TempDir Path root)
            throws Exception {
        Path folder = root.resolve("index");
        Path temporary = Files.createDirectory(root.resolve("tmp"));
        var history = new History(ChainHead.EMPTY);
        var traffic = traffic(SEED, control);
        var questions = traffic(SEED + 1, control);

        for (int kill = 0; kill < KILLS; kill++) {
            long reported = runUntilKilled(folder, temporary, 20 + 17 * kill, control);

            try (var index = EventIndex.open(folder, IndexOptions.TINY, () -> 0)) {
                assertThat(index.head().position()).isGreaterThanOrEqualTo(reported);
                while (history.head().isBefore(index.head())) traffic.commitTo(history);
                assertThat(index.head()).isEqualTo(history.head());
                for (int n = 0; n < 200; n++) questions.interrogate(index.view(), history);
                index.verify(_ -> {});
            }
        }
        assertThat(temporary).isEmptyDirectory();
    }

    private static RandomTraffic traffic(long seed, boolean control) {
        var traffic = new RandomTraffic(new SplittableRandom(seed), 5);
        return control ? traffic.withControlRecords() : traffic;
    }

    /** Returns how far the process last said that its files reach. */
    private static long runUntilKilled(Path folder, Path temporary, int batches, boolean control) throws Exception {
        Process writer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx256m",
                        "-Djava.io.tmpdir=" + temporary,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Writer.class.getName(),
                        folder.toString(),
                        String.valueOf(control))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (var progress = writer.inputReader(StandardCharsets.UTF_8)) {
            List<String> lines = progress.lines().limit(batches).toList();
            writer.destroyForcibly().waitFor();
            assertThat(lines).hasSize(batches);
            return Long.parseLong(lines.getLast());
        } finally {
            writer.destroyForcibly();
        }
    }

    static final class Writer {
        private Writer() {}

        public static void main(String[] arguments) {
            var history = new History(ChainHead.EMPTY);
            var traffic = traffic(SEED, Boolean.parseBoolean(arguments[1]));
            var index = EventIndex.open(Path.of(arguments[0]), IndexOptions.TINY, () -> Long.MAX_VALUE);
            // Ends by itself if the test has gone.
            while (!System.out.checkError()) {
                Batch batch = traffic.commitTo(history);
                if (!index.head().isBefore(batch.head())) continue;
                index.add(batch);
                System.out.println(index.flushedThrough());
            }
        }
    }
}
