package io.kestrel.node.importing;

import io.kestrel.index.ContentCheck;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.read.BatchCursor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.OptionalLong;

/** Opens and checks the index of an import. One that is damaged, or is not of this log, is made again. */
record ImportedIndex(Path folder, IndexOptions options, SegmentLog log, ImportProgress progress) {
    /** Returns it open, with the log's batches through {@code end} and no others. */
    EventIndex openAt(ChainHead end) {
        try {
            return openAndReplay(end);
        } catch (DamagedIndexException damage) {
            discard(damage);
            return openAndReplay(end);
        }
    }

    /** Reads every block of the index's files. A run reads only those that it needs, and would leave damage in the others. */
    void discardIfDamaged() {
        if (!Files.exists(folder)) return;
        progress.step("checking the index", 0, 0);
        try (EventIndex index = open()) {
            index.verify(_ -> {});
        } catch (DamagedIndexException damage) {
            discard(damage);
        }
    }

    /** Closing an index saves it if it can, and says nothing if it cannot. */
    void requireSavedThrough(ChainHead end) {
        progress.step("saving the index", 0, 0);
        try (EventIndex index = open()) {
            if (index.head().equals(end)) return;
        }
        throw new ImportException(
                "The index could not be saved. Check the disk and its free space, and run the import again.");
    }

    /**
     * The rule for any copied index: its contents must have a digest that was computed from the log, and not by its source.
     * On the way, every hash of the log is verified.
     */
    void check(ChainHead end) {
        var batches = new VerifiedBatches();
        try {
            OptionalLong stored;
            try (EventIndex index = openAt(end)) {
                stored = index.view().end().digest();
            }
            var digest = new LogDigest();
            while (!batches.reached.equals(end)) digest.add(batches.next());
            if (!stored.equals(OptionalLong.of(digest.value())))
                throw new DamagedIndexException("its digest is not that of the log");
            progress.step("checking the index", 0, 0);
            if (!end.equals(ChainHead.EMPTY)) ContentCheck.require(folder, options, end, digest.value(), () -> {});
        } catch (DamagedIndexException damage) {
            discard(damage);
            openAt(end).close();
            requireSavedThrough(end);
        }
        while (!batches.reached.equals(log.head())) batches.next();
    }

    void discard(DamagedIndexException damage) {
        progress.warn("The index in %s has to be made again from the log: %s.".formatted(folder, damage.getMessage()));
        EventIndex.destroy(folder);
    }

    private EventIndex open() {
        return EventIndex.open(folder, options, () -> log.head().position());
    }

    private EventIndex openAndReplay(ChainHead end) {
        EventIndex index = open();
        try {
            ChainHead head = index.furthestHead();
            if (end.isBefore(head)
                    || !(head.equals(log.head())
                            || (log.batchesAfter(head).next() instanceof Batch next && head.accepts(next))))
                throw new DamagedIndexException("it does not end on a batch of this log");
            for (BatchCursor rest = log.batchesAfter(index.head());
                    !index.head().equals(end); ) {
                index.add(Objects.requireNonNull(rest.next()));
                progress.step("indexing what the log holds", index.head().position(), end.position());
            }
            return index;
        } catch (RuntimeException e) {
            index.close();
            throw e;
        }
    }

    private final class VerifiedBatches {
        private final BatchCursor cursor = log.batchesAfter(ChainHead.EMPTY);
        private ChainHead reached = ChainHead.EMPTY;

        Batch next() {
            try {
                if (!(cursor.next() instanceof Batch batch) || !reached.accepts(Batch.parse(batch.bytes())))
                    throw ImportException.damagedLog("its hash chain breaks after position " + reached.position());
                reached = batch.head();
                progress.step("checking the log", reached.position(), log.head().position());
                return batch;
            } catch (MalformedBatchException e) {
                throw ImportException.damagedLog(
                        "in the batch after position " + reached.position() + ", " + e.getMessage());
            }
        }
    }
}
