package io.kestrel.gateway.grpc;

import io.grpc.Status;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.node.api.EventStore;
import io.kestrel.protocol.direct.Encoded;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** {@code grpc.health.v1.Health}, for load balancers: a node is serving while it is ready and has a leader, whatever service is named. */
final class HealthService {
    static final String CHECK = HealthGrpc.getCheckMethod().getFullMethodName();

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(200);

    private final EventStore store;

    private HealthService(EventStore store) {
        this.store = store;
    }

    static Service bind(AdmissionControl admission) {
        var health = new HealthService(admission.store());
        return new Service(HealthGrpc.getServiceDescriptor(), admission, GrpcServer::toStatus)
                .unary(HealthGrpc.getCheckMethod(), (_, _) -> health.now())
                .streaming(HealthGrpc.getWatchMethod(), (_, call, out) -> health.watch(call, out));
    }

    /**
     * Balancers and Kubernetes can send no token. Such a check is answered on its headers, so it holds no memory, and waits in no
     * queue in an overload.
     */
    static void answerProbe(EventStore store, GrpcStream stream) {
        byte[] answer = new HealthService(store).now().toByteArray();
        stream.send(new Encoded(answer, answer.length));
        stream.abort(
                stream.heldBytes() == 0
                        ? GrpcServer.OK
                        : Status.UNAVAILABLE
                                .withDescription("this connection has no room for the answer")
                                .asRuntimeException());
    }

    private HealthCheckResponse now() {
        return HealthCheckResponse.newBuilder()
                .setStatus(store.ping().servesEveryCall() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING)
                .build();
    }

    private void watch(Call call, Consumer<HealthCheckResponse> out) {
        var told = new AtomicReference<HealthCheckResponse>();
        call.repeat(WATCH_INTERVAL, () -> {
            HealthCheckResponse current = now();
            if (!current.equals(told.getAndSet(current))) out.accept(current);
        });
    }
}
