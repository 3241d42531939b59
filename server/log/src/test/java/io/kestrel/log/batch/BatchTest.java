package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void noFlippedBitGetsPastABatchOrAnEvent(int format) {
        Batch batch = Batch.seal(previous, 3, 600, appends, List.of(), format);
        int from = unitOffsets(batch).getLast();
        int to = from + StoredUnit.length(batch.bytes(), from);
        for (int bit = 0; bit < batch.bytes().length * 8; bit++) {
            byte[] bytes = batch.bytes().clone();
            bytes[bit / 8] ^= (byte) (1 << bit % 8);

            assertThatThrownBy(() -> Batch.parse(bytes)).isInstanceOf(MalformedBatchException.class);
            if (bit / 8 >= from && bit / 8 < to)
                assertThat(StoredUnit.read(Arrays.copyOfRange(bytes, from, bytes.length), 13))
                        .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void anIntactEventAtTheWrongPositionIsNotAccepted(int format) {
        byte[] bytes = Batch.seal(previous, 3, 600, appends, List.of(), format).bytes();
        byte[] firstUnit = Arrays.copyOfRange(bytes, Batch.HEADER_BYTES, bytes.length);

        assertThat(Objects.requireNonNull(StoredUnit.read(firstUnit, 11))
                        .event(11)
                        .event())
                .isEqualTo(held);
        assertThat(StoredUnit.read(firstUnit, 10)).isNull();
        assertThat(StoredUnit.read(firstUnit, format == 3 ? 13 : 14)).isNull();
    }

    private static List<Integer> unitOffsets(Batch batch) {
        List<Integer> offsets = new ArrayList<>();
        batch.locate((_, _, offset, _) -> offsets.add(offset));
        return offsets;
    }

    public static List<String> names(Batch batch) {
        List<String> seen = new ArrayList<>();
        batch.scan(noting(seen));
        return seen;
    }

    static Batch.Visitor noting(List<String> seen) {
        return new Batch.Visitor() {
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
        };
    }
}
