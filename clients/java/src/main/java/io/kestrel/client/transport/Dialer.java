package io.kestrel.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Makes connections to one address. Its name is looked up anew for each, and its hosts are tried in turn. */
public final class Dialer {
    /** Looking up a name blocks. */
    private static final Executor LOOK_UPS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("kestrel-names", true));

    private static final class ReadBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator pool) {
                    return SpareBuffer.FOR_READING.take(pool, guess());
                }

                @Override
                public int guess() {
                    return SpareBuffer.BYTES;
                }
            };
        }
    }

    private final EventLoop loop;
    private final Class<? extends Channel> socketType;
    private final @Nullable SslContext tls;
    private final String address;
    private final String host;
    private final int port;

    /** @param address {@code host:port} */
    public Dialer(EventLoop loop, Class<? extends Channel> socketType, @Nullable SslContext tls, String address) {
        this.loop = loop;
        this.socketType = socketType;
        this.tls = tls;
        this.address = address;
        int colon = address.lastIndexOf(':');
        host = address.startsWith("[") ? address.substring(1, colon - 1) : address.substring(0, colon);
        port = Integer.parseInt(address.substring(colon + 1));
    }

    /** Returns at once. Calls wait in the connection until it is up, and fail with it. */
    public Connection dial() {
        Connection connection = new Connection(tls == null ? "http" : "https", address);
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) later(() -> connect(connection, List.of(literal)));
        else LOOK_UPS.execute(() -> lookUp(connection));
        return connection;
    }

    private void lookUp(Connection connection) {
        try {
            List<InetAddress> hosts = List.of(InetAddress.getAllByName(host));
            later(() -> connect(connection, hosts));
        } catch (UnknownHostException e) {
            later(() -> connection.fail(e));
        }
    }

    private void later(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException closed) {
            // The runtime has closed, and its connections before it.
        }
    }

    private void connect(Connection connection, List<InetAddress> hosts) {
        if (connection.isClosed()) return;
        ChannelFuture attempt;
        try {
            attempt = bootstrap(connection).connect(new InetSocketAddress(hosts.get(0), port));
        } catch (IllegalArgumentException badPort) {
            connection.fail(badPort);
            return;
        }
        attempt.addListener(done -> {
            // If no socket could be made at all, Netty says so on a thread of its own.
            if (done.isSuccess()) return;
            if (hosts.size() > 1) later(() -> connect(connection, hosts.subList(1, hosts.size())));
            else later(() -> connection.fail(done.cause()));
        });
    }

    private Bootstrap bootstrap(Connection connection) {
        return new Bootstrap()
                .group(loop)
                .channel(socketType)
                .disableResolver()
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new ReadBuffers())
                .option(ChannelOption.SO_KEEPALIVE, true)
                // Our end may be given the port of a node on this machine that is down, and must not keep it out.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        connection.dialing(channel);
                        if (tls != null) channel.pipeline().addLast(tls.newHandler(channel.alloc(), host, port));
                        channel.pipeline().addLast(new FrameReader(connection));
                    }
                });
    }
}
