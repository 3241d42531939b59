package io.kestrel.lab.bench.spread;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes every call over HTTP/1.1, to one node. If it loses that node, it moves to the next. A connection carries one call at
 * a time, so beyond {@link #MOST_CONNECTIONS} calls wait here, and their waits show that the node did not refuse in time.
 */
final class JsonServer implements BareServer {
    /** For 400 servers that is about as many files as a process may usually open. */
    private static final int MOST_CONNECTIONS = 40;

    /** The answer is null if the connection broke. */
    private record Request(String path, byte[] body, Consumer<@Nullable JsonNode> onAnswer) {}

    private final EventLoop loop;
    private final List<String> addresses;
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final Queue<Request> waiting = new ArrayDeque<>();
    private int node;
    private int connections;
    private boolean closed;

    JsonServer(int number, EventLoop loop, List<String> addresses) {
        this.loop = loop;
        this.addresses = addresses;
        node = number;
    }

    @Override
    public EventLoop loop() {
        return loop;
    }

    @Override
    public void read(Read read, Consumer<ReadResult> onResult, Consumer<AppendResult> onFailure) {
        send("/v1/read", HttpBodies.read(read), answer -> {
            if (answer == null || answer.has("error")) onFailure.accept(toResult(answer));
            else onResult.accept(HttpBodies.toReadResult(answer));
        });
    }

    @Override
    public void append(Append append, Consumer<AppendResult> onAnswer) {
        send("/v1/append", HttpBodies.append(append), answer -> onAnswer.accept(toResult(answer)));
    }

    /** The loop closes the connections when it ends. */
    @Override
    public void close() {
        closed = true;
    }

    private static AppendResult toResult(@Nullable JsonNode answer) {
        return answer == null ? new AppendResult.Unknown("the connection broke") : HttpBodies.toAppendResult(answer);
    }

    private void send(String path, Object body, Consumer<@Nullable JsonNode> onAnswer) {
        try {
            waiting.add(new Request(
                    path + "?timeoutMillis=" + TIMEOUT.toMillis(), HttpBodies.JSON.writeValueAsBytes(body), onAnswer));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        dispatch();
    }

    private void dispatch() {
        while (!closed && !waiting.isEmpty() && (!idle.isEmpty() || connections < MOST_CONNECTIONS)) {
            if (idle.isEmpty()) new Connection().open(waiting.remove());
            else idle.pop().write(waiting.remove());
        }
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final int ownNode = node;
        private final String address = addresses.get(ownNode % addresses.size());
        private @Nullable Channel channel;
        private @Nullable Request request;

        void open(Request first) {
            connections++;
            request = first;
            var connecting = new Bootstrap()
                    .group(loop)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel opened) {
                            opened.pipeline()
                                    .addLast(new HttpClientCodec(), new HttpObjectAggregator(1 << 20), Connection.this);
                        }
                    })
                    .connect(address.substring(0, address.lastIndexOf(':')), NodeSpec.port(address));
            channel = connecting.channel();
            connecting.addListener(result -> {
                if (result.isSuccess()) write(first);
                else if (ownNode == node) node++;
            });
            connecting.channel().closeFuture().addListener(_ -> loop.execute(this::ended));
        }

        void write(Request next) {
            request = next;
            var message = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.POST, next.path, Unpooled.wrappedBuffer(next.body));
            message.headers()
                    .set("host", address)
                    .set("content-type", "application/json")
                    .setInt("content-length", next.body.length);
            Objects.requireNonNull(channel).writeAndFlush(message);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
            JsonNode answer = HttpBodies.JSON.readTree(new ByteBufInputStream(response.content()));
            Request answered = request;
            request = null;
            if (HttpUtil.isKeepAlive(response)) idle.push(this);
            else context.close();
            if (answered != null) answered.onAnswer.accept(answer);
            dispatch();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void ended() {
            connections--;
            idle.remove(this);
            if (request != null && !closed) request.onAnswer.accept(null);
            dispatch();
        }
    }
}
