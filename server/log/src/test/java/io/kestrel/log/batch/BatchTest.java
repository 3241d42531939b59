package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

public class BatchTest {
    private final Event held = Event.of("Held", "seat:1", "fan:ada").withData("row A");
    private final Event paid = Event.of("Paid").withId(new UUID(1, 2)).withMetadata(Map.of("by", "card"));
    private final List<EncodedAppend> appends =
            List.of(EncodedAppend.of("first", List.of(held, paid)), EncodedAppend.of("second", List.of(held)));
    private final ChainHead previous = new ChainHead(10, new ChainHash(1, 2), 500);

    @Test
    void eventsGetConsecutivePositionsAndATimeThatNeverGoesBack() {
        Batch batch = Batch.parse(Batch.seal(previous, 3, 400, appends).bytes());
        assertThat(batch.event(12)).isEqualTo(new StoredEvent(Position.of(12), 500, paid));
        assertThat(previous.after(batch)).isEqualTo(new ChainHead(13, batch.hash(), 500));
    }

    @Test
    void aBatchChainsOnlyToTheHistoryItWasSealedOn() {
        Batch batch = Batch.seal(previous, 3, 600, appends);
        var rival = new ChainHead(10, new ChainHash(1, 3), 500);
        assertThat(rival.after(batch)).isEqualTo(rival);
        assertThat(batch.head().accepts(batch)).isFalse();
    }

    @Test
    void aScanSeesKeysTypesAndTagsInOrder() {
        assertThat(names(Batch.seal(previous, 3, 600, appends)))
                .containsExactly(
                        "11..12 first",
                        "11 Held",
                        "11 #seat:1",
                        "11 #fan:ada",
                        "12 Paid",
                        "13..13 second",
                        "13 Held",
                        "13 #seat:1",
                        "13 #fan:ada");
    }

    @Test
    void noFlippedBitGetsPastABatchOrAnEvent() {
        Batch batch = Batch.seal(previous, 3, 600, appends);
        for (int bit = 0; bit < batch.bytes().length * 8; bit++) {
            byte[] bytes = batch.bytes().clone();
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
            assertThatThrownBy(() -> Batch.parse(bytes)).isInstanceOf(MalformedBatchException.class);
            if (bit / 8 >= batch.offsetOfEvent(2))
                assertThat(EventRecord.isIntact(bytes, batch.offsetOfEvent(2), 13))
                        .isFalse();
        }
    }

    @Test
    void anIntactEventAtTheWrongPositionIsNotAccepted() {
        Batch batch = Batch.seal(previous, 3, 600, appends);
        assertThat(EventRecord.isIntact(batch.bytes(), batch.offsetOfEvent(0), 11))
                .isTrue();
        assertThat(EventRecord.isIntact(batch.bytes(), batch.offsetOfEvent(0), 13))
                .isFalse();
    }

    public static List<String> names(Batch batch) {
        List<String> seen = new ArrayList<>();
        batch.scan(new Batch.Visitor() {
            @Override
            public void key(long first, long last, byte[] bytes, int offset, int length) {
                add(first + ".." + last + " ", bytes, offset, length);
            }

            @Override
            public void type(long position, byte[] bytes, int offset, int length) {
                add(position + " ", bytes, offset, length);
            }

            @Override
            public void tag(long position, byte[] bytes, int offset, int length) {
                add(position + " #", bytes, offset, length);
            }

            private void add(String prefix, byte[] bytes, int offset, int length) {
                seen.add(prefix + new String(bytes, offset, length, StandardCharsets.UTF_8));
            }
        });
        return seen;
    }
}
