package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.gateway.MemoryStore;
import io.kestrel.gateway.Mutator;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.admission.Charge;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class ProtobufFuzzTest {
    private static final Query QUERY = Query.typeAndTags("Sold", "seat:é");
    private static final Event EVENT = Event.of("Sold", "seat:é", "a")
            .withData("data")
            .withId(new UUID(1, 2))
            .withMetadata(Map.of("k", "v"));
    private static final Append APPEND = Append.of(EVENT).withKey("k").onlyIf(new Clause(QUERY, Position.of(41), 2));
    private static final List<byte[]> FRAGMENTS = Stream.of(
                    "00",
                    "7f",
                    "80",
                    "ff",
                    "0b",
                    "0c",
                    "0a00",
                    "1200",
                    "ffffffff07",
                    "ffffffff0f",
                    "ffffffffffffffffff01",
                    "eda080",
                    "c0af")
            .map(HexFormat.of()::parseHex)
            .toList();

    @Test
    void anEnvelopeSplitsExactlyAsProtobufWouldAndEachRequestIsInvalidOrUnderstood() {
        var message = Wire.Requests.newBuilder().setHistory(new UUID(3, 4).toString());
        message.addRequestsBuilder().setId(1).setAppend(ToWire.append(APPEND));
        message.addRequestsBuilder().setId(2).setGroup(ToWire.group(new Group(APPEND.condition(), List.of(APPEND))));
        message.addRequestsBuilder()
                .setId(3)
                .setRead(ToWire.read(Read.of(Selection.latest(QUERY)).with(Consistency.ANY)));

        Mutator.fuzz(List.of(message.build().toByteArray()), FRAGMENTS, input -> {
            var reader = new RequestsReader(input);
            List<Wire.Request> requests = new ArrayList<>();
            while (reader.hasNext()) {
                RequestsReader.Slice next = reader.next();
                long id = next.id();
                requests.add(RequestParser.parse(
                        Wire.Request.getDefaultInstance(), input, next.offset(), next.length(), Charge.NONE));
                assertThat(id).isEqualTo(requests.getLast().getId());
            }
            assertThat(requests).isEqualTo(parsedWhole(input));
            requests.forEach(ProtobufFuzzTest::understand);
        });
    }

    @Test
    void aMessageThatIsSkippedAByteAtATimeShowsTheSameIdsAndHistory() {
        var message = Wire.Requests.newBuilder().setHistory(new UUID(3, 4).toString());
        message.addRequestsBuilder().setId(1L << 40).setTimeoutMillis(9).setAppend(ToWire.append(APPEND));
        message.addRequestsBuilder();
        message.addRequestsBuilder().setId(3);

        Mutator.fuzz(List.of(message.build().toByteArray()), FRAGMENTS, input -> {
            var reader = new RequestsReader(input);
            List<Long> expected = new ArrayList<>();
            while (reader.hasNext()) expected.add(reader.next().id());
            List<Long> ids = new ArrayList<>();
            List<String> histories = new ArrayList<>(List.of(""));
            var skipper = new RequestSkipper(ids::add, histories::add);
            boolean followed = true;
            for (int at = 0; at < input.length && followed; at++)
                followed = skipper.skip(Unpooled.wrappedBuffer(input, at, 1), at == input.length - 1);

            // A refusal under a wrong id would be a false promise about another request.
            assertThat(ids).isEqualTo(followed ? expected : expected.subList(0, ids.size()));
            if (!followed) throw InvalidRequestException.malformed("request", "is unusual");
            if (reader.history().matches("[-0-9a-f]+")) assertThat(histories).endsWith(reader.history());
        });
    }

    @Test
    void whatIsInflatedInStepsIsWhatTheJdkWouldInflate() throws IOException {
        List<byte[]> seeds = new ArrayList<>();
        for (int size : new int[] {0, 100, 70_000}) {
            var packed = new ByteArrayOutputStream();
            try (var out = new GZIPOutputStream(packed)) {
                out.write("seat".repeat(size / 4).getBytes(StandardCharsets.US_ASCII));
            }
            seeds.add(packed.toByteArray());
            assertThat(inflate(packed.toByteArray())).hasSize(size);
        }

        Mutator.fuzz(seeds, FRAGMENTS, input -> {
            byte[] inflated = inflate(input);
            // The checksum of a header is not looked at.
            if ((input[3] & 2) != 0) return;
            assertThatCode(() -> assertThat(new GZIPInputStream(new ByteArrayInputStream(input)).readAllBytes())
                            .isEqualTo(inflated))
                    .doesNotThrowAnyException();
        });
    }

    private static byte[] inflate(byte[] gzip) {
        try {
            long length = Inflation.declaredLength(gzip);
            if (length > 1 << 20) throw new IOException("too large");
            var inflation = new Inflation(gzip, (int) length);
            try {
                for (int steps = 0; !inflation.advance(); steps++)
                    assertThat(steps).isLessThan(100);
                return inflation.inflated();
            } finally {
                inflation.close();
            }
        } catch (IOException e) {
            throw InvalidRequestException.malformed("message", "is not gzip");
        }
    }

    @Test
    void whatIsReadWithoutTheGeneratedParserMeansWhatThatWouldSay() {
        Read read = Read.of(
                Selection.latest(QUERY).before(Position.of(9)),
                Selection.count(QUERY).after(Position.of(300)));
        List<byte[]> requests = Stream.of(
                        Wire.Request.newBuilder().setAppend(ToWire.append(APPEND.askingForMissed())),
                        Wire.Request.newBuilder()
                                .setAppend(ToWire.append(APPEND.within(
                                                Limit.atMost(6, QUERY).less(Query.tagged("b")), Limit.atMost(0, QUERY))
                                        .withNeverSent(true))),
                        Wire.Request.newBuilder()
                                .setGroup(ToWire.group(new Group(
                                        APPEND.condition(),
                                        IntStream.range(0, 5)
                                                .mapToObj(i -> APPEND.withKey("k" + i))
                                                .toList()))),
                        Wire.Request.newBuilder().setRead(ToWire.read(read)),
                        Wire.Request.newBuilder().setRead(ToWire.read(read.with(Consistency.ANY))))
                .map(request ->
                        request.setId(1000).setTimeoutMillis(5000).build().toByteArray())
                .toList();
        for (byte[] request : requests)
            assertThat(PlainRequest.tryRead(request, 0, request.length, Charge.NONE))
                    .isNotNull();

        Mutator.fuzz(requests, FRAGMENTS, input -> {
            ExchangeRequest plain = PlainRequest.tryRead(input, 0, input.length, Charge.NONE);
            if (plain == null) throw InvalidRequestException.malformed("request", "is left to the generated parser");
            assertThatCode(() ->
                            assertThat(inTheModel(plain)).isEqualTo(ExchangeRequest.of(Wire.Request.parseFrom(input))))
                    .doesNotThrowAnyException();
        });
    }

    private static ExchangeRequest inTheModel(ExchangeRequest request) {
        if (!(request.ask() instanceof ExchangeRequest.Flat(FlatGroup flat))) return request;
        var ask = new ExchangeRequest.Appending(MemoryStore.decode(flat), flat.isLone(), Set.of());
        return new ExchangeRequest(request.id(), request.timeoutMillis(), ask, request.order());
    }

    @Test
    void theCensusOfALargeRequestRejectsOnlyAsInvalid() {
        // A leading key that the real one overrides makes each input large enough to be counted first.
        ByteString padding = Wire.Append.newBuilder()
                .setKeyBytes(ByteString.copyFromUtf8("p".repeat(66_000)))
                .build()
                .toByteString();
        Mutator.fuzz(List.of(ToWire.append(APPEND).toByteArray()), FRAGMENTS, input -> {
            byte[] padded = padding.concat(ByteString.copyFrom(input)).toByteArray();
            FromWire.append(
                    RequestParser.parse(Wire.Append.getDefaultInstance(), padded, 0, padded.length, Charge.NONE));
        });
    }

    private static void understand(Wire.Request request) {
        if (request.hasRead()) Limits.validate(FromWire.read(request.getRead()));
        if (request.hasGroup()) Limits.validate(FromWire.group(request.getGroup()));
        if (!request.hasAppend()) return;
        Append append = FromWire.append(request.getAppend());
        Limits.validate(append);
        assertThat(FromWire.append(ToWire.append(append))).isEqualTo(append);
    }

    private static List<Wire.Request> parsedWhole(byte[] input) {
        try {
            return Wire.Requests.parseFrom(input).getRequestsList();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError("RequestsReader accepted what protobuf rejects", e);
        }
    }
}
