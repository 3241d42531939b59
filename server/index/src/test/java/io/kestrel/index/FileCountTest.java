package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.KeyRange;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A quiet node flushes twice a minute for years. Each of its files takes memory, and time at every start. */
class FileCountTest {
    private static final int FLUSHES = 300;

    @TempDir
    Path folder;

    @Test
    void smallFlushesOfTimeOrderedKeysDoNotEachLeaveAFile() {
        var history = new History(ChainHead.EMPTY);
        IndexOptions options = IndexOptions.DEFAULT.withFlushAge(Duration.ofNanos(1));
        try (var index = EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
            for (int n = 0; n < FLUSHES; n++) {
                index.add(history.append(
                        RandomTraffic.timedKey(RandomTraffic.START_MILLIS + n, n), Event.of("Held", "fan:" + n % 7)));
                index.flusher().flushOne(new SplittableRandom(n));
            }
            Waiting.until("the files have been merged", () -> tables() < 40);
        }
    }

    @Test
    void theKeysOfALargeFlushAreFoundInFilesOfTheirOwn() {
        var history = new History(ChainHead.EMPTY);
        Map<String, List<Event>> appends = new LinkedHashMap<>();
        for (int n = 0; n < 100_000; n++) {
            String key = n % 10 == 0 ? "order-" + n : RandomTraffic.timedKey(RandomTraffic.START_MILLIS + n, n);
            appends.put(key, List.of(Event.of("Held")));
        }
        try (var index = EventIndex.open(folder, IndexOptions.DEFAULT, () -> Long.MAX_VALUE)) {
            index.add(history.commit(appends));
        }

        assertThat(tables()).isEqualTo(3);
        try (var index = EventIndex.open(folder, IndexOptions.DEFAULT, () -> Long.MAX_VALUE)) {
            long position = 0;
            for (String key : appends.keySet()) {
                position++;
                assertThat(index.view().lookUp(key)).isEqualTo(new KeyRange(position, position));
            }
        }
    }

    private long tables() {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".sst")).count();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
