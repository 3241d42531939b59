package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.kestrel.model.Append;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** No gRPC client can stop in the middle of a message, so this one speaks HTTP/2 itself. */
class UnfinishedMessagesTest extends GatewayTest {
    private static final int SENT_BYTES = 6 << 20;
    private static final int STREAMS = 12;

    private final List<String> statuses = new CopyOnWriteArrayList<>();

    @Test
    void streamsThatNeverFinishAHugeMessageCannotFillTheNode() {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            Channel connection = connectHttp2(loop);
            for (int i = 0; i < STREAMS; i++) beginAHugeMessage(connection, i % 2 == 0 ? "Exchange" : "Append");

            long fit = BUDGET_BYTES / 2 / SENT_BYTES;
            await("the excess streams to be closed", () -> statuses.size() >= STREAMS - fit);
            assertThat(statuses).containsOnly(Integer.toString(Status.Code.UNAVAILABLE.value()));
            assertThat(StoreGrpc.newBlockingStub(connect())
                            .append(ToWire.append(Append.of(MEGABYTE)))
                            .hasCommitted())
                    .isTrue();
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private Channel connectHttp2(EventLoopGroup loop) {
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        Http2FrameCodecBuilder.forClient().build(),
                                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                    }
                })
                .connect(gateway.grpcAddress())
                .syncUninterruptibly()
                .channel();
    }

    private void beginAHugeMessage(Channel connection, String method) {
        Channel stream = new Http2StreamChannelBootstrap(connection)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object frame) {
                        if (frame instanceof Http2HeadersFrame trailers && trailers.isEndStream()) {
                            statuses.add(String.valueOf(trailers.headers().get("grpc-status")));
                        }
                        ReferenceCountUtil.release(frame);
                    }
                })
                .open()
                .syncUninterruptibly()
                .getNow();
        stream.write(new DefaultHttp2HeadersFrame(new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("node")
                .path("/kestrel.v1.Store/" + method)
                .set("content-type", "application/grpc")
                .set("te", "trailers")));
        stream.writeAndFlush(new DefaultHttp2DataFrame(
                Unpooled.buffer().writeByte(0).writeInt(SENT_BYTES + 1).writeZero(SENT_BYTES)));
    }
}
