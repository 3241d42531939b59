package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import java.util.Arrays;

/** Makes a chain of batches from events that keep timestamps of their own. A batch takes that of its last event. */
public final class BatchBuilder {
    private final long term;
    private final FieldWriter out = new FieldWriter(Batch.HEADER_BYTES);
    private ChainHead previous;
    private int eventCount;
    private long timestampMillis;

    public BatchBuilder(ChainHead previous, long term) {
        this.previous = previous;
        this.term = term;
        this.timestampMillis = previous.timestampMillis();
        out.skip(Batch.HEADER_BYTES);
    }

    /** Begins with the events of a batch that was sealed too early, so that more can join them. */
    public void reopen(Batch batch) {
        check(eventCount == 0 && previous.accepts(batch), "only the next batch can be reopened");
        check(batch.controlRecords().isEmpty(), "no event may follow a control record");
        out.raw(Arrays.copyOfRange(batch.bytes(), Batch.HEADER_BYTES, batch.bytes().length));
        eventCount = batch.eventCount();
        timestampMillis = batch.timestampMillis();
    }

    public void add(EncodedEvent event, long eventMillis) {
        check(eventMillis >= timestampMillis, "timestamp %d is before %d", eventMillis, timestampMillis);
        timestampMillis = eventMillis;
        event.writeTo(out, previous.position() + ++eventCount, eventMillis);
    }

    public boolean isEmpty() {
        return eventCount == 0;
    }

    /** What the batch would take if it were sealed now. */
    public int sizeBytes() {
        return out.size();
    }

    /** Returns the batch, and begins the one that follows it. */
    public Batch seal() {
        check(eventCount > 0, "a batch holds something");
        Batch batch =
                Batch.sealStamped(Arrays.copyOf(out.array(), out.size()), eventCount, previous, term, timestampMillis);
        previous = batch.head();
        eventCount = 0;
        out.truncate(Batch.HEADER_BYTES);
        return batch;
    }
}
