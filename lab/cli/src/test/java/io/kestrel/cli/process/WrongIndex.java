package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.RocksStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Gives a stopped node an index that is wrong, has right checksums, and stays so until another node objects. */
final class WrongIndex {
    private WrongIndex() {}

    static void lacking(String tag, Path dataFolder) {
        try (var store = new RocksStore(dataFolder.resolve("index"), IndexOptions.SMALL)) {
            store.call(rocks -> {
                rocks.delete(Name.tag(tag).bytes);
                rocks.compactRange();
                return true;
            });
        }
        dropTagSummaries(dataFolder.resolve("index"));
        FileRecord.ofAllIn(dataFolder.resolve("index"));
        stallTheScrubber(dataFolder.resolve("scrub-place"));
    }

    /** They would still answer rightly. The node builds them again from the wrong postings. */
    private static void dropTagSummaries(Path index) {
        try (var runs = Files.newDirectoryStream(index, "*.tags")) {
            for (Path run : runs) Files.delete(run);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** It begins each pass by reading its bookmark, and nobody writes to this pipe. */
    private static void stallTheScrubber(Path bookmark) {
        try {
            Files.deleteIfExists(bookmark);
            Process mkfifo = new ProcessBuilder("mkfifo", bookmark.toString()).start();
            assertThat(mkfifo.onExit().join().exitValue()).isZero();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
