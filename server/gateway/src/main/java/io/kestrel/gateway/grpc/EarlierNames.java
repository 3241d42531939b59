package io.kestrel.gateway.grpc;

import java.util.Map;

/** The names that services once had, with the same messages, and that stock clients still call. */
final class EarlierNames {
    private static final Map<String, String> RENAMED = Map.of(
            "grpc.reflection.v1alpha.ServerReflection/", "grpc.reflection.v1.ServerReflection/",
            "umadb.UmaDBService/", "umadb.v1.DCB/");

    private EarlierNames() {}

    /** Tokens, limits and the audit log know a method only by the name that this returns. */
    static String toCurrent(String method) {
        if (method.startsWith("kestrel.")) return method;
        int end = method.indexOf('/') + 1;
        return RENAMED.get(method.substring(0, end)) instanceof String service
                ? service + method.substring(end)
                : method;
    }
}
