package io.kestrel.gateway;

import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.AuditLog;
import io.kestrel.gateway.access.PreAuthLimiter;
import io.kestrel.gateway.access.SiteCheck;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Transport;
import io.kestrel.gateway.grpc.GrpcServer;
import io.kestrel.gateway.http.HttpServer;
import io.kestrel.gateway.umadb.UmaService;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.EventStore;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A node's two servers, gRPC and HTTP. They decode requests, check their limits, and pass them to the store. */
public final class Gateway implements AutoCloseable {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

    private final List<Transport> transports;
    private final AdmissionControl admission;
    private final PreAuthLimiter strangers;
    private final GrpcServer grpc;
    private final HttpServer http;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Gateway(
            List<Transport> transports,
            AdmissionControl admission,
            PreAuthLimiter strangers,
            GrpcServer grpc,
            HttpServer http) {
        this.transports = transports;
        this.admission = admission;
        this.strangers = strangers;
        this.grpc = grpc;
        this.http = http;
    }

    /** @throws StartupException if a port is taken */
    public static Gateway start(EventStore store, Administration administration, GatewayOptions options) {
        // Apart, so that an HTTP request and its deadline never wait behind the backlog of a gRPC stream.
        var grpcLoops = new Transport("kestrel-gateway", options.eventLoops());
        var httpLoops = grpcLoops.sibling("kestrel-http", options.httpLoops());
        var transports = List.of(grpcLoops, httpLoops);
        var admission = new AdmissionControl(store, options.forgottenHistory());
        var accessControl = new AccessControl(
                new PreAuthLimiter(Transport.mostConnections(), store.memory().totalBytes() / 3),
                options.tls(),
                options.tokens(),
                new SiteCheck(options.hostNames(), options.tokens()),
                new AuditLog());
        var views = ViewReports.on(store);
        GrpcServer grpc = null;
        try {
            grpc = GrpcServer.open(
                    options.grpc(),
                    grpcLoops,
                    accessControl,
                    admission,
                    administration,
                    views,
                    UmaService.bind(admission));
            return new Gateway(
                    transports,
                    admission,
                    accessControl.preAuthLimiter(),
                    grpc,
                    HttpServer.open(options.http(), httpLoops, accessControl, admission, administration, views));
        } catch (RuntimeException e) {
            if (grpc != null) grpc.close();
            transports.forEach(Transport::close);
            throw e;
        }
    }

    public InetSocketAddress grpcAddress() {
        return grpc.address();
    }

    public InetSocketAddress httpAddress() {
        return http.address();
    }

    /** What connections, requests and unwritten answers hold now. */
    public long bytesInFlight() {
        return admission.bytesInFlight();
    }

    /** The same, with what is charged apart: unfinished frames, and connections that have shown no token yet. */
    public long chargedBytes() {
        return admission.bytesInFlight() + admission.bufferBytes() + strangers.chargedBytes();
    }

    /** Refuses new requests, gives those in flight a second to be answered, and closes every connection. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) return;
        admission.drain(DRAIN_TIMEOUT);
        http.close();
        grpc.close();
        transports.forEach(Transport::close);
    }
}
