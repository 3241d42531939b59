package io.kestrel.protocol.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NappingIoTest {
    private final AtomicInteger naps = new AtomicInteger();
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(
            1, executor -> new NappingIo(executor, NioIoHandler.newFactory(), this::nap));
    private final List<Socket> callers = new ArrayList<>();
    private final Channel echo = new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new Echo());
                }
            })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();

    @AfterEach
    void close() throws IOException {
        for (Socket caller : callers) caller.close();
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aLoneCallerNeverWaitsForATickHoweverFastItCalls() throws IOException {
        Socket caller = connect();

        for (int i = 0; i < 2000; i++) call(caller);

        assertThat(naps).hasValue(0);
    }

    @Test
    void aCrowdStartsTicksAndALoneCallerDoesNotKeepThemGoing() throws IOException {
        for (int i = 0; i < 32; i++) call(connect());
        var held = new CompletableFuture<Void>();
        var allHaveCalled = new CompletableFuture<Void>();
        loop.execute(() -> {
            held.complete(null);
            allHaveCalled.join();
        });
        held.join();
        for (Socket caller : callers) caller.getOutputStream().write(7);
        allHaveCalled.complete(null);
        for (Socket caller : callers) assertThat(caller.getInputStream().read()).isEqualTo(7);

        for (int i = 0; i < 1000; i++) call(callers.get(0));

        assertThat(naps).hasValueBetween(1, 16);
    }

    private void nap(long nanos) {
        naps.incrementAndGet();
        LockSupport.parkNanos(nanos);
    }

    private Socket connect() throws IOException {
        var caller = new Socket();
        callers.add(caller);
        caller.setTcpNoDelay(true);
        caller.connect(echo.localAddress());
        return caller;
    }

    private static void call(Socket caller) throws IOException {
        caller.getOutputStream().write(7);
        assertThat(caller.getInputStream().read()).isEqualTo(7);
    }

    /** Netty asks for a wake-up for each of these tasks, although the loop itself adds them. */
    private static final class Echo extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var loop = (SingleThreadEventLoop) context.channel().eventLoop();
            loop.executeAfterEventLoopIteration(() -> context.write(message));
            loop.executeAfterEventLoopIteration(context::flush);
        }
    }
}
