package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import io.grpc.MethodDescriptor;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The answer of {@code kestrel.v1.Consumers/Receive}, which a node writes without decoding an event. */
public final class MessagesCodec {
    public static final MethodDescriptor<ConsumersWire.ReceiveRequest, Encoded> RECEIVE =
            ConsumersGrpc.getReceiveMethod().toBuilder(
                            ConsumersGrpc.getReceiveMethod().getRequestMarshaller(), Encoded.MARSHALLER)
                    .build();

    private static final int TYPICAL_RECEIPT_BYTES = 40;

    private MessagesCodec() {}

    public static Encoded write(ReceivedMessages received) {
        List<ConsumerMessage> messages = received.messages();
        int expectedBytes = 0;
        for (ConsumerMessage message : messages)
            expectedBytes += TYPICAL_RECEIPT_BYTES + EventCodec.expectedBytes(message.events());
        ProtoWriter out = new ProtoWriter(expectedBytes);
        for (ConsumerMessage message : messages) {
            int mark = out.begin(ConsumersWire.Messages.MESSAGES_FIELD_NUMBER);
            out.text(
                    ConsumersWire.Message.RECEIPT_FIELD_NUMBER,
                    message.receipt().token());
            out.number(ConsumersWire.Message.ATTEMPT_FIELD_NUMBER, message.attempt());
            // They are never blocks.
            EventCodec.write(out, ConsumersWire.Message.EVENTS_FIELD_NUMBER, 0, message.events());
            out.end(mark);
        }
        out.text(ConsumersWire.Messages.ORDER_BY_FIELD_NUMBER, received.orderBy());
        out.number(ConsumersWire.Messages.MAX_ATTEMPTS_FIELD_NUMBER, received.maxAttempts());
        out.number(
                ConsumersWire.Messages.ACK_WITHIN_MILLIS_FIELD_NUMBER,
                received.ackWithin().toMillis());
        return out.finish();
    }

    public static ReceivedMessages read(String consumer, Encoded answer) throws IOException {
        List<ConsumerMessage> messages = new ArrayList<>();
        String orderBy = "";
        int maxAttempts = 0;
        long ackWithinMillis = 0;
        for (ProtoReader in = new ProtoReader(answer.bytes(), answer.length()); in.hasMore(); ) {
            int tag = in.tag();
            switch (tag) {
                case ConsumersWire.Messages.MESSAGES_FIELD_NUMBER << 3 | SIZED -> messages.add(message(consumer, in));
                case ConsumersWire.Messages.ORDER_BY_FIELD_NUMBER << 3 | SIZED -> orderBy = in.text();
                case ConsumersWire.Messages.MAX_ATTEMPTS_FIELD_NUMBER << 3 | VARINT -> maxAttempts = (int) in.number();
                case ConsumersWire.Messages.ACK_WITHIN_MILLIS_FIELD_NUMBER << 3 | VARINT ->
                    ackWithinMillis = in.number();
                default -> in.skip(tag);
            }
        }
        return new ReceivedMessages(messages, orderBy, maxAttempts, Duration.ofMillis(ackWithinMillis));
    }

    private static ConsumerMessage message(String consumer, ProtoReader in) throws IOException {
        int outer = in.enter();
        String receipt = "";
        int attempt = 0;
        EventDecoder events = new EventDecoder();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case ConsumersWire.Message.RECEIPT_FIELD_NUMBER << 3 | SIZED -> receipt = in.text();
                case ConsumersWire.Message.ATTEMPT_FIELD_NUMBER << 3 | VARINT -> attempt = (int) in.number();
                case ConsumersWire.Message.EVENTS_FIELD_NUMBER << 3 | SIZED -> events.addStored(in);
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        return new ConsumerMessage(new Receipt(consumer, receipt), attempt, events.events());
    }
}
