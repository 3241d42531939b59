package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.gateway.Mutator;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProtobufFuzzTest {
    private static final Query QUERY = Query.typeAndTags("Sold", "seat:é");
    private static final Event EVENT =
            Event.of("Sold", "a", "b").withData("data").withId(new UUID(1, 2)).withMetadata(Map.of("k", "v"));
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
            var envelope = new RequestsReader(input);
            List<Wire.Request> requests = new ArrayList<>();
            while (envelope.hasNext()) {
                envelope.advance();
                long id = envelope.salvageId();
                requests.add(envelope.parse());
                assertThat(id).isEqualTo(requests.getLast().getId());
            }
            assertThat(requests).isEqualTo(parsedWhole(input));
            requests.forEach(ProtobufFuzzTest::understand);
        });
    }

    @Test
    void whatIsReadWithoutTheGeneratedParserMeansWhatThatWouldSay() {
        Read read = Read.of(
                Selection.latest(QUERY).before(Position.of(9)),
                Selection.count(QUERY).after(Position.of(300)));
        List<byte[]> requests = Stream.of(
                        Wire.Request.newBuilder().setAppend(ToWire.append(APPEND.askingForMissed())),
                        Wire.Request.newBuilder()
                                .setGroup(ToWire.group(new Group(APPEND.condition(), Collections.nCopies(5, APPEND)))),
                        Wire.Request.newBuilder().setRead(ToWire.read(read)),
                        Wire.Request.newBuilder().setRead(ToWire.read(read.with(Consistency.ANY))))
                .map(request ->
                        request.setId(1000).setTimeoutMillis(5000).build().toByteArray())
                .toList();
        for (byte[] request : requests)
            assertThat(PlainRequest.tryRead(request, 0, request.length)).isNotNull();

        Mutator.fuzz(requests, FRAGMENTS, input -> {
            ExchangeRequest plain = PlainRequest.tryRead(input, 0, input.length);
            if (plain == null) throw InvalidRequestException.malformed("request", "is left to the generated parser");
            assertThatCode(() -> assertThat(plain).isEqualTo(ExchangeRequest.of(Wire.Request.parseFrom(input))))
                    .doesNotThrowAnyException();
        });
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
            FromWire.append(RequestParser.parse(Wire.Append.getDefaultInstance(), padded, 0, padded.length));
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
            throw new AssertionError("the envelope accepted what protobuf rejects", e);
        }
    }
}
