package io.kestrel.node.api;

/**
 * What a node answers to a ping.
 *
 * @param servesBadly whether it has known no leader for some seconds, or has become much slower than the other voters
 */
public record PingResponse(String node, boolean ready, boolean leads, long term, boolean servesBadly) {
    /** For load balancers. A ready node that is cut off answers only the reads that may lag, and a slow one keeps all waiting. */
    public boolean servesEveryCall() {
        return ready && !servesBadly;
    }
}
