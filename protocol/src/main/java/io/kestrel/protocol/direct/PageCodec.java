package io.kestrel.protocol.direct;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The streaming methods of {@code kestrel.v1.Store}, with {@link EventPage} in place of their generated answers. */
public final class PageCodec {
    public static final MethodDescriptor<Wire.SubscribeRequest, EventPage> SUBSCRIBE =
            answering(StoreGrpc.getSubscribeMethod(), PageCodec::writeDelivery, PageCodec::readDelivery);
    public static final MethodDescriptor<Wire.ScanRequest, EventPage> SCAN =
            answering(StoreGrpc.getScanMethod(), PageCodec::writePage, PageCodec::readPage);

    private interface Reader {
        EventPage read(CodedInputStream in) throws IOException;
    }

    private PageCodec() {}

    private static void writeDelivery(ProtoWriter out, EventPage page) {
        for (StoredEvent stored : page.matches().events())
            EventCodec.write(out, Wire.Delivery.EVENTS_FIELD_NUMBER, stored);
        out.number(Wire.Delivery.THROUGH_FIELD_NUMBER, page.reach().value());
        out.text(Wire.Delivery.HISTORY_FIELD_NUMBER, page.history());
    }

    private static void writePage(ProtoWriter out, EventPage page) {
        out.number(Wire.Page.HEAD_FIELD_NUMBER, page.reach().value());
        int mark = out.begin(Wire.Page.MATCHES_FIELD_NUMBER);
        for (StoredEvent stored : page.matches().events())
            EventCodec.write(out, Wire.Matches.EVENTS_FIELD_NUMBER, stored);
        out.number(Wire.Matches.COUNT_FIELD_NUMBER, page.matches().count());
        out.flag(Wire.Matches.TRUNCATED_FIELD_NUMBER, page.matches().truncated());
        out.end(mark);
        out.text(Wire.Page.HISTORY_FIELD_NUMBER, page.history());
    }

    private static EventPage readDelivery(CodedInputStream in) throws IOException {
        List<StoredEvent> events = new ArrayList<>();
        long through = 0;
        String history = "";
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Wire.Delivery.EVENTS_FIELD_NUMBER -> events.add(EventCodec.readStored(in));
                case Wire.Delivery.THROUGH_FIELD_NUMBER -> through = in.readUInt64();
                case Wire.Delivery.HISTORY_FIELD_NUMBER -> history = in.readString();
                default -> in.skipField(tag);
            }
        }
        return new EventPage(Matches.of(events, false), Position.of(through), history);
    }

    private static EventPage readPage(CodedInputStream in) throws IOException {
        Matches matches = Matches.counted(0);
        long head = 0;
        String history = "";
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Wire.Page.HEAD_FIELD_NUMBER -> head = in.readUInt64();
                case Wire.Page.MATCHES_FIELD_NUMBER -> matches = readMatches(in);
                case Wire.Page.HISTORY_FIELD_NUMBER -> history = in.readString();
                default -> in.skipField(tag);
            }
        }
        return new EventPage(matches, Position.of(head), history);
    }

    private static Matches readMatches(CodedInputStream in) throws IOException {
        List<StoredEvent> events = new ArrayList<>();
        long count = 0;
        boolean truncated = false;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Wire.Matches.EVENTS_FIELD_NUMBER -> events.add(EventCodec.readStored(in));
                case Wire.Matches.COUNT_FIELD_NUMBER -> count = in.readUInt64();
                case Wire.Matches.TRUNCATED_FIELD_NUMBER -> truncated = in.readBool();
                default -> in.skipField(tag);
            }
        }
        in.popLimit(outer);
        return new Matches(events, count, truncated);
    }

    private static <Q> MethodDescriptor<Q, EventPage> answering(
            MethodDescriptor<Q, ?> method, BiConsumer<ProtoWriter, EventPage> writer, Reader reader) {
        var pages = new MethodDescriptor.Marshaller<EventPage>() {
            @Override
            public InputStream stream(EventPage page) {
                int expectedBytes = 64;
                for (StoredEvent stored : page.matches().events())
                    expectedBytes += EventCodec.expectedBytes(stored.event());
                ProtoWriter out = new ProtoWriter(expectedBytes);
                writer.accept(out, page);
                return Encoded.MARSHALLER.stream(out.finish());
            }

            @Override
            public EventPage parse(InputStream stream) {
                try {
                    return reader.read(CodedInputStream.newInstance(Encoded.readAll(stream)));
                } catch (IOException malformed) {
                    throw Status.INTERNAL
                            .withDescription("a malformed page")
                            .withCause(malformed)
                            .asRuntimeException();
                }
            }
        };
        return method.toBuilder(method.getRequestMarshaller(), pages).build();
    }
}
