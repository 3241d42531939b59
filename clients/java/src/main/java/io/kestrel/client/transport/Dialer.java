package io.kestrel.client.transport;

import io.kestrel.model.HostAddress;
import io.kestrel.protocol.loop.ReadBuffers;
import io.kestrel.protocol.loop.SpareBuffer;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes connections to one address, on one event loop. Its name is looked up anew for each. A connection is seldom replaced unless it
 * has failed, so the host of the last one is tried last.
 */
public final class Dialer {
    /** Looking up a name blocks. */
    private static final Executor LOOK_UPS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("kestrel-names", true));

    /** Time for three SYNs. Until an attempt ends, the name is not looked up again. */
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

    private static final int READ_BYTES = 128 << 10;
    private static final SpareBuffer SPARE = new SpareBuffer(READ_BYTES);

    final EventLoop loop;
    private final Class<? extends Channel> socketType;
    private final @Nullable SslContext tls;
    private final String address;
    private final String host;
    /** The host, unless one of its IP addresses is wanted. */
    private final String target;

    private final int port;
    private boolean resolvedBefore;
    private boolean hasSeveralHosts;
    private @Nullable InetAddress lastReached;

    /** @param to a {@link HostAddress} */
    public Dialer(EventLoop loop, Class<? extends Channel> socketType, @Nullable SslContext tls, String to) {
        this.loop = loop;
        this.socketType = socketType;
        this.tls = tls;
        HostAddress wanted = HostAddress.parse(to);
        this.address = wanted.address();
        int colon = address.lastIndexOf(':');
        host = address.startsWith("[") ? address.substring(1, colon - 1) : address.substring(0, colon);
        port = Integer.parseInt(address.substring(colon + 1));
        target = Objects.requireNonNullElse(wanted.ip(), host);
    }

    /** Returns at once. Calls wait in the connection until it is up, and fail with it. */
    public Connection dial() {
        Connection connection = new Connection(tls == null ? "http" : "https", address);
        resolve(hosts -> race(connection, hosts), connection::fail);
        return connection;
    }

    /** Gives a {@link HostAddress} for each host of a name that has several, and otherwise none. It does so later, on the loop. */
    public void listHostsIfSeveral(Consumer<List<String>> then) {
        resolve(
                found -> {
                    List<String> hosts = found.stream()
                            .map(ip -> new HostAddress(address, ip.getHostAddress()).toString())
                            .distinct()
                            .toList();
                    then.accept(hosts.size() > 1 ? hosts : List.of());
                },
                unknown -> then.accept(List.of()));
    }

    private void resolve(Consumer<List<InetAddress>> found, Consumer<UnknownHostException> unknown) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target);
        boolean afresh = resolvedBefore;
        resolvedBefore = true;
        if (literal != null) later(() -> found.accept(List.of(literal)));
        else LOOK_UPS.execute(() -> lookUp(afresh, found, unknown));
    }

    /** Whether the next connection may reach another node than the last. */
    public boolean hasSeveralHosts() {
        return hasSeveralHosts;
    }

    private void lookUp(boolean afresh, Consumer<List<InetAddress>> found, Consumer<UnknownHostException> unknown) {
        try {
            HostName name = new HostName(target);
            List<InetAddress> hosts = afresh ? name.lookUpAfresh() : name.lookUp();
            later(() -> found.accept(hosts));
        } catch (UnknownHostException e) {
            later(() -> unknown.accept(e));
        }
    }

    void later(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException closed) {
            // The runtime has closed, and its connections before it.
        }
    }

    private void race(Connection connection, List<InetAddress> hosts) {
        hasSeveralHosts = hosts.size() > 1;
        List<InetAddress> inTurn = new ArrayList<>(hosts);
        Collections.rotate(inTurn, -(inTurn.indexOf(lastReached) + 1));
        new ConnectRace(this, connection, inTurn).start();
    }

    void reached(InetAddress winner) {
        lastReached = winner;
    }

    ChannelFuture connect(InetAddress to, FrameReader reader) {
        return bootstrap(reader).connect(new InetSocketAddress(to, port));
    }

    private Bootstrap bootstrap(FrameReader reader) {
        return new Bootstrap()
                .group(loop)
                .channel(socketType)
                .disableResolver()
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new ReadBuffers(SPARE, READ_BYTES))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                // Our end may be given the port of a node on this machine that is down, and must not keep it out.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) channel.pipeline().addLast(tls.newHandler(channel.alloc(), host, port));
                        channel.pipeline().addLast(reader);
                    }
                });
    }
}
