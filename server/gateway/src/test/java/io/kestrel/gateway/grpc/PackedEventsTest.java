package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.kestrel.log.EventPack;
import io.kestrel.log.LogSlice;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.BlockRange;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;
import io.kestrel.model.ReadResult;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.BlockReader;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.EventPage;
import io.kestrel.protocol.direct.EventReader;
import io.kestrel.protocol.direct.PageCodec;
import io.kestrel.protocol.direct.RepliesMessage;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Events go from the log's bytes to the wire's without being decoded. The generated code says what must arrive. */
class PackedEventsTest {
    private static final String[] ALPHABET = {"a", "b", ":", "\0", "é", "€", "\uD83C\uDFAB"};
    private static final long MILLIS = 1_700_000_000_000L;

    private final Random random = new Random(1);

    @Test
    void theyHaveTheBytesThatGeneratedCodeGivesThem() throws IOException {
        for (int round = 0; round < 1000; round++) {
            var before = new ChainHead(random.nextLong() >>> random.nextInt(20, 64), ChainHead.EMPTY.hash(), 0);
            List<StoredEvent> plain = new ArrayList<>();
            var draft = new BatchWriter();
            for (String key : some(1, 3, this::name)) {
                List<Event> events = some(1, 3, this::event);
                addAppend(draft, key, plain, before.position(), MILLIS, events);
            }
            Batch batch = draft.seal(before, 1, MILLIS, EntryFormat.NEWEST);
            var builder = new EventPack.Builder();
            for (StoredEvent event : plain) builder.add(batch, event.position().value());
            EventPack packed = builder.build();
            int from = random.nextInt(plain.size());
            int to = random.nextInt(from, plain.size() + 1);

            assertSame(packed, plain);
            assertSame(packed.subList(from, to), plain.subList(from, to));
        }
    }

    @Test
    void anyRangeOfStoredBlocksIsUnpackedToItsEvents() throws IOException {
        assertThat(BlockReader.isAvailable()).isTrue();
        for (int round = 0; round < 100; round++) {
            List<StoredEvent> plain = new ArrayList<>();
            NavigableMap<Long, Batch> batches = new TreeMap<>();
            ChainHead head = ChainHead.EMPTY;
            for (long millis = MILLIS; millis < MILLIS + 3; millis++) {
                Supplier<Event> any = () -> random.nextInt(200) == 0 ? event().withData("x".repeat(100_000)) : event();
                List<Event> events = some(1, random.nextBoolean() ? 2 : 150, any);
                var draft = new BatchWriter();
                addAppend(draft, "key", plain, 0, millis, events);
                Batch batch = draft.seal(head, 1, millis, EntryFormat.COMPRESSED_BATCHES);
                batches.put(batch.firstPosition(), batch);
                head = batch.head();
            }
            int after = random.nextInt(plain.size());
            int through = random.nextInt(after, plain.size()) + 1;
            BlockRange range = BlockRange.gather(
                    position -> batches.floorEntry(position).getValue(), after, through, Long.MAX_VALUE, 0);
            int from = random.nextInt(range.size());

            assertUnpacksTo(range, plain.subList(after, through));
            assertUnpacksTo(range.detached().subList(from, range.size()), plain.subList(after + from, through));
        }
    }

    @Test
    void aRangeOfBlocksEndsBeforeABatchOfAnEarlierFormat() {
        List<EncodedAppend> one = List.of(EncodedAppend.of("key", List.of(event())));
        Batch first = Batch.seal(ChainHead.EMPTY, 1, MILLIS, one, List.of(), EntryFormat.COMPRESSED_BATCHES);
        Batch second = Batch.seal(first.head(), 1, MILLIS, one, List.of(), EntryFormat.COMPRESSED_SEGMENTS);

        assertThat(BlockRange.gather(position -> position == 1 ? first : second, 0, 2, 1 << 20, 0))
                .containsExactly(first.event(1));
    }

    @Test
    void aBlockThatLacksEventsOrMisstatesItsSizeIsRejected() {
        var content = Wire.BlockContent.newBuilder()
                .addEvents(Wire.Event.newBuilder().setType("A"))
                .build()
                .toByteString();
        var sound = Wire.EventBlock.newBuilder()
                .setFirstPosition(5)
                .setCount(1)
                .setPlainBytes(content.size())
                .setContent(content)
                .build();
        for (var block : List.of(
                sound.toBuilder().setCount(2),
                sound.toBuilder().setSkipped(1),
                sound.toBuilder().setPlainBytes(1),
                sound.toBuilder().setPlainBytes(99),
                sound.toBuilder().setPlainBytes(-1))) {
            byte[] message = Wire.Delivery.newBuilder().addBlocks(block).build().toByteArray();
            assertThatThrownBy(() -> EventReader.delivery(message, message.length))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void aLiveDeliveryMarksTheLastMatchOfEachAppendHoweverItIsCut() {
        Batch batch = Batch.seal(
                ChainHead.EMPTY,
                1,
                MILLIS,
                List.of(
                        EncodedAppend.of("a", some(4, 4, this::event)),
                        EncodedAppend.of("b", some(3, 3, this::event))));
        var matches = new LogSlice(List.of(batch), new long[] {1, 3, 5, 6});

        assertThat(matches).extracting(StoredEvent::lastOfAppend).containsExactly(false, true, false, true);
        assertThat(PageCodec.SUBSCRIBE
                        .parseResponse(PageCodec.SUBSCRIBE.streamResponse(
                                new EventPage(Matches.of(matches.subList(1, 3), false), Position.of(7), "")))
                        .matches()
                        .events())
                .extracting(StoredEvent::lastOfAppend)
                .containsExactly(true, false);
    }

    private static void addAppend(
            BatchWriter draft, String key, List<StoredEvent> log, long origin, long millis, List<Event> events) {
        String writer = List.of("", "box-office", "mailer").get(Math.floorMod(key.hashCode() + log.size(), 3));
        draft.setWriter(writer);
        EncodedAppend.of(key, events).addTo(draft);
        for (int i = 0; i < events.size(); i++)
            log.add(new StoredEvent(
                    Position.of(origin + log.size() + 1), millis, events.get(i), i == events.size() - 1, writer));
    }

    private static void assertUnpacksTo(BlockRange range, List<StoredEvent> plain) throws IOException {
        var page = new EventPage(Matches.of(range, false), Position.of(77), "");
        byte[] delivery = Encoded.readAll(PageCodec.SUBSCRIBE.streamResponse(page));
        byte[] scanned = Encoded.readAll(PageCodec.SCAN.streamResponse(page));

        assertThat(range.getLast()).isEqualTo(plain.getLast());
        assertThat(Wire.Delivery.parseFrom(delivery).getEventsList()).isEmpty();
        assertThat(EventReader.delivery(delivery, delivery.length).matches().events())
                .isEqualTo(plain);
        assertThat(EventReader.page(scanned, scanned.length).matches()).isEqualTo(Matches.of(plain, false));
        assertThat(visit(delivery)).isEqualTo(visit(bytesOf(ToWire.delivery(new Delivery(plain, page.reach())))));
    }

    /** Every call that a visitor gets, with the bytes that it is lent. */
    private static List<Object> visit(byte[] delivery) throws IOException {
        List<Object> calls = new ArrayList<>();
        InvocationHandler record = (_, method, given) -> {
            calls.add(method.getName());
            if (given != null && given[0] instanceof byte[] lent)
                calls.add(ByteString.copyFrom(lent, (int) given[1], (int) given[2]));
            else if (given != null) calls.addAll(List.of(given));
            return null;
        };
        Class<PackedEvents.Fields> fields = PackedEvents.Fields.class;
        EventReader.visit(
                delivery,
                delivery.length,
                fields.cast(Proxy.newProxyInstance(fields.getClassLoader(), new Class<?>[] {fields}, record)));
        return calls;
    }

    private static void assertSame(EventPack packed, List<StoredEvent> plain) throws IOException {
        Position head = Position.of(77);
        var page = new EventPage(Matches.of(packed, true), head, "");
        var read = new ReadResult(head, List.of(Matches.of(plain, true)));
        var replies = new RepliesMessage();
        replies.add(5, new ReadResult(head, List.of(page.matches())));
        Encoded reply = replies.finish();

        assertThat(page.matches().events()).isSameAs(packed).containsExactlyElementsOf(plain);
        assertThat(Encoded.readAll(PageCodec.SUBSCRIBE.streamResponse(page)))
                .isEqualTo(bytesOf(ToWire.delivery(new Delivery(plain, head))));
        assertThat(Encoded.readAll(PageCodec.SCAN.streamResponse(page)))
                .isEqualTo(bytesOf(Wire.Page.newBuilder()
                        .setHead(head.value())
                        .setMatches(ToWire.matches(read.first()))
                        .build()));
        assertThat(Arrays.copyOf(reply.bytes(), reply.length()))
                .isEqualTo(bytesOf(Wire.Replies.newBuilder()
                        .addReplies(Wire.Reply.newBuilder().setId(5).setRead(ToWire.readResult(read)))
                        .build()));
    }

    /** With metadata in the order of its names, as the log keeps it. */
    private static byte[] bytesOf(Message message) throws IOException {
        byte[] bytes = new byte[message.getSerializedSize()];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        out.useDeterministicSerialization();
        message.writeTo(out);
        return bytes;
    }

    private Event event() {
        // Around the sizes at which a length takes another byte.
        byte[] data = new byte[Math.max(0, List.of(0, 127, 16_383).get(random.nextInt(3)) + random.nextInt(-60, 4))];
        random.nextBytes(data);
        UUID id = random.nextBoolean() ? null : new UUID(random.nextLong(), random.nextLong());
        Map<String, String> metadata = new HashMap<>();
        for (String name : some(0, 3, this::name)) metadata.put(name, random.nextBoolean() ? "" : name());
        return new Event(name(), some(0, 4, this::name), Data.wrap(data), id, metadata);
    }

    private String name() {
        int letters = random.nextBoolean() ? 3 : ALPHABET.length;
        return String.join("", some(1, random.nextInt(8) == 0 ? 200 : 6, () -> ALPHABET[random.nextInt(letters)]));
    }

    private <T> List<T> some(int least, int most, Supplier<T> one) {
        return Stream.generate(one).limit(random.nextInt(least, most + 1)).toList();
    }
}
