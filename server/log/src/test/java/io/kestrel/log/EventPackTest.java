package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventPackTest {
    @Test
    void itKeepsLittleMoreThanItUsesWhenItsFirstEventIsTheLargest() {
        List<Event> events = new ArrayList<>(Collections.nCopies(190, Event.of("Sold")));
        events.addFirst(Event.of("Announced").withData(Data.wrap(new byte[13_000])));
        Batch batch = Batch.seal(ChainHead.EMPTY, 1, 0, List.of(EncodedAppend.of("key", events)));
        var builder = new EventPack.Builder();
        builder.expect(1024, 2 << 20);
        for (int position = 1; position <= events.size(); position++) builder.add(batch, position);

        EventPack pack = builder.build();

        assertThat(pack.stream().map(StoredEvent::event)).containsExactlyElementsOf(events);
        assertThat((Object) pack)
                .extracting("bytes")
                .isInstanceOfSatisfying(
                        byte[].class, kept -> assertThat(kept.length).isLessThan(pack.sizeBytes() * 3 / 2));
        assertThat((Object) pack)
                .extracting("positions")
                .isInstanceOfSatisfying(
                        long[].class, kept -> assertThat(kept.length).isLessThan(3 * events.size()));
    }
}
