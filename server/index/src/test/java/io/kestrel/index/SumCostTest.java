package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Amounts;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SumCostTest {
    private static final IndexOptions OPTIONS =
            IndexOptions.TINY.withMemoryBytes(1 << 20).withFlushAge(Duration.ofDays(1));

    @TempDir
    static Path folder;

    @BeforeAll
    static void chargeACard() {
        var history = new History(ChainHead.EMPTY);
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            for (int n = 0; n < 20_000; n++)
                index.add(history.append(
                        "key" + n,
                        Event.of(n % 2 == 0 ? "Loaded" : "Charged", "card").withAmount("card", Amounts.MOST)));
        }
    }

    /** Both sums need more than 64 bits. */
    @ParameterizedTest
    @CsvSource({"0, 20000", "5000, 15000"})
    void aColdSumIsExactAndTakesTheReadsOfAColdCount(long after, long through) {
        long events = (through - after) / 2;

        long ofCount = coldReads(view -> assertThat(view.count(Query.typeAndTags("Loaded", "card"), after, through))
                .isEqualTo(events));
        long ofSum = coldReads(view -> assertThat(view.sum("card", List.of("Loaded"), after, through)
                        .total()
                        .toBigInteger())
                .isEqualTo(BigInteger.valueOf(Amounts.MOST).multiply(BigInteger.valueOf(events))));

        assertThat(ofSum).isLessThanOrEqualTo(ofCount).isLessThanOrEqualTo(3);
    }

    private static long coldReads(Consumer<IndexView> question) {
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            index.summaries().settle();
            long before = index.fileReads();
            question.accept(index.view());
            return index.fileReads() - before;
        }
    }
}
