package io.kestrel.protocol.direct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.kestrel.disks.Mutations;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The generated code is the authority on the wire format. */
class DirectCodecTest {
    private static final int ROUNDS = 2000;
    private static final String[] ALPHABET = {"a", "b", ":", "\0", "é", "€", "\uD83C\uDFAB"};

    private final Random random = new Random(1);

    @Test
    void requestsHaveTheBytesThatGeneratedCodeGivesThem() {
        for (int round = 0; round < ROUNDS; round++) {
            Append append = append();
            Group group = new Group(condition(), some(3, this::append));
            Read read = new Read(
                    some(3, this::selection),
                    random.nextBoolean() ? Consistency.FRESH : Consistency.atLeast(position()));
            UUID history = new UUID(random.nextLong(), random.nextLong());
            long id = 1 + number();

            RequestsMessage message = new RequestsMessage();
            message.addAppend(id, 5000, append);
            message.addGroup(2, 0, group);
            message.addRead(3, 1, read.selections(), read.consistency());
            message.addLookUp(4, 1, append.key(), read.consistency());
            message.pin(history);

            Wire.Requests expected = Wire.Requests.newBuilder()
                    .addRequests(request(id, 5000).setAppend(ToWire.append(append)))
                    .addRequests(request(2, 0).setGroup(ToWire.group(group)))
                    .addRequests(request(3, 1).setRead(ToWire.read(read)))
                    .addRequests(request(4, 1).setLookUp(ToWire.lookUp(append.key(), read.consistency())))
                    .setHistory(history.toString())
                    .build();
            assertThat(Encoded.readAll(Encoded.MARSHALLER.stream(message.finish())))
                    .isEqualTo(expected.toByteArray());
        }
    }

    @Test
    void pagesAreWrittenAndReadAsGeneratedCodeDoes() {
        for (int round = 0; round < ROUNDS; round++) {
            List<StoredEvent> events = some(4, () -> new StoredEvent(position(), random.nextLong(), event()));
            Position reach = position();
            String history = text();
            Matches matches = new Matches(events, number(), random.nextBoolean());

            assertSame(
                    PageCodec.SUBSCRIBE,
                    new EventPage(Matches.of(events, false), reach, history),
                    ToWire.delivery(new Delivery(events, reach)).toBuilder()
                            .setHistory(history)
                            .build());
            assertSame(
                    PageCodec.SCAN,
                    new EventPage(matches, reach, history),
                    Wire.Page.newBuilder()
                            .setHead(reach.value())
                            .setMatches(ToWire.matches(matches))
                            .setHistory(history)
                            .build());
        }
    }

    @Test
    void repliesAreReadAsGeneratedCodeReadsThem() throws IOException {
        RepliesReader reader = new RepliesReader();
        for (int round = 0; round < ROUNDS; round++) {
            Wire.Replies.Builder news = Wire.Replies.newBuilder().setMembersChanged(random.nextInt(8) == 0);
            if (random.nextBoolean()) news.getLeaderBuilder().setGrpcAddress("node" + random.nextInt(2));
            List<Wire.Reply> replies = some(4, this::reply);

            byte[] message = news.clone().addAllReplies(replies).build().toByteArray();

            assertThat(reader.news(Arrays.copyOf(message, message.length + 9), message.length))
                    .isEqualTo(news.build());
            assertThat(repliesIn(message))
                    .isEqualTo(replies.stream()
                            .map(reply -> Map.entry(reply.getId(), Answer.of(reply)))
                            .toList());
        }
    }

    @Test
    void aReplyThatIsCutShortIsNoAnswer() {
        for (int round = 0; round < ROUNDS; round++) {
            byte[] whole = Wire.Replies.newBuilder().addReplies(reply()).build().toByteArray();
            byte[] part = Arrays.copyOf(whole, random.nextInt(1, whole.length));

            assertThatIOException().isThrownBy(() -> repliesIn(part));
        }
    }

    @Test
    void aMangledReplyIsReadOrRefusedAndNothingElse() {
        int refused = 0;
        for (int seed = 0; seed < 10 * ROUNDS; seed++) {
            byte[] whole = Wire.Replies.newBuilder().addReplies(reply()).build().toByteArray();
            try {
                repliesIn(Mutations.of(whole, seed));
            } catch (IOException | IllegalArgumentException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(ROUNDS, 10 * ROUNDS - 100);
    }

    @Test
    void aFieldFromANewerNodeIsPassedOver() {
        ProtoWriter out = new ProtoWriter(0);
        out.text(99, "new");
        out.number(Wire.Delivery.THROUGH_FIELD_NUMBER, 7);

        assertThat(PageCodec.SUBSCRIBE
                        .parseResponse(new ByteArrayInputStream(out.toByteArray()))
                        .reach())
                .isEqualTo(Position.of(7));
    }

    private static void assertSame(MethodDescriptor<?, EventPage> method, EventPage page, Message generated) {
        assertThat(Encoded.readAll(method.streamResponse(page))).isEqualTo(generated.toByteArray());
        assertThat(method.parseResponse(new ByteArrayInputStream(generated.toByteArray())))
                .isEqualTo(page);
    }

    private static Wire.Request.Builder request(long id, int timeoutMillis) {
        return Wire.Request.newBuilder().setId(id).setTimeoutMillis(timeoutMillis);
    }

    private static List<Map.Entry<Long, Answer>> repliesIn(byte[] message) throws IOException {
        List<Map.Entry<Long, Answer>> replies = new ArrayList<>();
        new RepliesReader().news(message, message.length);
        RepliesReader.replies(message, message.length, (id, answer) -> replies.add(Map.entry(id, answer)));
        return replies;
    }

    private AppendResult declined() {
        AppendResult.Reason reason = switch (random.nextInt(3)) {
            case 0 -> new AppendResult.BrokenLimit(random.nextInt(3), text(), random.nextLong(), number());
            case 1 -> new AppendResult.BrokenRule(text(), text(), random.nextLong(), number());
            default -> new AppendResult.Abandoned();
        };
        return new AppendResult.Declined(reason, position(), random.nextBoolean());
    }

    private AppendResult conflictWithMissed() {
        AppendResult.Cause cause = random.nextBoolean()
                ? new AppendResult.BrokenClause(random.nextInt(3), position())
                : new AppendResult.FailedMember(random.nextInt(3));
        List<StoredEvent> events = some(2, () -> new StoredEvent(position(), random.nextLong(), event()));
        return new AppendResult.Conflict(cause, new AppendResult.Missed(events, position(), random.nextBoolean()));
    }

    private Wire.Reply reply() {
        Wire.Reply.Builder reply = Wire.Reply.newBuilder().setId(number());
        AppendResult committed = new AppendResult.Committed(position(), position(), random.nextBoolean());
        AppendResult conflict = new AppendResult.Conflict(new AppendResult.BrokenClause(1, position()));
        Supplier<Matches> matches = () -> random.nextInt(4) == 0
                ? Matches.ofNewest(new Newest(position(), event().type()))
                : new Matches(
                        some(2, () -> new StoredEvent(position(), random.nextLong(), event())),
                        number(),
                        random.nextBoolean());
        switch (random.nextInt(8)) {
            case 6 -> reply.setAppend(ToWire.appendResult(declined()));
            case 7 -> reply.setAppend(ToWire.appendResult(conflictWithMissed()));
            case 0 -> reply.setAppend(ToWire.appendResult(committed));
            case 1 -> reply.setAppend(ToWire.appendResult(committed).toBuilder().setKey("made by the node"));
            case 2 -> reply.setAppend(ToWire.appendResult(conflict));
            case 3 -> reply.setRead(ToWire.readResult(new ReadResult(position(), some(3, matches))));
            case 4 -> reply.getRefusedBuilder().setReason(text());
            default -> {}
        }
        return reply.build();
    }

    private Append append() {
        return new Append(some(3, this::event), condition(), text(), random.nextBoolean());
    }

    private Event event() {
        // Around the sizes at which a length takes another byte.
        byte[] data = new byte[Math.max(0, List.of(0, 127, 16_383).get(random.nextInt(3)) + random.nextInt(-60, 4))];
        random.nextBytes(data);
        UUID id = random.nextBoolean() ? null : new UUID(random.nextLong(), random.nextLong());
        return new Event(
                text(),
                some(4, this::text),
                Data.wrap(data),
                id,
                random.nextBoolean() ? Map.of() : Map.of(text(), text()));
    }

    private Condition condition() {
        return new Condition(some(2, () -> new Clause(query(), position(), number())));
    }

    private Selection selection() {
        Selection.Mode mode = Selection.Mode.values()[random.nextInt(Selection.Mode.values().length)];
        return new Selection(
                        mode == Selection.Mode.SUM ? Query.tagged(text()) : query(),
                        position(),
                        random.nextBoolean() ? Position.END : position(),
                        mode,
                        random.nextBoolean() ? Selection.NO_LIMIT : number())
                .during(new TimeRange(random.nextInt(3), random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(3)));
    }

    private Query query() {
        return new Query(some(2, () -> new Query.Item(some(2, this::text), some(2, this::text))));
    }

    private Position position() {
        return Position.of(number());
    }

    private long number() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(2, 64);
    }

    private String text() {
        int letters = random.nextBoolean() ? 3 : ALPHABET.length;
        return String.join("", some(random.nextInt(8) == 0 ? 200 : 6, () -> ALPHABET[random.nextInt(letters)]));
    }

    private <T> List<T> some(int most, Supplier<T> one) {
        return Stream.generate(one).limit(random.nextInt(most + 1)).toList();
    }
}
