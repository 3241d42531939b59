package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A page is charged as the log's bytes. As objects it can take twenty times as much, so it is never decoded all at once. */
class PackedPagesTest extends GatewayTest {
    private static final int EVENTS = 100;

    private final List<WeakReference<StoredEvent>> decoded = new ArrayList<>();
    private volatile long mostAlive;

    PackedPagesTest() {
        store.add(1, Event.of("A"));
        store.forcedPage = Matches.of(new Page(0, EVENTS), false);
    }

    @Test
    void aUnaryReadDecodesNothing() {
        var answer = StoreGrpc.newBlockingStub(connect()).read(ToWire.read(Read.of(Selection.events(Query.ALL))));

        assertThat(answer.getMatches(0).getEventsList()).hasSize(EVENTS);
        assertThat(decoded).isEmpty();
    }

    @Test
    void aReadOfUmaDbKeepsFewOfItsEventsDecoded() {
        var pages = DCBGrpc.newBlockingStub(connect()).read(Uma.ReadRequest.getDefaultInstance());

        assertThat(pages.next().getEventsList()).hasSize(EVENTS);
        assertThat(mostAlive).isLessThan(EVENTS / 2);
    }

    private final class Page extends PackedEvents {
        private final int from;
        private final int to;

        Page(int from, int to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public StoredEvent get(int index) {
            var event = new StoredEvent(Position.of(from + index + 1L), 0, Event.of("A"));
            decoded.add(new WeakReference<>(event));
            if (from + index == EVENTS - 1) {
                System.gc();
                mostAlive = Math.max(
                        mostAlive,
                        decoded.stream().filter(each -> !each.refersTo(null)).count());
            }
            return event;
        }

        @Override
        public int size() {
            return to - from;
        }

        @Override
        public int sizeBytes() {
            return size();
        }

        @Override
        public int sizeBytes(int index) {
            return 1;
        }

        @Override
        public void copyTo(Sink sink) {
            byte[] event = Wire.Event.newBuilder().setType("A").build().toByteArray();
            for (int i = from; i < to; i++) sink.event(i + 1L, 0, true, "", event, 0, event.length);
        }

        @Override
        public PackedEvents subList(int start, int end) {
            return new Page(from + start, from + end);
        }
    }
}
