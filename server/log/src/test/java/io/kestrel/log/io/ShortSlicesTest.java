package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ShortSlicesTest {
    private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");

    @Test
    void aStartedThreadKeepsItsShortSliceAndThePriority() {
        assumeTrue(Files.exists(SCHEDULING) && scheduling().containsKey("se.slice"), "this system shows no slices");
        Map<String, String> before = scheduling();
        var child = new CompletableFuture<Map<String, String>>();

        ShortSlices.forThreadsStartedBy(() -> {
            child.completeAsync(ShortSlicesTest::scheduling, task -> new Thread(task).start());
            return true;
        });

        assertThat(child.join())
                .containsEntry("se.slice", Long.toString(ShortSlices.SLICE_NANOS))
                .containsEntry("prio", before.get("prio"));
        assertThat(scheduling()).containsEntry("se.slice", before.get("se.slice"));
    }

    @Test
    void aThreadCanKeepItsShortSliceFromThoseThatItStarts() {
        assumeTrue(Files.exists(SCHEDULING) && scheduling().containsKey("se.slice"), "this system shows no slices");
        var child = new CompletableFuture<Map<String, String>>();

        Map<String, String> parent = CompletableFuture.supplyAsync(
                        () -> {
                            ShortSlices.forThisThreadAlone();
                            child.completeAsync(ShortSlicesTest::scheduling, task -> new Thread(task).start());
                            return scheduling();
                        },
                        task -> new Thread(task).start())
                .join();

        assertThat(parent).containsEntry("se.slice", Long.toString(ShortSlices.SLICE_NANOS));
        assertThat(child.join().get("se.slice")).isNotEqualTo(parent.get("se.slice"));
    }

    private static Map<String, String> scheduling() {
        try (var lines = Files.lines(SCHEDULING)) {
            return lines.map(line -> line.split(":", -1))
                    .filter(parts -> parts.length == 2)
                    .collect(Collectors.toMap(
                            parts -> parts[0].strip(), parts -> parts[1].strip(), (first, _) -> first));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
