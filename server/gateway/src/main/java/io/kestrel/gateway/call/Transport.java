package io.kestrel.gateway.call;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.gateway.access.PreAuthLimiter;
import io.kestrel.model.StartupException;
import io.kestrel.protocol.loop.NappingIo;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event loops of one server: epoll where its native library loads, and NIO elsewhere. */
public final class Transport implements AutoCloseable {
    /** All application servers reconnect at once after a failure. */
    private static final int BACKLOG = 4096;

    /** A request cannot be answered while its connection waits to be accepted, and a busy loop takes few turns. */
    private static final int ACCEPTS_PER_TURN = 128;

    private static final Duration BIND_TIMEOUT = Duration.ofSeconds(2);
    private static final long BIND_RETRY_NANOS = 50_000_000;

    private final boolean epoll = Epoll.isAvailable();
    private final EventLoopGroup loops;
    /** Connections come by the thousand, and must not wait for a turn of a busy loop. */
    private final EventLoopGroup acceptor;

    public Transport(String name, int threads) {
        this(name, threads, null);
    }

    /** Other loops, with the same thread to accept connections. */
    public Transport sibling(String name, int threads) {
        return new Transport(name, threads, acceptor);
    }

    private Transport(String name, int threads, @Nullable EventLoopGroup sharedAcceptor) {
        IoHandlerFactory io = epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        loops = new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), NappingIo.around(io));
        acceptor = sharedAcceptor != null
                ? sharedAcceptor
                : new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name + "-acceptor", true), io);
    }

    public EventLoopGroup loops() {
        return loops;
    }

    /** Listeners whose new connections all pass through the {@code PreAuthLimiter}. */
    private ChannelFactory<ServerChannel> listeners(PreAuthLimiter preAuthLimiter) {
        return () -> {
            ServerChannel listener = epoll ? new EpollServerSocketChannel() : new NioServerSocketChannel();
            listener.config()
                    .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                    .maxMessagesPerRead(ACCEPTS_PER_TURN);
            listener.pipeline().addLast(preAuthLimiter);
            return listener;
        };
    }

    /** As many again may wait to authenticate, and the log and the index must still be able to open their files. */
    public static int mostConnections() {
        long files = PeerNetwork.mostOpenFiles();
        return Math.clamp(
                Math.min(files / 3, Runtime.getRuntime().maxMemory() / PreAuthLimiter.CONNECTION_BYTES), 16, 100_000);
    }

    /** How long ago the connection's latest bytes reached this machine, or zero if the kernel does not tell. */
    public static Duration sinceArrival(Channel connection) {
        try {
            return connection instanceof EpollSocketChannel socket
                    ? Duration.ofMillis(socket.tcpInfo().lastDataRecv())
                    : Duration.ZERO;
        } catch (ChannelException closed) {
            return Duration.ZERO;
        }
    }

    /** Opens and closes a socket that connects to nothing. Call it on one of the loops. */
    public void warmUpSocket(EventLoop loop) {
        Channel unused = epoll ? new EpollSocketChannel() : new NioSocketChannel();
        loop.register(unused);
        sinceArrival(unused);
        unused.close();
    }

    /** Tries for a moment, because a process that was just killed may still hold the port. */
    public Channel listen(
            String protocol, InetSocketAddress address, PreAuthLimiter preAuthLimiter, Consumer<Channel> initializer) {
        String flag = "--" + protocol.toLowerCase(Locale.ROOT);
        if (address.isUnresolved()) {
            throw new StartupException("The host %s is unknown. Correct %s.".formatted(address.getHostString(), flag));
        }
        ServerBootstrap server = new ServerBootstrap()
                .group(acceptor, loops)
                .channelFactory(listeners(preAuthLimiter))
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializer.accept(channel);
                    }
                });
        long deadlineNanos = System.nanoTime() + BIND_TIMEOUT.toNanos();
        while (true) {
            ChannelFuture bound = server.bind(address).awaitUninterruptibly();
            if (bound.isSuccess()) return bound.channel();
            if (deadlineNanos - System.nanoTime() <= 0) {
                throw new StartupException(
                        "Cannot listen for %s on %s:%d (%s). If the port is in use, stop the program that holds it; or choose another address with %s."
                                .formatted(
                                        protocol,
                                        address.getHostString(),
                                        address.getPort(),
                                        bound.cause().getMessage(),
                                        flag),
                        bound.cause());
            }
            LockSupport.parkNanos(BIND_RETRY_NANOS);
        }
    }

    @Override
    public void close() {
        acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
