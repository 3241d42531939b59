package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.heal.ScrubBookmark.Place;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log here has segments of ten entries, each as large as a file of the index. */
class ScrubOrderTest {
    private static final List<Long> FILES = List.of(7L, 8L, 12L);

    @TempDir
    Path folder;

    @Test
    void theIndexTakesTurnsWithTheLog() {
        assertThat(pass(new Place(35, 8), 60, 60))
                .containsExactly(
                        "log 31", "index 8", "log 41", "index 12", "log 51", "index 7", "log 1", "log 11", "log 21");
    }

    @Test
    void fromAnyPlaceEverythingIsReadOnce() {
        for (long entry = -1; entry < 30; entry++) {
            for (long file = -1; file < 15; file++) {
                assertThat(pass(new Place(entry, file), 20, 20))
                        .containsExactlyInAnyOrder("log 1", "log 11", "index 7", "index 8", "index 12");
            }
        }
    }

    @Test
    void aPassEndsAlsoIfTheLogWasCutShortMeanwhile() {
        assertThat(pass(new Place(55, 0), 60, 20)).contains("log 1", "log 11", "index 7", "index 8", "index 12");
    }

    @Test
    void aRestartGoesOnFromTheBookmarkButOnlyOnce() {
        var clock = new AtomicLong();
        var bookmark = new ScrubBookmark(folder, clock::get);
        assertThat(bookmark.take()).isEmpty();
        clock.addAndGet(TimeUnit.MINUTES.toNanos(1));
        bookmark.reached(new Place(41, 12));
        bookmark.reached(new Place(51, 12));

        assertThat(new ScrubBookmark(folder, clock::get).take()).contains(new Place(41, 12));
        assertThat(new ScrubBookmark(folder, clock::get).take()).isEmpty();
    }

    @Test
    void aTornBookmarkIsIgnored() throws IOException {
        Files.write(folder.resolve("scrub-place"), new byte[5]);
        assertThat(new ScrubBookmark(folder, () -> 0).take()).isEmpty();
    }

    private static List<String> pass(Place start, long lastEntry, long logEnd) {
        var order = new ScrubOrder(start.entry(), lastEntry);
        order.setIndexFiles(FILES, start.indexFile());
        List<String> read = new ArrayList<>();
        while (!order.isOver()) {
            if (order.isIndexNext()) {
                read.add("index " + order.place().indexFile());
                order.onIndexFile(100);
            } else {
                long first = (Math.min(order.place().entry(), logEnd) - 1) / 10 * 10 + 1;
                read.add("log " + first);
                order.onSegment(first, first + 9, 100, logEnd);
            }
        }
        return read;
    }
}
