package io.kestrel.gateway.grpc;

import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TokenState;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.VitalCalls;
import io.kestrel.model.InvalidRequestException;
import java.net.SocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a call away on its headers, before any of its messages is read. */
final class TokenCheck {

    /** Any method that is not listed needs an admin's token, so one that is forgotten is locked. */
    private static final Map<String, Grant> NEEDS = Map.ofEntries(
            // Each append on an Exchange is checked when it arrives.
            Map.entry("kestrel.v1.Store/Exchange", Grant.READ),
            Map.entry("kestrel.v1.Store/Append", Grant.APPEND),
            Map.entry("kestrel.v1.Store/Abandon", Grant.APPEND),
            Map.entry("kestrel.v1.Store/ListRules", Grant.READ),
            Map.entry("kestrel.v1.Store/Balances", Grant.READ),
            Map.entry("kestrel.v1.Store/Read", Grant.READ),
            Map.entry("kestrel.v1.Store/LookUp", Grant.READ),
            Map.entry("kestrel.v1.Store/Scan", Grant.READ),
            Map.entry("kestrel.v1.Store/Subscribe", Grant.READ),
            Map.entry("kestrel.v1.Store/ReportView", Grant.READ),
            Map.entry("kestrel.v1.Consumers/List", Grant.READ),
            Map.entry("kestrel.v1.Consumers/ListParked", Grant.READ),
            Map.entry("kestrel.v1.Consumers/Receive", Grant.APPEND),
            Map.entry("kestrel.v1.Consumers/Confirm", Grant.APPEND),
            Map.entry("kestrel.v1.Consumers/Ack", Grant.APPEND),
            Map.entry("kestrel.v1.Consumers/Nack", Grant.APPEND),
            Map.entry("kestrel.v1.Consumers/Put", Grant.RULES),
            Map.entry("kestrel.v1.Consumers/Delete", Grant.RULES),
            Map.entry("kestrel.v1.Consumers/Replay", Grant.RULES),
            Map.entry("kestrel.v1.Consumers/Discard", Grant.RULES),
            Map.entry("kestrel.v1.Admin/ChangeRule", Grant.RULES),
            Map.entry("kestrel.v1.Admin/ChangePool", Grant.RULES),
            Map.entry("kestrel.v1.Admin/GetPool", Grant.READ),
            Map.entry("kestrel.v1.Admin/CheckRule", Grant.RULES),
            Map.entry("kestrel.v1.Admin/ListDeclinedFollowUps", Grant.READ),
            Map.entry("kestrel.v1.Admin/RetryFollowUp", Grant.RULES),
            Map.entry("kestrel.v1.Admin/DismissFollowUp", Grant.RULES),
            Map.entry("kestrel.v1.Admin/Status", Grant.READ),
            Map.entry("kestrel.v1.Admin/Top", Grant.READ),
            Map.entry("umadb.v1.DCB/Append", Grant.APPEND),
            Map.entry("umadb.v1.DCB/Read", Grant.READ),
            Map.entry("umadb.v1.DCB/Subscribe", Grant.READ),
            Map.entry("umadb.v1.DCB/Head", Grant.READ),
            Map.entry("umadb.v1.DCB/GetServerInfo", Grant.READ),
            Map.entry("umadb.v1.DCB/GetTrackingInfo", Grant.READ),
            Map.entry("grpc.health.v1.Health/Check", Grant.METRICS),
            Map.entry("grpc.health.v1.Health/Watch", Grant.METRICS),
            Map.entry("grpc.reflection.v1.ServerReflection/ServerReflectionInfo", Grant.READ));

    private final AccessControl accessControl;
    private final AdmissionControl admission;

    TokenCheck(AccessControl accessControl, AdmissionControl admission) {
        this.accessControl = accessControl;
        this.admission = admission;
    }

    Permit check(String method, @Nullable String authorization, Http2Connection connection) {
        SocketAddress from = connection.channel.remoteAddress();
        TokenState token = identify(authorization, method, from);
        if (!connection.client.identify(token)) {
            // It stays a stranger, since it may never read this.
            connection.goAway();
            if (VitalCalls.include(method)) VitalCalls.reportUnheardWorker(admission, token);
            throw AdmissionControl.overloaded();
        }
        accessControl.preAuthLimiter().admit(connection.channel);
        return new Permit(token, NEEDS.getOrDefault(method, Grant.ADMIN), method, from, accessControl.audit());
    }

    private TokenState identify(@Nullable String authorization, String method, @Nullable SocketAddress from) {
        try {
            return accessControl.tokens().identify(authorization);
        } catch (InvalidRequestException denial) {
            accessControl.audit().denied(null, method, from, String.valueOf(denial.getMessage()));
            throw denial;
        }
    }
}
