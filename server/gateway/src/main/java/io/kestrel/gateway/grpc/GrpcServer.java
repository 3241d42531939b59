package io.kestrel.gateway.grpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.call.AdminRejectedException;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.Transport;
import io.kestrel.gateway.call.VitalCalls;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.loop.ReadBuffers;
import io.kestrel.protocol.loop.SpareBuffer;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Listens for gRPC, and begins each call. */
public final class GrpcServer implements AutoCloseable {
    @SuppressWarnings("StaticAssignmentOfThrowable") // It is a status with its trailers, and is never thrown.
    static final StatusRuntimeException OK = Status.OK.asRuntimeException();

    /** A call that never sends its message costs memory too. */
    private static final int CALL_BYTES = 2 << 10;

    /** With less, a few small reads would shrink the buffer, and the next append would take several system calls. */
    private static final int LEAST_READ_BYTES = 2 << 10;

    /** Not for TLS, which would keep it for half a record where no account sees that. */
    private static final SpareBuffer SPARE = new SpareBuffer(8 << 10);

    private static final long LAST_WRITES_MILLIS = 100;

    private final AdmissionControl admission;
    private final TokenCheck tokens;
    private final Map<String, Service.Method> methods = new HashMap<>();
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Channel listener;

    /** @param guest a service that speaks another store's protocol */
    public static GrpcServer open(
            InetSocketAddress address,
            Transport transport,
            AccessControl accessControl,
            AdmissionControl admission,
            Administration admin,
            ViewReports views,
            Service guest) {
        List<Service> services = new ArrayList<>(List.of(
                StoreService.bind(admission, views),
                AdminService.bind(admission, admin),
                ConsumerService.bind(admission),
                HealthService.bind(admission),
                guest));
        services.add(ReflectionService.bind(admission, services));
        return new GrpcServer(address, transport, accessControl, admission, services);
    }

    private GrpcServer(
            InetSocketAddress address,
            Transport transport,
            AccessControl accessControl,
            AdmissionControl admission,
            List<Service> services) {
        this.admission = admission;
        this.tokens = new TokenCheck(accessControl, admission);
        services.forEach(service -> methods.putAll(service.methods()));
        this.listener = transport.listen(
                "gRPC", address, accessControl.preAuthLimiter(), channel -> initChannel(channel, accessControl.tls()));
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Http2Connection.GO_AWAY));
        connections.newCloseFuture().awaitUninterruptibly(LAST_WRITES_MILLIS);
        connections.close();
    }

    private void initChannel(Channel channel, @Nullable ServerTls tls) {
        // A frame that is not yet whole keeps the entire buffer that it came in, and each connection may have one.
        int mostReadBytes = HeapLimits.PAGE_BYTES / 32;
        channel.config()
                .setRecvByteBufAllocator(
                        tls == null
                                ? new ReadBuffers(SPARE, mostReadBytes)
                                : new AdaptiveRecvByteBufAllocator(LEAST_READ_BYTES, LEAST_READ_BYTES, mostReadBytes));
        Client client = admission.newClient();
        client.speaksHttp2();
        if (tls != null) client.secure(channel, tls.grpc());
        channel.pipeline().addLast(client, new Http2Connection(channel, client, this::onCall));
        connections.add(channel);
    }

    private void onCall(GrpcStream stream, Http2Headers headers) {
        Charge charge = null;
        try {
            if (headers instanceof HeadersDecoder.Refused refused)
                throw InvalidRequestException.malformed("headers", refused.reason);
            String name = EarlierNames.toCurrent(GrpcHeaders.method(headers));
            Service.Method method = methods.get(name);
            String encoding = GrpcHeaders.encoding(headers);
            if (!GrpcHeaders.isGrpc(headers))
                throw unimplemented("this port speaks gRPC; JSON is on the node's other port");
            if (method == null) throw unimplemented("no such method; use this server's .proto files");
            if (name.equals(HealthService.CHECK) && GrpcHeaders.authorization(headers) == null) {
                HealthService.answerProbe(admission.store(), stream);
                return;
            }
            Permit permit = tokens.check(name, GrpcHeaders.authorization(headers), stream.connection());
            permit.require();
            if (!encoding.equals("identity") && !encoding.equals("gzip"))
                throw unimplemented("compress with gzip, or not at all");
            MemoryAccount.Share share = stream.client().requests(VitalCalls.include(name));
            charge = share.tryCharge(CALL_BYTES);
            if (charge == null) {
                // A client that gets no status sends no confirmation either.
                if (VitalCalls.include(name)) VitalCalls.reportUnheardWorker(admission, permit.token());
                throw AdmissionControl.overloaded();
            }
            stream.start(method.start(stream, headers, permit), charge, share, encoding.equals("gzip"));
        } catch (StatusRuntimeException e) {
            stream.abort(e);
        } catch (InvalidRequestException | UnavailableException e) {
            if (charge != null) charge.release();
            admission.countIfShed(e);
            stream.abort(toStatus(e));
        }
    }

    private static StatusRuntimeException unimplemented(String why) {
        return Status.UNIMPLEMENTED.withDescription(why).asRuntimeException();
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
