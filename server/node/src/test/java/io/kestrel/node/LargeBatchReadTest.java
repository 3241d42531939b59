package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.node.read.PageReader;
import io.kestrel.node.state.LocalState;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeBatchReadTest {
    @Test
    void aSmallPageDoesNotLoadTheWholeOfALargeBatch(@TempDir Path folder) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Event event = Event.of("Poster").withData(Data.wrap(new byte[8_000]));
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            node.commit(Append.of(Collections.nCopies(1_000, event)));
            LocalState state = node.node.state();
            ScriptedNode.await(() ->
                    state.applied().durableThrough() == 1_000 && state.indexed().head() == 1_000);
            assertThat(state.applied().recentBatchAt(1)).isNull();
            // The first read also loads classes.
            firstPage(state);

            long before = threads.getCurrentThreadAllocatedBytes();
            Matches page = firstPage(state);

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4 << 20);
            assertThat(page.events())
                    .isNotEmpty()
                    .allMatch(stored -> stored.event().equals(event));
        }
    }

    @Test
    void aStreamsPageEndsWhenItsTimeIsUpAndSaysThatMoreFollow(@TempDir Path folder) {
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            for (int i = 0; i < 3; i++) node.commit(Append.of(Event.of("Sold")));
            LocalState state = node.node.state();
            ScriptedNode.await(() -> state.indexed().head() == 3);

            Matches page = PageReader.ofStream(state.indexed().view(), state.applied(), 0)
                    .select(Selection.events(Query.ofTypes("Sold")));

            assertThat(page.events()).hasSize(1);
            assertThat(page.truncated()).isTrue();
        }
    }

    private static Matches firstPage(LocalState state) {
        return new PageReader(state.indexed().view(), state.applied(), 100_000).select(Selection.events(Query.ALL));
    }
}
