package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import java.util.Arrays;

/**
 * Gathers events that keep timestamps of their own into one batch, which takes that of its last event. Sealing needs the hash
 * of the batch before, but gathering does not, so the two can run on different threads.
 */
public final class BatchBuilder {
    private final long afterPosition;
    private final FieldWriter out;
    private int eventCount;
    private long timestampMillis;

    public BatchBuilder(long afterPosition, int expectedBytes) {
        this.afterPosition = afterPosition;
        out = new FieldWriter(expectedBytes);
        out.skip(Batch.HEADER_BYTES);
    }

    /** Begins with the events of a batch that was sealed too early, so that more can join them. */
    public void reopen(Batch batch) {
        check(eventCount == 0 && batch.firstPosition() == afterPosition + 1, "only the next batch can be reopened");
        check(batch.controlRecords().isEmpty(), "no event may follow a control record");
        out.raw(Arrays.copyOfRange(batch.bytes(), Batch.HEADER_BYTES, batch.bytes().length));
        eventCount = batch.eventCount();
        timestampMillis = batch.timestampMillis();
    }

    public void add(EncodedEvent event, long eventMillis) {
        check(eventMillis >= timestampMillis, "timestamp %d is before %d", eventMillis, timestampMillis);
        timestampMillis = eventMillis;
        eventCount++;
        event.writeTo(out, afterPosition + eventCount, eventMillis);
    }

    public boolean isEmpty() {
        return eventCount == 0;
    }

    /** What the batch would take if it were sealed now. */
    public int sizeBytes() {
        return out.size();
    }

    public Batch seal(ChainHead previous, long term) {
        check(eventCount > 0, "a batch holds something");
        check(
                previous.position() == afterPosition,
                "a batch after %d cannot follow %d",
                afterPosition,
                previous.position());
        check(previous.timestampMillis() <= timestampMillis, "timestamps never decrease");
        return Batch.sealStamped(Arrays.copyOf(out.array(), out.size()), eventCount, previous, term, timestampMillis);
    }
}
