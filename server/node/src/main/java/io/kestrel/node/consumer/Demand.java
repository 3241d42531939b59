package io.kestrel.node.consumer;

/**
 * What one call for messages takes.
 *
 * @param mostEventBytes in all. The first message may have more.
 * @param largestEventBytes of one message. The caller's node could never hold a larger one.
 * @param worker stands for the caller's name, or is {@link RunningHandlers#NO_WORKER}
 */
record Demand(int mostMessages, long mostEventBytes, long largestEventBytes, long worker) {
    static final Demand ANY = new Demand(1, Long.MAX_VALUE, Long.MAX_VALUE);

    Demand(int mostMessages, long mostEventBytes, long largestEventBytes) {
        this(mostMessages, mostEventBytes, largestEventBytes, RunningHandlers.NO_WORKER);
    }

    boolean fits(OpenMessage message) {
        return message.outline.eventBytes() <= largestEventBytes;
    }
}
