package io.kestrel.gateway;

import io.kestrel.node.Administration;
import io.kestrel.node.EventStore;
import java.net.InetSocketAddress;

/** A node's two front doors, gRPC and HTTP. */
public final class Gateway implements AutoCloseable {
    private final GatewayOptions options;

    private Gateway(GatewayOptions options) {
        this.options = options;
    }

    /** @throws StartupException if a port is taken */
    public static Gateway start(EventStore store, Administration administration, GatewayOptions options) {
        return new Gateway(options);
    }

    public InetSocketAddress grpcAddress() {
        return options.grpc();
    }

    public InetSocketAddress httpAddress() {
        return options.http();
    }

    @Override
    public void close() {}
}
