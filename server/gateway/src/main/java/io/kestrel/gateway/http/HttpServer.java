package io.kestrel.gateway.http;

import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.Transport;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.node.api.Administration;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Listens for HTTP. */
public final class HttpServer implements AutoCloseable {
    /** A subscription's query travels in its URL. */
    private static final int LONGEST_URL_BYTES = 256 << 10;

    private static final int LONGEST_HEADERS_BYTES = 32 << 10;
    private static final int IDLE_SECONDS = 300;
    /** What a socket has not taken is charged only once the connection is unwritable, so that must be soon. */
    private static final WriteBufferWaterMark UNCHARGED_WRITES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    private final Channel listener;

    private HttpServer(Channel listener) {
        this.listener = listener;
    }

    public static HttpServer open(
            InetSocketAddress address,
            Transport transport,
            AccessControl accessControl,
            AdmissionControl admission,
            Administration admin,
            ViewReports views) {
        List<Route> routes = new ArrayList<>(StoreRoutes.all());
        routes.addAll(AdminRoutes.all(admin));
        routes.addAll(new RuleRoutes(admin).all());
        routes.addAll(new PoolRoutes(admin).all());
        routes.addAll(new FollowUpRoutes(admin).all());
        routes.addAll(ConsumerRoutes.all());
        routes.addAll(DcbRoutes.all());
        routes.add(OpenApi.route());
        routes.add(ViewRoutes.list(admission.store(), views));
        routes.add(MetricsRoute.of(admission, admin, views));
        routes.addAll(ProbeRoutes.all(admission.store(), accessControl.tokens()));
        routes.addAll(ConsoleRoutes.all());
        Router router = new Router(routes);
        var open = new AccessControl(
                accessControl.preAuthLimiter(),
                null,
                Tokens.notAskedFor(),
                accessControl.sites(),
                accessControl.audit());
        HttpWarmUp.run(transport, channel -> initChannel(channel, open, admission, router));
        return new HttpServer(transport.listen(
                "HTTP",
                address,
                accessControl.preAuthLimiter(),
                channel -> initChannel(channel, accessControl, admission, router)));
    }

    static void initChannel(Channel channel, AccessControl accessControl, AdmissionControl admission, Router router) {
        channel.config().setWriteBufferWaterMark(UNCHARGED_WRITES);
        ServerTls tls = accessControl.tls();
        Client client = admission.newClient();
        if (tls != null) client.secure(channel, tls.http());
        var connection = new HttpConnection(channel, client, accessControl, admission, router);
        HeadMeter meter = connection.headMeter();
        var limits = new HttpDecoderConfig()
                .setHeadersFactory(meter.counting(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(meter.counting(DefaultHttpHeadersFactory.trailersFactory()))
                .setMaxInitialLineLength(LONGEST_URL_BYTES)
                .setMaxHeaderSize(LONGEST_HEADERS_BYTES)
                .setMaxChunkSize(64 << 10);
        channel.pipeline()
                .addLast(
                        client,
                        new IdleStateHandler(0, 0, IDLE_SECONDS),
                        meter,
                        new RequestDecoder(limits, client),
                        new ResponseEncoder(connection::answersHead),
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
