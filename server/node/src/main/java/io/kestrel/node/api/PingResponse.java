package io.kestrel.node.api;

/**
 * What a node answers to a ping.
 *
 * @param isCutOff whether it has known no leader for some seconds
 */
public record PingResponse(String node, boolean ready, boolean leads, long term, boolean isCutOff) {
    /** For load balancers. A ready node that is cut off answers only the reads that may lag. */
    public boolean servesEveryCall() {
        return ready && !isCutOff;
    }
}
