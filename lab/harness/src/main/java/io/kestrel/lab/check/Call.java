package io.kestrel.lab.check;

/**
 * Where a call went and when, in microseconds of the recorder's one monotonic clock.
 *
 * @param node the node that was asked, or {@link #ANY_NODE} if the full client chose
 */
public record Call(String node, Route route, long start, long end) {
    public static final String ANY_NODE = "*";

    public enum Route {
        /** One attempt on one node over gRPC. */
        DIRECT,
        /** One attempt on one node over HTTP. */
        HTTP,
        /** The full client, which picks nodes and retries by itself. */
        CLIENT,
        /** One call to one node in UmaDB's protocol. */
        UMADB,
        /** One call to one node's routes for the DCB test suite. */
        DCB
    }
}
