package io.kestrel.gateway;

import io.kestrel.gateway.access.Entrance;
import io.kestrel.gateway.access.Lobby;
import io.kestrel.gateway.door.Desk;
import io.kestrel.gateway.door.Transport;
import io.kestrel.gateway.grpc.GrpcDoor;
import io.kestrel.gateway.http.HttpDoor;
import io.kestrel.gateway.umadb.UmaService;
import io.kestrel.node.Administration;
import io.kestrel.node.EventStore;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A node's two front doors, gRPC and HTTP. They decode requests, check their limits, and pass them to the store. */
public final class Gateway implements AutoCloseable {
    private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(1);

    private final List<Transport> transports;
    private final Desk desk;
    private final GrpcDoor grpc;
    private final HttpDoor http;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Gateway(List<Transport> transports, Desk desk, GrpcDoor grpc, HttpDoor http) {
        this.transports = transports;
        this.desk = desk;
        this.grpc = grpc;
        this.http = http;
    }

    /** @throws StartupException if a port is taken */
    public static Gateway start(EventStore store, Administration administration, GatewayOptions options) {
        // Apart, so that an HTTP request and its deadline never wait behind the backlog of a gRPC stream.
        var grpcLoops = new Transport("kestrel-gateway", options.eventLoops());
        var httpLoops = new Transport("kestrel-http", options.httpLoops());
        var transports = List.of(grpcLoops, httpLoops);
        var desk = new Desk(store, options.bytesInFlight());
        var entrance = new Entrance(
                new Lobby(Transport.mostConnections(), options.bytesInFlight()), options.tls(), options.tokens());
        GrpcDoor grpc = null;
        try {
            grpc = GrpcDoor.open(options.grpc(), grpcLoops, entrance, desk, administration, UmaService.bind(desk));
            return new Gateway(
                    transports, desk, grpc, HttpDoor.open(options.http(), httpLoops, entrance, desk, administration));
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

    /** What arriving and unanswered requests and unwritten answers hold now. */
    public long bytesInFlight() {
        return desk.bytesInFlight();
    }

    /** Refuses new requests, gives those in flight a second to be answered, and closes every connection. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) return;
        desk.drain(DRAIN_PATIENCE);
        http.close();
        grpc.close();
        transports.forEach(Transport::close);
    }
}
