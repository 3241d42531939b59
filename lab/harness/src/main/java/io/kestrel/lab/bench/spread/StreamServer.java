package io.kestrel.lab.bench.spread;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.RequestsMessage;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts every call on a gRPC stream at once, whether or not the connection can take it. */
final class StreamServer implements BareServer {
    private static final int MESSAGE_BYTES = 256 << 10;
    private static final MethodDescriptor<Encoded, Wire.Replies> EXCHANGE = StoreGrpc.getExchangeMethod().toBuilder(
                    Encoded.MARSHALLER, StoreGrpc.getExchangeMethod().getResponseMarshaller())
            .build();

    private final EventLoop loop;

    private final int number;
    private final List<Link> links = new ArrayList<>();
    private String leader = "";
    private long lastId;

    StreamServer(int number, EventLoop loop, List<String> addresses) {
        this.number = number;
        this.loop = loop;
        for (String address : addresses) links.add(new Link(address));
    }

    @Override
    public EventLoop loop() {
        return loop;
    }

    @Override
    public void read(Read read, Consumer<ReadResult> onResult, Consumer<AppendResult> onFailure) {
        send((out, id, millis) -> out.addRead(id, millis, read.selections(), read.consistency()), false, reply -> {
            if (reply != null && reply.hasRead()) onResult.accept(FromWire.readResult(reply.getRead()));
            else onFailure.accept(answerIn(reply));
        });
    }

    @Override
    public void append(Append append, Consumer<AppendResult> onAnswer) {
        send((out, id, millis) -> out.addAppend(id, millis, append), true, reply -> onAnswer.accept(answerIn(reply)));
    }

    private static AppendResult answerIn(Wire.@Nullable Reply reply) {
        if (reply == null) return new AppendResult.Unknown("the connection broke");
        if (reply.hasAppend()) return FromWire.appendResult(reply.getAppend());
        return reply.hasInvalid() ? FromWire.invalid(reply.getInvalid()) : FromWire.refused(reply.getRefused());
    }

    /** The reply is null if the connection broke. */
    private void send(Request call, boolean toLeader, Consumer<Wire.@Nullable Reply> onReply) {
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get((number + i) % links.size());
            if (link.address.equals(leader) == toLeader || i == links.size() - 1) {
                link.send(call, onReply);
                return;
            }
        }
    }

    @Override
    public void close() {
        List.copyOf(links).forEach(link -> link.channel.shutdownNow());
    }

    private interface Request {
        void addTo(RequestsMessage message, long id, int timeoutMillis);
    }

    private final class Link extends ClientCall.Listener<Wire.Replies> {
        final String address;
        final ManagedChannel channel;
        private final ClientCall<Encoded, Wire.Replies> stream;
        private final Map<Long, Consumer<Wire.@Nullable Reply>> unanswered = new HashMap<>();
        private RequestsMessage message = new RequestsMessage();

        Link(String address) {
            this.address = address;
            channel = NettyChannelBuilder.forTarget(address)
                    .usePlaintext()
                    .eventLoopGroup(loop)
                    .channelType(NioSocketChannel.class)
                    .directExecutor()
                    .disableRetry()
                    .build();
            stream = channel.newCall(EXCHANGE, CallOptions.DEFAULT);
            stream.start(this, new Metadata());
            stream.request(Integer.MAX_VALUE);
        }

        void send(Request call, Consumer<Wire.@Nullable Reply> onReply) {
            if (message.sizeBytes() == 0) loop.execute(this::flush);
            call.addTo(message, ++lastId, (int) TIMEOUT.toMillis());
            unanswered.put(lastId, onReply);
            if (message.sizeBytes() > MESSAGE_BYTES) flush();
        }

        private void flush() {
            if (message.sizeBytes() > 0) stream.sendMessage(message.finish());
            message = new RequestsMessage();
        }

        @Override
        public void onMessage(Wire.Replies replies) {
            if (replies.hasLeader()) leader = replies.getLeader().getGrpcAddress();
            for (Wire.Reply reply : replies.getRepliesList()) {
                if (unanswered.remove(reply.getId()) instanceof Consumer<Wire.@Nullable Reply> onReply)
                    onReply.accept(reply);
            }
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            links.remove(this);
            channel.shutdownNow();
            unanswered.values().forEach(onReply -> onReply.accept(null));
        }
    }
}
