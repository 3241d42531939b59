package io.kestrel.log.batch;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.kestrel.model.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaltTest {
    private static final Event SALE = Event.of("SeatSold", "seat:A1").withData("4111");
    private static final ControlRecord RECORD = new ControlRecord.RuleRemoved("six-a-fan");

    @Test
    void theSameContentGetsAnotherHashEachTime() {
        var writer = new BatchWriter(new SplittableRandom(1));

        assertNotEquals(
                seal(writer, 1, EntryFormat.NEWEST).hash(),
                seal(writer, 1, EntryFormat.NEWEST).hash());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2_000})
    void aSaltedBatchHoldsWhatAPlainOneDoes(int appends) {
        Batch plain = seal(new BatchWriter(), appends, EntryFormat.NEWEST);
        Batch salted = Batch.parse(seal(new BatchWriter(new SplittableRandom(1)), appends, EntryFormat.NEWEST)
                .bytes());

        assertEquals(EntryFormat.SALTED_BATCHES, EntryFormat.ofBatch(salted.bytes()));
        assertEquals(plain.plainBytes() + PrivateSection.SALT_BYTES, salted.plainBytes());
        assertEquals(AppendKey.allIn(plain), AppendKey.allIn(salted));
        assertEquals(List.of(RECORD), salted.controlRecords());
        assertEquals(plain.event(appends), salted.event(appends));
        List<Byte> parts = new ArrayList<>();
        salted.forEachPart(AppendPart.FOLLOW_UP, (_, _, bytes, at, _) -> parts.add(bytes[at]));
        assertEquals(Collections.nCopies(appends, (byte) 7), parts);
    }

    @Test
    void aClusterAtFormat5WritesNoSalt() {
        assertArrayEquals(
                seal(new BatchWriter(), 1, EntryFormat.EXTENDED_RECORDS).bytes(),
                seal(new BatchWriter(new SplittableRandom(1)), 1, EntryFormat.EXTENDED_RECORDS)
                        .bytes());
    }

    @Test
    void aBatchWithoutEventsNeedsNone() {
        assertArrayEquals(
                seal(new BatchWriter(), 0, EntryFormat.NEWEST).bytes(),
                seal(new BatchWriter(new SplittableRandom(1)), 0, EntryFormat.NEWEST)
                        .bytes());
    }

    private static Batch seal(BatchWriter writer, int appends, int format) {
        for (int i = 0; i < appends; i++) {
            EncodedAppend.of("key-" + i, List.of(SALE)).addTo(writer);
            writer.addPart(AppendPart.FOLLOW_UP, new byte[] {7}, 0, 1);
        }
        writer.add(RECORD);
        return writer.seal(ChainHead.EMPTY, 1, 1_000, format);
    }
}
