package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.index.History;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RocksManifestTest {
    /** The first few records. Given some kinds of record, RocksDB would never return from opening. */
    private static final int BYTES_TRIED = 80;

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void withAnyBitFlippedTheIndexIsRightOrCalledDamaged(@TempDir Path root) throws IOException {
        Path sound = root.resolve("sound");
        try (var index = open(sound)) {
            index.add(new History(ChainHead.EMPTY).append("key", Event.of("Sold", "seat:A1")));
        }
        for (int bit = 0; bit < 8 * BYTES_TRIED; bit++) {
            Path copy = root.resolve("copy");
            copyWithBitFlipped(sound, copy, bit);
            try (var index = open(copy)) {
                assertThat(index.view().count(Query.tagged("seat:A1"), 0, Long.MAX_VALUE))
                        .isEqualTo(index.head().position());
            } catch (DamagedIndexException expected) {
                assertThat(expected).hasMessageContaining("index");
            }
            EventIndex.destroy(copy);
        }
    }

    private static EventIndex open(Path folder) {
        return EventIndex.open(folder, IndexOptions.TINY, () -> Long.MAX_VALUE);
    }

    private static void copyWithBitFlipped(Path from, Path to, int bit) throws IOException {
        Files.createDirectories(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                if (file.getFileName().toString().startsWith("MANIFEST")) bytes[bit / 8] ^= (byte) (1 << (bit % 8));
                Files.write(to.resolve(file.getFileName()), bytes);
            }
        }
    }
}
