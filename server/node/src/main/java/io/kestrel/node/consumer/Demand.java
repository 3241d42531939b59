package io.kestrel.node.consumer;

/**
 * What one call for messages takes.
 *
 * @param mostEventBytes in all. The first message may have more.
 * @param largestEventBytes of one message. The caller's node could never hold a larger one.
 * @param confirms whether that node says which messages it has handed on. One of protocol 4 does not.
 */
record Demand(int mostMessages, long mostEventBytes, long largestEventBytes, boolean confirms) {
    static final Demand ANY = new Demand(1, Long.MAX_VALUE, Long.MAX_VALUE, true);

    boolean fits(OpenMessage message) {
        return message.outline.eventBytes() <= largestEventBytes;
    }
}
