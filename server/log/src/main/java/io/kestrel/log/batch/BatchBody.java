package io.kestrel.log.batch;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What follows a batch's header, in one of the two layouts. {@link Batch} says what the methods do. */
sealed interface BatchBody permits BlockBody, RecordBody {
    /** The whole batch, with its header. */
    byte[] bytes();

    int plainBytes();

    int heapBytes();

    /** What the header's hash must be. */
    ChainHash computeHash();

    EventBlock blockAt(long position);

    List<StoredBlock> storedBlocks();

    void locate(StoredUnit.Locations locations);

    long scan(Batch.Visitor visitor, long after, BooleanSupplier goOn);

    void forEachPart(AppendPart part, AppendPart.Visitor visitor);

    void forEachControlRecord(Consumer<ControlRecord> action);
}
