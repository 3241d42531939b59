package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.EventPack;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriterNameTest {
    private static final List<String> NAMES =
            List.of("box-office", "", "a", "m".repeat(63), "box-office", "box-officf");
    private static final int APPENDS = 2000;

    @Test
    void everyEventKeepsItsWriterWhereverItsBlockBegins() {
        Batch batch = sealed(EntryFormat.NEWEST);
        var pack = new EventPack.Builder();
        List<String> expected = new ArrayList<>();
        for (long position = 1; position <= batch.lastPosition(); position++) {
            pack.add(batch, position);
            expected.add(NAMES.get((int) (position - 1) / 3 % NAMES.size()));
            assertThat(batch.event(position).writer()).isEqualTo(expected.getLast());
        }

        assertThat(batch.storedBlocks()).hasSizeGreaterThan(50);
        assertThat(pack.build()).extracting(StoredEvent::writer).isEqualTo(expected);
        assertThat(pack.build().getLast()).isEqualTo(batch.event(batch.lastPosition()));
    }

    @Test
    void aReopenedBatchKeepsThem() {
        Batch batch = sealed(EntryFormat.NEWEST);
        var builder = new BatchBuilder(0, 0);
        builder.reopen(batch);

        Batch again = builder.seal(ChainHead.EMPTY, 1);

        for (long position = 1; position <= batch.lastPosition(); position++)
            assertThat(again.event(position).writer())
                    .isEqualTo(batch.event(position).writer());
    }

    @Test
    void aClusterThatIsBeingUpgradedStoresTheEventsWithoutThem() {
        Batch earlier = sealed(EntryFormat.COMPRESSED_SEGMENTS);

        assertThat(earlier.event(1)).isEqualTo(sealed(EntryFormat.NEWEST).event(1));
        assertThat(earlier.event(1).writer()).isEmpty();
    }

    private static Batch sealed(int format) {
        var batch = new BatchWriter();
        for (int i = 0; i < APPENDS; i++) {
            batch.setWriter(NAMES.get(i % NAMES.size()));
            EncodedAppend.of("order-" + i, Collections.nCopies(3, Event.of("SeatSold", "seat:" + i)))
                    .addTo(batch);
        }
        return Batch.parse(batch.seal(ChainHead.EMPTY, 1, 7, format).bytes());
    }
}
