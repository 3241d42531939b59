package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A build of tag summaries that takes about 13 steps, and has been stopped after eight. */
class ResumedBuildTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withMemoryBytes(512 << 20);

    @TempDir
    Path folder;

    private final History history = new History(ChainHead.EMPTY);
    private Path run;
    private byte[] asFlushed;

    @BeforeEach
    void stopABuild() throws IOException {
        var random = new SplittableRandom(1);
        Event[] sales = Stream.generate(() -> Event.of("Sold", "fan:" + random.nextLong() + "-".repeat(80)))
                .limit(100_000)
                .toArray(Event[]::new);
        try (EventIndex index = open()) {
            index.add(history.append("sales", sales));
        }
        run = only("*.tags");
        asFlushed = Files.readAllBytes(run);
        Files.delete(run);
        try (EventIndex index = open()) {
            for (int step = 0; step < 8; step++) index.summaries().step();
            assertThat(index.summaries().isWhole()).isFalse();
            index.add(history.append("later", Event.of("Sold", "fan:later")));
        }
    }

    @Test
    void itGoesOnAfterARestartAndWritesTheSameRun() {
        try (EventIndex index = open()) {
            index.keyFilter().settle();
            assertThat(index.isCold()).isTrue();
            for (int step = 0; step < 10; step++) index.summaries().step();
            assertThat(index.isCold()).isFalse();
            assertThat(index.summaries().isWhole()).isTrue();
        }
        requireTheSameRun();
    }

    @ParameterizedTest
    @CsvSource({"tags-place, false", "tags-place, true", "*.tags.new, false", "*.tags.new, true"})
    void damageToWhatItLeftCostsOnlyTime(String name, boolean isCut) throws IOException {
        byte[] bytes = Files.readAllBytes(only(name));
        if (!isCut) bytes[30] ^= 1;
        Files.write(only(name), isCut ? Arrays.copyOf(bytes, bytes.length / 3) : bytes);
        try (EventIndex index = open()) {
            try {
                index.summaries().settle();
            } catch (UncheckedIOException doesNotReadBack) {
                index.summaries().settle();
            }
        }
        requireTheSameRun();
    }

    private void requireTheSameRun() {
        assertThat(run).hasBinaryContent(asFlushed);
        assertThat(folder).isDirectoryNotContaining("glob:**{tags-place,.new}");
    }

    private Path only(String glob) throws IOException {
        try (var files = Files.newDirectoryStream(folder, glob)) {
            return files.iterator().next();
        }
    }

    private EventIndex open() {
        return EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }
}
