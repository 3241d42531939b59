package io.kestrel.index.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.index.History;
import io.kestrel.index.SimulatedFiles;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.query.Cursor.Walk;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SummaryLookUpTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));

    @Test
    void aFlushThatOvertakesALookUpIsCountedOnce() {
        var history = new History(ChainHead.EMPTY);
        byte[] fan = Name.tag("fan:ada").bytes;
        try (var index = EventIndex.openWithoutFlushing(
                new SimulatedFiles().open(OPTIONS), OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
            for (int sales = 1; sales <= 30; sales++) {
                index.add(history.append("order" + sales, Event.of("Sold", "fan:ada"), Event.of("Other")));
                var view = (LayeredView) index.view();
                Layers before = view.memory().layers();
                assertThat(index.flusher().flushOne(new Random(1))).isTrue();

                TermProbe probe = new TermProbe().aimAt(fan, 0, fan.length);
                SummaryLookUp.fill(probe, 0, view.head(), before, index.summaries(), true);
                assertThat(probe.found.count(0)).isEqualTo(sales);
                try (var query = new QueryEvaluation(
                        before, view.files(), index.summaries(), view.typeCodes(), new Walk(0, view.head(), false))) {
                    assertThat(query.count(Query.tagged("fan:ada"))).isEqualTo(sales);
                }
            }
            assertThat(index.view().memoryStart()).isPositive();
        }
    }
}
