package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UncodedBalanceTest {
    private final History history = new History(ChainHead.EMPTY);
    private final EventIndex index = EventIndex.openWithoutFlushing(
            new SimulatedFiles().open(IndexOptions.TINY), IndexOptions.TINY, () -> Long.MAX_VALUE, ChainHead.EMPTY);

    @AfterEach
    void close() {
        index.close();
    }

    @Test
    void onlyWhatIsNewIsWalkedAndOlderViewsKeepTheirOwnAnswer() {
        add(history.append(
                "filler",
                IntStream.range(0, TypeCodes.MAX)
                        .mapToObj(n -> Event.of("Filler" + n))
                        .toArray(Event[]::new)));
        for (int order = 0; order < 3000; order++)
            add(history.append("order-" + order, held(), held(), Event.of("Released", "show")));
        IndexView older = index.view();
        add(history.append("one more", held()));
        long start = index.fileReads();
        assertThat(balance(index.view())).isEqualTo(3001);
        assertThat(index.fileReads() - start).as("look-ups of the first walk").isGreaterThan(100);

        add(history.append("the last", held()));
        start = index.fileReads();
        assertThat(balance(index.view())).isEqualTo(3002);
        assertThat(balance(older)).isEqualTo(3000);
        assertThat(balance(index.view())).isEqualTo(3002);
        assertThat(index.fileReads() - start).isLessThan(20);
    }

    private void add(Batch batch) {
        index.add(batch);
        index.flusher().flushOne(new SplittableRandom(1));
    }

    private static long balance(IndexView view) {
        return view.balance("show", List.of("Held"), List.of("Released"), 0);
    }

    private static Event held() {
        return Event.of("Held", "show");
    }
}
