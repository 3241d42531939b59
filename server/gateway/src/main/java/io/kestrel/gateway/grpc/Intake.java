package io.kestrel.gateway.grpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.kestrel.gateway.call.Budget;
import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.Transport;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of messages that are still arriving. gRPC gathers each one out of our sight, so without this a few
 * streams that send most of a huge message and then stop would exhaust the node. It runs on the event loop.
 */
final class Intake extends ServerStreamTracer {
    /** It carries no Refused, since other requests on the stream may have been applied. */
    static final Status TOO_MUCH =
            Status.UNAVAILABLE.withDescription("overloaded: too many large messages are arriving at once");

    private static final Status TOO_MANY =
            Status.UNAVAILABLE.withDescription("overloaded: this connection has more than its share of calls open");

    private static final int FREE_BYTES = 16 << 10;
    private static final Context.Key<Intake> CURRENT = Context.key("kestrel-intake");

    private Budget.@Nullable Share share;
    private Budget.@Nullable Share calls;
    private Runnable onExcess = () -> {};
    private long arrivedBytes;
    private long heldBytes;
    private boolean over;

    static Factory factory() {
        return new Factory() {
            @Override
            public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                return new Intake();
            }
        };
    }

    /** Unless a call says otherwise, it is simply closed. */
    static ServerInterceptor closingOnExcess(Transport transport) {
        return new ServerInterceptor() {
            @Override
            public <Q, A> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                Client client = GrpcServer.clientOf(call);
                // A call that never sends its message costs memory too.
                if (!client.calls().tryHold(1)) {
                    call.close(TOO_MANY, new Metadata());
                    return new ServerCall.Listener<>() {};
                }
                current().calls = client.calls();
                current().share = client.arriving();
                current().onExcess(transport.currentLoop(), () -> call.close(TOO_MUCH, new Metadata()));
                return next.startCall(call, headers);
            }
        };
    }

    static Intake current() {
        return CURRENT.get();
    }

    /** {@code abort} runs in a later turn, as gRPC is in the middle of reading. The message may be whole by then. */
    void onExcess(Executor loop, Runnable abort) {
        onExcess = () -> loop.execute(() -> {
            if (over) abort.run();
        });
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(CURRENT, this);
    }

    @Override
    public void inboundWireSize(long bytes) {
        arrivedBytes += bytes;
        if (arrivedBytes <= FREE_BYTES || over || share == null) return;
        // Asked for as a whole each time, so that it counts as the one message that it is.
        release();
        if (share.tryHold(arrivedBytes)) {
            heldBytes = arrivedBytes;
        } else {
            over = true;
            onExcess.run();
        }
    }

    @Override
    public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
        forget();
    }

    @Override
    public void streamClosed(Status status) {
        forget();
        share = null;
        if (calls != null) calls.release(1);
        calls = null;
    }

    private void forget() {
        arrivedBytes = 0;
        over = false;
        release();
    }

    private void release() {
        if (heldBytes > 0 && share != null) share.release(heldBytes);
        heldBytes = 0;
    }
}
