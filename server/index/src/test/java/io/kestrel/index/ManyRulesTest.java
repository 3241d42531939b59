package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyRulesTest {
    private static final int RULES = 20_000;

    /** Work is measured in bytes allocated, which busy cores do not change. */
    @Test
    void aChangeCostsNoMoreForThereBeingMany() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        IndexOptions options = IndexOptions.SMALL;
        try (var index =
                EventIndex.openWithoutFlushing(new SimulatedFiles().open(options), options, () -> 0, ChainHead.EMPTY)) {
            commit(
                    index,
                    IntStream.range(0, RULES)
                            .mapToObj(number -> set(number, 100))
                            .toList());
            List<ControlRecord> changes = List.of(
                    set(7, 50),
                    set(RULES, 1),
                    new ControlRecord.RuleRemoved("promo-8"),
                    new ControlRecord.RuleRemoved("none"));
            commit(index, changes);

            long before = threads.getCurrentThreadAllocatedBytes();
            commit(index, List.of(set(9, 50)));

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * RULES);
            IndexHead end = index.view().end();
            assertThat(end.digest()).hasValue(ContentDigest.ofRules(end.rules()));
        }
    }

    private static void commit(EventIndex index, List<ControlRecord> records) {
        index.add(Batch.seal(index.head(), 1, 0, List.of(), records));
    }

    private static ControlRecord set(int number, int atMost) {
        return new ControlRecord.RuleAdded(
                new Rule("promo-" + number, "promo:" + number, false, List.of("Sold"), List.of(), atMost));
    }
}
