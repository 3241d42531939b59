package io.kestrel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.TagOptions;
import io.kestrel.index.api.TagSummary;
import io.kestrel.index.api.TagSummary.Outcome;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Int128;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index whose memory has room for the packed counts of its buyers, and not for their summaries. Nobody tells it what buyers are called. */
class CountsInMemoryTest {
    private static final int BUYERS = 60_000;
    private static final int EARLY_BUYERS = 2000;
    private static final IndexOptions ROOMY =
            IndexOptions.TINY.withFlushAge(Duration.ofNanos(1)).withMemoryBytes(256 << 20);
    private static final IndexOptions TIGHT = ROOMY.withTags(TagOptions.DEFAULT.withMostBytes(1100 << 10));

    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(1);
    private final History history = new History(ChainHead.EMPTY);
    private final TagSummary summary = new TagSummary();
    private final int[] bought = new int[BUYERS];
    private EventIndex index;

    @BeforeEach
    void sellToEveryBuyer() {
        index = open(ROOMY);
        sell(IntStream.range(0, BUYERS));
        restart();
    }

    @AfterEach
    void close() {
        index.close();
    }

    @Test
    void aFewLimitsTeachItToKeepEveryBuyersCountsAndARestartDoesNotUndoThat() {
        assertThat(index.view().withoutFileReads().countByType(name(9999), 0, name(9999).length, summary))
                .isEqualTo(Outcome.NEEDS_DISK);
        learn();
        requireAllWithoutTheDisk();

        index.close();
        index = open(TIGHT);
        assertThat(index.summaries().isWarm()).isFalse();
        index.summaries().settle();

        assertThat(index.summaries().isWarm()).isTrue();
        requireAllWithoutTheDisk();
    }

    @Test
    void seatsThatAreCountedMoreOftenButSharePagesDoNotTakeTheirRoom() {
        for (int seat = 0; seat < BUYERS; seat++)
            assertThat(index.view().balance("seat:" + seat, List.of("Sold"), List.of(), 0))
                    .isOne();
        learn();

        requireAllWithoutTheDisk();
    }

    @Test
    void noStepOfAFlushOrOfTheLargestMergeSendsALimitToTheDisk() {
        learn();
        int next = EARLY_BUYERS;
        for (int flush = 0; flush < 3; flush++) {
            sell(random.ints(4000, 0, BUYERS));
            do {
                for (int end = next + 500; next < end; next++) requireWithoutTheDisk(next);
            } while (index.summaries().step());
        }

        assertThat(index.summaries().runs()).isOne();
        requireAllWithoutTheDisk();
    }

    @Test
    void whatIsKnownOfATagsCountsNeverStandsForItsPositions() {
        learn();
        long before = index.head().position();
        IndexView earlier = index.view();
        for (int buyer = 5000; buyer < 5100; buyer++) requireWithoutTheDisk(buyer);
        sell(IntStream.range(5050, 5150));
        index.summaries().settle();

        for (int buyer = 5000; buyer < 5200; buyer++) {
            requireWithoutTheDisk(buyer);
            assertThat(earlier.balance(tag(buyer), List.of("Sold"), List.of(), 0))
                    .isOne();
            long last = bought[buyer] == 1 ? buyer + 1 : before + buyer - 5050 + 1;
            assertThat(index.view().find(Query.tagged(tag(buyer)), 0, Long.MAX_VALUE, true, 1))
                    .containsExactly(last);
            assertThat(index.view().summarize(name(buyer), 0, name(buyer).length, summary))
                    .isEqualTo(Outcome.FILLED);
            assertThat(summary.last()).isEqualTo(last);
        }
    }

    @Test
    void itLearnsAgainIfWhatItSavedIsDamaged() throws IOException {
        learn();
        Files.write(folder.resolve("tags-demand"), new byte[30]);
        restart();
        learn();

        requireAllWithoutTheDisk();
    }

    private void learn() {
        for (int buyer = 0; buyer < EARLY_BUYERS; buyer++)
            index.view().countByType(name(buyer), 0, name(buyer).length, summary);
        index.summaries().settle();
    }

    private void requireAllWithoutTheDisk() {
        for (int buyer = 0; buyer < BUYERS; buyer += 7) requireWithoutTheDisk(buyer);
        assertThat(index.view().withoutFileReads().balance(tag(BUYERS), List.of("Sold"), List.of(), 0))
                .isZero();
    }

    /** In turn as a limit, a rule and a summing rule ask. */
    private void requireWithoutTheDisk(int buyer) {
        IndexView view = index.view().withoutFileReads();
        switch (buyer % 3) {
            case 0 -> {
                assertThat(view.countByType(name(buyer), 0, name(buyer).length, summary))
                        .isEqualTo(Outcome.FILLED);
                assertThat(summary.count(0)).isEqualTo(bought[buyer]);
            }
            case 1 ->
                assertThat(view.balance(tag(buyer), List.of("Sold"), List.of(), 0))
                        .isEqualTo(bought[buyer]);
            default ->
                assertThat(view.sum(tag(buyer), List.of("Sold"), 0, Long.MAX_VALUE)
                                .total())
                        .isEqualTo(Int128.of(bought[buyer] * price(buyer)));
        }
    }

    private void sell(IntStream buyers) {
        Event[] sales = buyers.mapToObj(buyer -> {
                    bought[buyer]++;
                    return Event.of("Sold", tag(buyer), "seat:" + buyer).withAmount(tag(buyer), price(buyer));
                })
                .toArray(Event[]::new);
        index.add(history.append("after " + index.head().position(), sales));
        Waiting.until("it has flushed", () -> index.flusher().flushOne(random));
    }

    private static long price(int buyer) {
        return 10L + buyer % 5;
    }

    private static String tag(int buyer) {
        return "buyer/" + HexFormat.of().toHexDigits(new SplittableRandom(buyer).nextLong(), 12);
    }

    private static byte[] name(int buyer) {
        return tag(buyer).getBytes(UTF_8);
    }

    private void restart() {
        index.close();
        index = open(TIGHT);
        index.summaries().settle();
    }

    private EventIndex open(IndexOptions options) {
        return EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }
}
