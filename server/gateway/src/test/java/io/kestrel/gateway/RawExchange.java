package io.kestrel.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.kestrel.model.Append;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An Exchange stream that sends any bytes it is given, and reads only as asked. */
final class RawExchange extends ClientCall.Listener<Wire.Replies> {
    static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
            throw new UnsupportedOperationException("only for requests");
        }
    };

    final CompletableFuture<Status> closed = new CompletableFuture<>();
    private final BlockingQueue<Wire.Replies> messages = new LinkedBlockingQueue<>();
    private final ClientCall<byte[], Wire.Replies> call;

    RawExchange(ManagedChannel channel) {
        this(channel, CallOptions.DEFAULT);
    }

    RawExchange(ManagedChannel channel, CallOptions options) {
        var method = StoreGrpc.getExchangeMethod();
        call = channel.newCall(
                method.toBuilder(BYTES, method.getResponseMarshaller()).build(), options);
        call.start(this, new Metadata());
    }

    static Wire.Request append(long id, Append append) {
        return Wire.Request.newBuilder()
                .setId(id)
                .setAppend(ToWire.append(append))
                .build();
    }

    static Wire.Request read(long id, Selection selection) {
        return Wire.Request.newBuilder()
                .setId(id)
                .setRead(ToWire.read(Read.of(selection)))
                .build();
    }

    void send(Wire.Request... requests) {
        send(List.of(requests));
    }

    void send(List<Wire.Request> requests) {
        sendBytes(Wire.Requests.newBuilder().addAllRequests(requests).build().toByteArray());
    }

    /** Frames each piece as a request, whatever it holds. */
    void sendFramed(byte[]... requests) {
        var field = UnknownFieldSet.Field.newBuilder();
        for (byte[] request : requests) field.addLengthDelimited(ByteString.copyFrom(request));
        sendBytes(
                UnknownFieldSet.newBuilder().addField(1, field.build()).build().toByteArray());
    }

    void sendBytes(byte[] message) {
        call.sendMessage(message);
    }

    void finish() {
        call.halfClose();
    }

    Wire.Replies next() {
        call.request(1);
        try {
            return Objects.requireNonNull(messages.poll(60, TimeUnit.SECONDS), () -> "no reply; closed: " + closed);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    List<Wire.Reply> replies(int count) {
        List<Wire.Reply> replies = new ArrayList<>();
        while (replies.size() < count) replies.addAll(next().getRepliesList());
        replies.sort(Comparator.comparingLong(Wire.Reply::getId));
        return replies;
    }

    Wire.Reply ask(Wire.Request request) {
        send(request);
        return replies(1).getFirst();
    }

    @Override
    public void onMessage(Wire.Replies message) {
        messages.add(message);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        closed.complete(status);
    }
}
