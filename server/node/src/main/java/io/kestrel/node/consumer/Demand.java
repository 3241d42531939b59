package io.kestrel.node.consumer;

/**
 * What one call for messages takes.
 *
 * @param mostEventBytes in all. The first message may have more.
 * @param largestEventBytes of one message. The caller's node could never hold a larger one.
 * @param confirms whether that node says which messages it has handed on. One of protocol 4 does not.
 * @param worker stands for the caller's name, or is {@link RunningHandlers#NO_WORKER}
 */
record Demand(int mostMessages, long mostEventBytes, long largestEventBytes, boolean confirms, long worker) {
    static final Demand ANY = new Demand(1, Long.MAX_VALUE, Long.MAX_VALUE, true);

    Demand(int mostMessages, long mostEventBytes, long largestEventBytes, boolean confirms) {
        this(mostMessages, mostEventBytes, largestEventBytes, confirms, RunningHandlers.NO_WORKER);
    }

    boolean fits(OpenMessage message) {
        return message.outline.eventBytes() <= largestEventBytes;
    }
}
