package io.kestrel.gateway.grpc;

import io.grpc.Context;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TokenState;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.CallErrors;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a call away on its headers, before any of its messages is read. */
final class TokenCheck implements ServerInterceptor {
    private static final String REFLECTION = "grpc.reflection.v1.ServerReflection/ServerReflectionInfo";

    /** Any method that is not listed needs an admin's token, so one that is forgotten is locked. */
    private static final Map<String, Grant> NEEDS = Map.ofEntries(
            // Each append on an Exchange is checked when it arrives.
            Map.entry("kestrel.v1.Store/Exchange", Grant.READ),
            Map.entry("kestrel.v1.Store/Append", Grant.APPEND),
            Map.entry("kestrel.v1.Store/Abandon", Grant.APPEND),
            Map.entry("kestrel.v1.Store/ListRules", Grant.READ),
            Map.entry("kestrel.v1.Store/Read", Grant.READ),
            Map.entry("kestrel.v1.Store/LookUp", Grant.READ),
            Map.entry("kestrel.v1.Store/Scan", Grant.READ),
            Map.entry("kestrel.v1.Store/Subscribe", Grant.READ),
            Map.entry("kestrel.v1.Admin/Status", Grant.READ),
            Map.entry("umadb.v1.DCB/Append", Grant.APPEND),
            Map.entry("umadb.v1.DCB/Read", Grant.READ),
            Map.entry("umadb.v1.DCB/Subscribe", Grant.READ),
            Map.entry("umadb.v1.DCB/Head", Grant.READ),
            Map.entry("umadb.v1.DCB/GetTrackingInfo", Grant.READ),
            Map.entry("grpc.health.v1.Health/Check", Grant.METRICS),
            Map.entry("grpc.health.v1.Health/Watch", Grant.METRICS),
            Map.entry(REFLECTION, Grant.READ));

    private static final Context.Key<Permit> PERMIT = Context.key("kestrel-permit");

    private final AccessControl accessControl;

    TokenCheck(AccessControl accessControl) {
        this.accessControl = accessControl;
    }

    /** Of the call that is being started. */
    static Permit permit() {
        return Objects.requireNonNull(PERMIT.get());
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        String method = call.getMethodDescriptor().getFullMethodName();
        SocketAddress from = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
        Permit permit;
        try {
            TokenState pass = identify(headers, method, from);
            accessControl.preAuthLimiter().admit(call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), from);
            permit = new Permit(pass, NEEDS.getOrDefault(method, Grant.ADMIN), method, from, accessControl.audit())
                    .require();
        } catch (InvalidRequestException | UnavailableException denial) {
            deny(call, denial);
            return new ServerCall.Listener<>() {};
        }

        Context permitted = Context.current().withValue(PERMIT, permit);
        Context before = permitted.attach();
        try {
            ServerCall.Listener<Q> listener = next.startCall(call, headers);
            return method.equals(REFLECTION) ? checkingEachMessage(listener, call, permit) : listener;
        } finally {
            permitted.detach(before);
        }
    }

    private TokenState identify(Metadata headers, String method, @Nullable SocketAddress from) {
        try {
            return accessControl.tokens().identify(headers.get(CallErrors.AUTHORIZATION));
        } catch (InvalidRequestException denial) {
            accessControl.audit().denied(null, method, from, String.valueOf(denial.getMessage()));
            throw denial;
        }
    }

    /** For the one service that is not ours, and so does not look at its permit. */
    private static <Q> ServerCall.Listener<Q> checkingEachMessage(
            ServerCall.Listener<Q> listener, ServerCall<Q, ?> call, Permit permit) {
        return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(listener) {
            private boolean denied;

            @Override
            public void onMessage(Q message) {
                try {
                    permit.require();
                } catch (UnavailableException denial) {
                    denied = true;
                    deny(call, denial);
                    return;
                }
                super.onMessage(message);
            }

            @Override
            public void onHalfClose() {
                if (!denied) super.onHalfClose();
            }
        };
    }

    private static void deny(ServerCall<?, ?> call, RuntimeException denial) {
        StatusRuntimeException status = GrpcServer.toStatus(denial);
        call.close(status.getStatus(), Objects.requireNonNullElseGet(status.getTrailers(), Metadata::new));
    }
}
