package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;

import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SharedFeedsTest {
    private static final int METADATA_BYTES = 60_000;

    @Test
    void eventsWithMuchMetadataLeaveTheBufferToo() throws Exception {
        Event event = Event.of("Noted").withMetadata(Map.of("note", "x".repeat(METADATA_BYTES)));
        try (TestCluster cluster = TestCluster.start(1);
                SharedFeeds.Reader reader = new SharedFeeds(cluster.client(), Query.ALL).newReader(cluster.history())) {
            Position reached = cluster.append(List.of(event));
            var first = new WeakReference<>(reader.next(Position.START, 1).getFirst());

            for (long sent = 0; sent < 2 * SharedFeeds.BUFFER_BYTES; sent += 20 * METADATA_BYTES) {
                Position last = cluster.append(Collections.nCopies(20, event));
                while (last.isAfter(reached)) {
                    List<Delivery> found = reader.next(reached, Long.MAX_VALUE);
                    reached = found.getLast().through();
                }
            }

            eventually().until(() -> {
                System.gc();
                return first.get() == null;
            });
        }
    }
}
