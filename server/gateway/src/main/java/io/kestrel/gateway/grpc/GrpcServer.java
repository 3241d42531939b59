package io.kestrel.gateway.grpc;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.call.AdminRejectedException;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.Transport;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Listens for gRPC. */
public final class GrpcServer implements AutoCloseable {
    private static final Attributes.Key<Client> CLIENT = Attributes.Key.create("kestrel-client");
    /** Fixed, because gRPC's self-tuning window costs a ping and its answer for nearly every small message. */
    private static final int WINDOW_BYTES = 2 << 20;

    private static final int CALLS_PER_CONNECTION = 4096;
    private static final long LAST_WRITES_MILLIS = 100;

    /**
     * gRPC logs a stack trace for each client that breaks the protocol, so a stranger could fill the disk. The logger is
     * held here, or its level would be collected with it.
     */
    private static final Logger TRANSPORT_LOG = Logger.getLogger("io.grpc.netty");

    static {
        if (TRANSPORT_LOG.getLevel() == null) TRANSPORT_LOG.setLevel(Level.SEVERE);
    }

    private final Server server;

    private GrpcServer(Server server) {
        this.server = server;
    }

    /** @param guest a service that speaks another store's protocol */
    public static GrpcServer open(
            InetSocketAddress address,
            Transport transport,
            AccessControl accessControl,
            AdmissionControl admission,
            Administration admin,
            ServerServiceDefinition guest) {
        List<ServerServiceDefinition> services = List.of(
                StoreService.bind(admission, transport),
                AdminService.bind(admission, admin),
                HealthService.bind(admission),
                ProtoReflectionServiceV1.newInstance().bindService(),
                guest);
        ServerTls tls = accessControl.tls();
        return new GrpcServer(Transport.bind(
                "gRPC",
                address,
                () -> NettyServerBuilder.forAddress(address)
                        .bossEventLoopGroup(transport.acceptor())
                        .workerEventLoopGroup(transport.loops())
                        .channelFactory(transport.listeners(accessControl.preAuthLimiter()))
                        .sslContext(tls == null ? null : tls.grpc())
                        .withOption(ChannelOption.SO_REUSEADDR, true)
                        .withOption(ChannelOption.SO_BACKLOG, Transport.BACKLOG)
                        .withChildOption(ChannelOption.RECVBUF_ALLOCATOR, readBuffers())
                        .directExecutor()
                        .flowControlWindow(WINDOW_BYTES)
                        .maxInboundMessageSize(Math.min(CallErrors.MAX_MESSAGE_BYTES, HeapLimits.LARGEST_MESSAGE_BYTES))
                        .maxConcurrentCallsPerConnection(CALLS_PER_CONNECTION)
                        .maxConnectionIdle(5, TimeUnit.MINUTES)
                        .keepAliveTime(30, TimeUnit.SECONDS)
                        .keepAliveTimeout(60, TimeUnit.SECONDS)
                        .permitKeepAliveTime(100, TimeUnit.MILLISECONDS)
                        .permitKeepAliveWithoutCalls(true)
                        .addTransportFilter(new ServerTransportFilter() {
                            @Override
                            public Attributes transportReady(Attributes attributes) {
                                return attributes.toBuilder()
                                        .set(CLIENT, admission.newClient())
                                        .build();
                            }
                        })
                        .addStreamTracerFactory(Intake.factory())
                        .intercept(Intake.closingOnExcess(transport))
                        // The last one added runs first.
                        .intercept(new TokenCheck(accessControl))
                        .addServices(services)
                        .build()
                        .start()));
    }

    /** A message that is not yet whole keeps the entire buffer that it came in, and each connection may have one. */
    private static RecvByteBufAllocator readBuffers() {
        return new AdaptiveRecvByteBufAllocator(64, 2 << 10, HeapLimits.PAGE_BYTES / 32);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) server.getListenSockets().getFirst();
    }

    @Override
    public void close() {
        try {
            server.shutdown().awaitTermination(LAST_WRITES_MILLIS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        server.shutdownNow();
    }

    static Client clientOf(ServerCall<?, ?> call) {
        return Objects.requireNonNull(call.getAttributes().get(CLIENT));
    }

    static @Nullable UUID pinnedBy(Metadata headers) {
        return FromWire.uuid(
                CallErrors.HISTORY.name(), Objects.requireNonNullElse(headers.get(CallErrors.HISTORY), ""));
    }

    static StatusRuntimeException toStatus(RuntimeException failure) {
        if (failure instanceof AdminRejectedException) {
            return Status.FAILED_PRECONDITION
                    .withDescription(failure.getMessage())
                    .asRuntimeException();
        }
        RuntimeException reason = AdmissionControl.explain(failure);
        return reason instanceof InvalidRequestException invalid
                ? CallErrors.toStatus(invalid)
                : CallErrors.toStatus((UnavailableException) reason);
    }
}
