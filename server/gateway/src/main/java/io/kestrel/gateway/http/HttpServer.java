package io.kestrel.gateway.http;

import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Transport;
import io.kestrel.node.api.Administration;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Listens for HTTP. */
public final class HttpServer implements AutoCloseable {
    /** A subscription's query travels in its URL. */
    private static final int LONGEST_URL_BYTES = 256 << 10;

    private static final int LONGEST_HEADERS_BYTES = 32 << 10;
    private static final int IDLE_SECONDS = 300;

    private final Channel listener;

    private HttpServer(Channel listener) {
        this.listener = listener;
    }

    public static HttpServer open(
            InetSocketAddress address,
            Transport transport,
            AccessControl accessControl,
            AdmissionControl admission,
            Administration admin) {
        List<Route> routes = new ArrayList<>(StoreRoutes.all());
        routes.addAll(AdminRoutes.all(admission.store(), admin));
        routes.addAll(new RuleRoutes(admin).all());
        routes.addAll(DcbRoutes.all());
        routes.add(OpenApi.route());
        routes.add(MetricsRoute.of(admission, admin));
        routes.addAll(ProbeRoutes.all(admission.store()));
        routes.addAll(ConsoleRoutes.all());
        Router router = new Router(routes);
        var open = new AccessControl(
                accessControl.preAuthLimiter(),
                null,
                Tokens.notAskedFor(),
                accessControl.sites(),
                accessControl.audit());
        HttpWarmUp.run(transport, channel -> equip(channel, open, admission, router));
        ServerBootstrap server = new ServerBootstrap()
                .group(transport.acceptor(), transport.loops())
                .channelFactory(transport.listeners(accessControl.preAuthLimiter()))
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, Transport.BACKLOG)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        equip(channel, accessControl, admission, router);
                    }
                });
        return new HttpServer(Transport.bind("HTTP", address, () -> {
            ChannelFuture bound = server.bind(address).awaitUninterruptibly();
            if (!bound.isSuccess()) throw new IOException(bound.cause());
            return bound.channel();
        }));
    }

    private static void equip(Channel channel, AccessControl accessControl, AdmissionControl admission, Router router) {
        ServerTls tls = accessControl.tls();
        if (tls != null) channel.pipeline().addLast(tls.http().newHandler(channel.alloc()));
        var limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(LONGEST_URL_BYTES)
                .setMaxHeaderSize(LONGEST_HEADERS_BYTES)
                .setMaxChunkSize(64 << 10);
        var connection = new HttpConnection(channel, accessControl, admission, router);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_SECONDS),
                        new LoadShedder(admission),
                        connection.headMeter(),
                        new HttpServerCodec(limits),
                        connection);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Open connections close with the event loops. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
    }
}
