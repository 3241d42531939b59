package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

/**
 * Gathers events that keep timestamps of their own into one batch, which takes that of its last event. Sealing needs the hash
 * of the batch before, but gathering does not, so the two can run on different threads.
 */
public final class BatchBuilder {
    private final long afterPosition;
    private final BatchWriter writer;
    private long timestampMillis;

    public BatchBuilder(long afterPosition, int expectedBytes) {
        this.afterPosition = afterPosition;
        writer = new BatchWriter(expectedBytes, true, null);
    }

    /** Begins with the events of a batch that was sealed too early, so that more can join them. */
    public void reopen(Batch batch) {
        check(isEmpty() && batch.firstPosition() == afterPosition + 1, "only the next batch can be reopened");
        batch.forEachControlRecord(this::add);
        long position = afterPosition;
        for (EncodedEvent event : EncodedEvent.allIn(batch)) {
            position++;
            add(event, batch.blockAt(position).timestampMillis(position));
        }
    }

    public void add(EncodedEvent event, long eventMillis) {
        check(eventMillis >= timestampMillis, "timestamp %d is before %d", eventMillis, timestampMillis);
        timestampMillis = eventMillis;
        event.addTo(writer, eventMillis);
    }

    /** For records whose place among the batch's events does not matter. */
    public void add(ControlRecord record) {
        writer.add(record);
    }

    public boolean isEmpty() {
        return writer.isEmpty();
    }

    /** What the batch would take before compression, if it were sealed now. */
    public int sizeBytes() {
        return writer.sizeBytes();
    }

    public Batch seal(ChainHead previous, long term) {
        check(
                previous.position() == afterPosition,
                "a batch after %d cannot follow %d",
                afterPosition,
                previous.position());

        return writer.seal(previous, term, timestampMillis, EntryFormat.COMPRESSED_BATCHES);
    }
}
