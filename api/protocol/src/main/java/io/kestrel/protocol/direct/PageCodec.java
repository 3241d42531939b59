package io.kestrel.protocol.direct;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kestrel.model.Delivery;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BiConsumer;

/** The streaming methods of {@code kestrel.v1.Store}, with {@link EventPage} in place of their generated answers. */
public final class PageCodec {
    public static final MethodDescriptor<Wire.SubscribeRequest, EventPage> SUBSCRIBE = answering(
            StoreGrpc.getSubscribeMethod(),
            PageCodec::writeDelivery,
            bytes -> EventReader.delivery(bytes, bytes.length));
    public static final MethodDescriptor<Wire.ScanRequest, EventPage> SCAN =
            answering(StoreGrpc.getScanMethod(), PageCodec::writePage, bytes -> EventReader.page(bytes, bytes.length));

    /** With the value {@link #ZSTD}, this request header lets a node send an {@code EventBlock}. Older nodes ignore it. */
    public static final String ACCEPT_BLOCKS = "kestrel-accept-blocks";

    public static final String ZSTD = "zstd";

    private interface Reader {
        EventPage read(byte[] message) throws IOException;
    }

    private static final ThreadLocal<ProtoWriter> LENT = ThreadLocal.withInitial(() -> new ProtoWriter(0));

    private PageCodec() {}

    /** @param method its full name */
    public static boolean canTakeBlocks(String method) {
        boolean streamsEvents = method.equals(SUBSCRIBE.getFullMethodName()) || method.equals(SCAN.getFullMethodName());
        return streamsEvents && BlockReader.isAvailable();
    }

    public static int expectedBytes(Delivery delivery) {
        return EventCodec.expectedBytes(delivery.events());
    }

    /** A message of {@link #SUBSCRIBE}, in an array that this thread's next call overwrites. */
    public static Encoded lend(Delivery delivery, long appliedTerm) {
        ProtoWriter out = LENT.get().rewind();
        EventCodec.write(out, Wire.Delivery.EVENTS_FIELD_NUMBER, Wire.Delivery.BLOCKS_FIELD_NUMBER, delivery.events());
        out.number(Wire.Delivery.THROUGH_FIELD_NUMBER, delivery.through().value());
        out.number(AppliedTerm.FIELD, appliedTerm);
        return out.finish();
    }

    private static void writeDelivery(ProtoWriter out, EventPage page) {
        EventCodec.write(
                out,
                Wire.Delivery.EVENTS_FIELD_NUMBER,
                Wire.Delivery.BLOCKS_FIELD_NUMBER,
                page.matches().events());
        out.number(Wire.Delivery.THROUGH_FIELD_NUMBER, page.reach().value());
        out.text(Wire.Delivery.HISTORY_FIELD_NUMBER, page.history());
    }

    private static void writePage(ProtoWriter out, EventPage page) {
        out.number(Wire.Page.HEAD_FIELD_NUMBER, page.reach().value());
        RepliesMessage.write(out, Wire.Page.MATCHES_FIELD_NUMBER, page.matches());
        out.text(Wire.Page.HISTORY_FIELD_NUMBER, page.history());
        out.number(Wire.Page.SEARCHED_TO_FIELD_NUMBER, page.searchedTo());
    }

    private static <Q> MethodDescriptor<Q, EventPage> answering(
            MethodDescriptor<Q, ?> method, BiConsumer<ProtoWriter, EventPage> writer, Reader reader) {
        var pages = new MethodDescriptor.Marshaller<EventPage>() {
            @Override
            public InputStream stream(EventPage page) {
                ProtoWriter out = new ProtoWriter(
                        64 + EventCodec.expectedBytes(page.matches().events()));
                writer.accept(out, page);
                return Encoded.MARSHALLER.stream(out.finish());
            }

            @Override
            public EventPage parse(InputStream stream) {
                try {
                    return reader.read(Encoded.readAll(stream));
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
