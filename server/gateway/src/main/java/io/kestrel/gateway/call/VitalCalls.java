package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.TokenState;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The calls by which a client learns that a node lives, and the leader that a worker does. They are free of a token's rate, are never shed,
 * and have a reserve of memory that no other call can fill.
 */
public final class VitalCalls {
    private static final Set<String> PROBES = Set.of("kestrel.v1.Admin/Status", "grpc.health.v1.Health/Check");
    private static final String GRPC_CONFIRMATION = "kestrel.v1.Consumers/Confirm";
    private static final Pattern HTTP_CONFIRMATION = Pattern.compile("POST /v1/consumers/[^/]+/confirm");

    private VitalCalls() {}

    /** @param call as a permit names it */
    public static boolean include(String call) {
        return PROBES.contains(call) || isConfirmation(call);
    }

    public static boolean isConfirmation(String call) {
        return call.equals(GRPC_CONFIRMATION)
                || (call.endsWith("/confirm") && HTTP_CONFIRMATION.matcher(call).matches());
    }

    /** A worker with this token may have tried to confirm, in vain. The leader would take that for silence. It does not block. */
    public static void reportUnheardWorker(AdmissionControl admission, TokenState token) {
        if (token.grants(Grant.APPEND)) admission.store().consumers().reportUnheardWorker(token.readableTypes());
    }
}
