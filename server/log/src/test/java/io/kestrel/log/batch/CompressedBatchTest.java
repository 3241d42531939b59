package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.Noise;
import io.kestrel.log.io.Bytes;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompressedBatchTest {
    private static final List<ControlRecord> RECORDS = List.of(new ControlRecord.RuleRemoved("six-a-fan"));

    @Test
    void itHoldsWhatABatchOfTheEarlierLayoutDoes() {
        Batch earlier = Batch.parse(sales(300, 3).bytes());
        Batch batch = Batch.parse(sales(300, 4).bytes());

        assertThat(batch.storedBlocks()).hasSizeGreaterThan(4).allMatch(StoredBlock::isCompressed);
        assertThat(batch.bytes().length).isLessThan(earlier.bytes().length / 3);
        assertThat(eventsOf(batch)).isEqualTo(eventsOf(earlier));
        assertThat(batch.event(7).event()).isEqualTo(sale(6));
        assertThat(BatchTest.names(batch)).isEqualTo(BatchTest.names(earlier));
        assertThat(batch.controlRecords()).isEqualTo(RECORDS).isEqualTo(earlier.controlRecords());
    }

    /** The hash is what {@code 2f8ca06c} gives for these appends, and covers every byte. */
    @Test
    void theEarlierLayoutIsWrittenAsItAlwaysWas() {
        assertThat(sales(300, 3).hash()).hasToString("be4bbc2c4e19bfe52273d6128e1b4b6c");
    }

    /**
     * Voters import on their own, and can repair each other only if their records are equally long. If a newer zstd changes
     * these bytes, imports need a new entry format, so that their hashes differ too.
     */
    @Test
    void anImportedBatchHasTheSameBytesInEveryReleaseOfItsFormat() {
        byte[] bytes = imported(0, 500).seal(ChainHead.EMPTY, 1).bytes();

        assertThat(ChainHash.of(bytes, 0)).hasToString("9cf6bd77433da0c8e5636cd1efc339c8");
    }

    @Test
    void importedEventsKeepTheirTimestampsAndNeedBeInNoAppend() {
        BatchBuilder builder = imported(0, 500);
        int sizeBytes = builder.sizeBytes();
        Batch batch = Batch.parse(builder.seal(ChainHead.EMPTY, 1).bytes());

        assertThat(batch.plainBytes()).isEqualTo(sizeBytes);
        assertThat(eventsOf(batch))
                .hasSize(500)
                .allMatch(event ->
                        event.timestampMillis() == millisOf(event.position().value() - 1));
        assertThat(AppendKey.allIn(batch))
                .hasSize(100)
                .startsWith(new AppendKey("order-2", 3, 2), new AppendKey("order-7", 8, 2));

        var reopened = new BatchBuilder(0, 0);
        reopened.reopen(batch);
        assertThat(reopened.seal(ChainHead.EMPTY, 1).bytes()).isEqualTo(batch.bytes());
    }

    @Test
    void anImportCarriesOnFromABatchOfTheEarlierLayout() {
        List<EncodedAppend> appends = List.of(EncodedAppend.of("order", List.of(sale(0), sale(1))));
        Batch earlier = Batch.seal(ChainHead.EMPTY, 1, 5, appends, List.of(), 1);
        var builder = new BatchBuilder(0, 0);

        builder.reopen(earlier);
        Batch batch = builder.seal(ChainHead.EMPTY, 1);

        assertThat(EncodedEvent.allIn(earlier).getFirst().isSameAs(EncodedEvent.of(sale(0), "order", 2)))
                .isTrue();
        assertThat(eventsOf(batch)).isEqualTo(eventsOf(earlier));
        assertThat(AppendKey.allIn(batch)).isEqualTo(AppendKey.allIn(earlier));
    }

    @Test
    void noFlippedBitGetsPast() {
        byte[] bytes = sales(70, 4).bytes();
        for (int bit = 0; bit < bytes.length * 8; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);

            assertThatThrownBy(() -> Batch.parse(damaged)).isInstanceOf(MalformedBatchException.class);
        }
    }

    @Test
    void blocksHoldTheEventsAndTheEndsOfAppendsAndNothingElse() {
        List<Event> found = new ArrayList<>();
        for (StoredBlock block : sales(300, 4).storedBlocks()) {
            FieldReader in = block.plain().reader();
            while (in.hasMore()) {
                if (in.skipIf(EventBlock.EVENTS_TO_COME)) in.varint();
                in.require(EventMessage.EVENT);
                int length = in.varint();
                found.add(EventMessage.decode(block.plain().array(), in.take(length), length));
            }
        }

        assertThat(found)
                .isEqualTo(IntStream.range(0, 300)
                        .mapToObj(CompressedBatchTest::sale)
                        .toList());
    }

    @Test
    void aScanResumesAfterAnyEvent() {
        Batch batch = sales(300, 4);
        List<String> seen = new ArrayList<>();
        for (long after = 0; after < 300; after++)
            assertThat(batch.scan(BatchTest.noting(seen), after, () -> false)).isEqualTo(after + 1);

        assertThat(seen).isEqualTo(BatchTest.names(batch));
    }

    @Test
    void aLargeEventHasABlockToItselfWhichIsPlainIfItDoesNotShrink() {
        Event large = Event.of("Poster").withData(Data.wrap(Noise.bytes(0, 100_000)));
        Batch batch = of(List.of(sale(0), large, sale(1)));

        assertThat(batch.storedBlocks()).extracting(StoredBlock::eventCount).containsExactly(1, 1, 1);
        assertThat(batch.storedBlocks().get(1).isCompressed()).isFalse();
        assertThat(batch.event(2).event()).isEqualTo(large);
    }

    @Test
    void aLargeBatchIsNeverHeldUnpacked() {
        Event zeros = Event.of("Poster").withData(Data.wrap(new byte[1 << 20]));
        Batch batch = Batch.parse(of(Collections.nCopies(8, zeros)).bytes());

        assertThat(batch.plainBytes()).isGreaterThan(8 << 20);
        assertThat(batch.heapBytes()).isBetween(1 << 20, 2 << 20);
        EventBlock first = batch.blockAt(1);
        assertThat(batch.event(2).event()).isEqualTo(zeros);
        assertThat(batch.blockAt(1)).isNotSameAs(first);
    }

    @Test
    void norAreItsKeys() {
        List<EncodedAppend> group = IntStream.range(0, 8_000)
                .mapToObj(member -> EncodedAppend.of("%01024d".formatted(member), List.of(Event.of("T"))))
                .toList();
        Batch batch = Batch.parse(Batch.seal(ChainHead.EMPTY, 1, 5, group).bytes());

        assertThat(batch.heapBytes() - batch.bytes().length).isLessThan(1 << 20);
        assertThat(AppendKey.allIn(batch).getLast()).isEqualTo(new AppendKey("%01024d".formatted(7_999), 8_000, 1));
    }

    @Test
    void blocksThatDoNotUnpackToWhatWasSealedAreNeverHandedOut() {
        byte[] events = EventMessage.encode(Collections.nCopies(50, sale(0)));
        byte[] noKeys = {0};
        byte[] header = new byte[Batch.HEADER_BYTES];
        Batch.writeHeader(header, 4, 50, ChainHead.EMPTY, 1, 1, events, noKeys);
        var parts = List.of(new BlockPacker(events, 50, true), new BlockPacker(noKeys, 0, true));
        var body = new BlockBody(BlockPacker.join(header, parts, 1), 1, 50, 1);
        assertThat(body.madeFrom(parts).blockAt(50).array()).isSameAs(events);

        for (BlockPacker part : parts) {
            part.plain[part.plain.length - 1] ^= 1;
            assertThatThrownBy(() -> part.verified(part.blocks())).isInstanceOf(IllegalStateException.class);
        }
        parts.getFirst().blocks().array()[StoredBlock.HEADER_BYTES + 9] ^= 1;
        assertThatThrownBy(() -> BlockPacker.join(header, parts, 1))
                .hasMessageContaining("changed since it was packed");
    }

    @Test
    void aPartWhoseHelperNeverFinishesIsPackedByWhoeverNeedsIt() {
        byte[] events = EventMessage.encode(Collections.nCopies(50, sale(0)));
        byte[] header = new byte[Batch.HEADER_BYTES];
        byte[] noKeys = {0};
        Batch.writeHeader(header, 4, 50, ChainHead.EMPTY, 1, 1, events, noKeys);
        var stalled = new BlockPacker(events, 50, true);
        assertThat(stalled.tryClaim()).isTrue();

        byte[] bytes = BlockPacker.join(header, List.of(stalled, new BlockPacker(noKeys, 0, true)), 1);

        assertThat(Batch.parse(bytes).event(50).event()).isEqualTo(sale(0));
    }

    @Test
    void aBatchThatIsPackedWhileItGathersHasTheSameBytes() {
        List<EncodedAppend> appends = IntStream.range(0, 3000)
                .mapToObj(order -> EncodedAppend.of("order-" + order, List.of(sale(2 * order), sale(2 * order + 1))))
                .toList();
        byte[] expected = Batch.seal(ChainHead.EMPTY, 1, 1, appends).bytes();
        var writer = new BatchWriter();

        for (int round = 0; round < 20; round++) {
            for (EncodedAppend append : appends) {
                append.addTo(writer);
                writer.packAhead();
            }
            assertThat(writer.seal(ChainHead.EMPTY, 1, 1, 4).bytes()).isEqualTo(expected);
        }
        Batch parsed = Batch.parse(expected);
        for (int number = 0; number < 6000; number++)
            assertThat(parsed.event(number + 1).event()).isEqualTo(sale(number));
    }

    @Test
    void aWriterBeginsAfreshAfterEachBatch() {
        var writer = new BatchWriter();
        EncodedAppend.of("first", List.of(sale(0), sale(1))).addTo(writer);
        writer.add(RECORDS.getFirst());
        Batch first = writer.seal(ChainHead.EMPTY, 1, 1, 4);
        // Metadata out of order, with an entry that leaves its empty value out and one that has it first.
        byte[] flat = HexFormat.of().parseHex("6b" + "0a10" + "0a0154" + "2a030a017a" + "2a061201310a0161");
        writer.add(flat, 0, 1, 1, flat.length - 1, 1);
        Batch second = Batch.parse(writer.seal(first.head(), 1, 1, 4).bytes());

        assertThat(Batch.parse(first.bytes()).event(1).event()).isEqualTo(sale(0));
        assertThat(BatchTest.names(second)).containsExactly("3..3 k", "3 T");
        assertThat(second.event(3).event().metadata()).isEqualTo(Map.of("z", "", "a", "1"));
        assertThat(second.controlRecords()).isEmpty();
    }

    @Test
    void aLaterFormatThatHashesAsThisOneDoesIsNotTakenForDamage() {
        byte[] events = EventMessage.encode(List.of(sale(0)));
        byte[] noKeys = {0};
        byte[] header = new byte[Batch.HEADER_BYTES];
        Batch.writeHeader(header, EntryFormat.NEWEST + 1, 1, ChainHead.EMPTY, 1, 1, events, noKeys);
        byte[] bytes = BlockPacker.join(
                header, List.of(new BlockPacker(events, 1, false), new BlockPacker(noKeys, 0, false)), 1);

        assertThatThrownBy(() -> Batch.parse(bytes)).isInstanceOf(NewerFormatException.class);
        Bytes.putInt(bytes, ChainHash.BYTES, EntryFormat.NEWEST + 2);
        assertThatThrownBy(() -> Batch.parse(bytes)).isInstanceOf(MalformedBatchException.class);
    }

    private static Event sale(int number) {
        Event sold = Event.of("Sold", "seat:" + number, "fan:é" + number / 2).withData("row A, ".repeat(number % 20));
        if (number % 2 == 0) sold = sold.withId(new UUID(1, number));
        return number % 3 == 0 ? sold.withMetadata(Map.of("by", "card", "at", "")) : sold;
    }

    private static Batch sales(int events, int format) {
        List<EncodedAppend> appends = IntStream.range(0, events / 2)
                .mapToObj(order -> EncodedAppend.of("order-" + order, List.of(sale(2 * order), sale(2 * order + 1))))
                .toList();
        return Batch.seal(ChainHead.EMPTY, 1, 5, appends, RECORDS, format);
    }

    private static Batch of(List<Event> events) {
        return Batch.seal(ChainHead.EMPTY, 1, 5, List.of(EncodedAppend.of("key", events)));
    }

    private static BatchBuilder imported(int from, int to) {
        var builder = new BatchBuilder(from, 0);
        for (int number = from; number < to; number++)
            builder.add(EncodedEvent.of(sale(number), number % 5 == 2 ? "order-" + number : null, 2), millisOf(number));
        return builder;
    }

    private static long millisOf(long number) {
        return 1_500_000_000_000L + number / 3;
    }

    private static List<StoredEvent> eventsOf(Batch batch) {
        return LongStream.rangeClosed(batch.firstPosition(), batch.lastPosition())
                .mapToObj(batch::event)
                .toList();
    }
}
