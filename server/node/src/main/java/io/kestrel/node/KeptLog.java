package io.kestrel.node;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.StartupException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The batches that an interrupted restore has left in a folder. They stay only if the source leads to the very same hashes, and
 * no event among them is ever deleted.
 */
public final class KeptLog {
    private final Path folder;
    private final SegmentLog log;
    private final BatchCursor cursor;
    private final ChainHead end;
    private ChainHead passed = ChainHead.EMPTY;
    private long passedEntries;
    private @Nullable Batch next;
    private boolean isOver;

    KeptLog(Path folder, SegmentLog log) {
        this.folder = folder;
        this.log = log;
        cursor = log.batchesAfter(ChainHead.EMPTY);
        end = log.head();
        isOver = end.equals(ChainHead.EMPTY);
    }

    public long lastPosition() {
        return end.position();
    }

    /**
     * The batch that the restore must add next, on its way to a head that the source names.
     *
     * @throws StartupException if this log does not lead there
     */
    public Batch nextTowards(ChainHead ofTheSource) {
        if (isOver || peek().lastPosition() > ofTheSource.position()) throw ofAnotherRestore();
        return peek();
    }

    /** Returns whether the log has this batch already, as its next. */
    boolean passes(Batch batch) {
        if (isOver) return false;
        if (!peek().head().equals(batch.head())) {
            dropTheRest();
            return false;
        }
        passed = batch.head();
        passedEntries++;
        next = null;
        isOver = passed.equals(end);
        return true;
    }

    /** Only batches without events may be left over, such as the rules that the earlier run added. */
    void dropTheRest() {
        if (isOver) return;
        if (passed.position() < end.position()) throw ofAnotherRestore();
        log.truncateAfter(passedEntries);
        isOver = true;
    }

    private Batch peek() {
        if (next instanceof Batch read) return read;
        try {
            if (!(cursor.next() instanceof Batch batch) || !passed.accepts(Batch.parse(batch.bytes())))
                throw refusal("it is damaged after position " + passed.position());
            next = batch;
            return batch;
        } catch (DamagedLogException | MalformedBatchException damage) {
            throw refusal("it is damaged after position " + passed.position());
        }
    }

    private StartupException ofAnotherRestore() {
        return refusal("it has other events, or more, than this one asks for");
    }

    private StartupException refusal(String reason) {
        return new StartupException(
                "%s holds a restore that did not finish, but %s. Repeat that restore's command, or empty the folder."
                        .formatted(folder, reason));
    }
}
