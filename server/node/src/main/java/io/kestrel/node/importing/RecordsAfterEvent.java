package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.model.InvalidRequestException;
import java.util.Arrays;
import java.util.List;

/**
 * The portable records that the import has between one event and the next, and how far the source has come among them. A source
 * may give them again, and is then compared, as with events. There may be millions, so each is kept as a hash.
 */
final class RecordsAfterEvent {
    private final long position;
    private long[] hashes = new long[4];
    private int count;
    private int passed;

    /** How many there are without the changes of rule at the end. */
    private int beforeTrailingRules;

    RecordsAfterEvent(long position) {
        this.position = position;
    }

    /** An imported batch's records all lie after its last event. */
    static RecordsAfterEvent in(SegmentLog log, long position) {
        var records = new RecordsAfterEvent(position);
        ChainHead reached = ChainHead.EMPTY;
        if (position > 0) {
            Batch batch = log.batchAt(position);
            if (batch.lastPosition() > position) return records;
            batch.forEachControlRecord(records::add);
            reached = batch.head();
        }
        for (BatchCursor rest = log.batchesAfter(reached);
                rest.next() instanceof Batch next && next.eventCount() == 0; ) next.forEachControlRecord(records::add);
        records.passed = 0;
        return records;
    }

    /**
     * Whether this line is one of them. If not, it is the next.
     *
     * @throws InvalidRequestException if it is neither
     */
    boolean pass(SourceRecord line) {
        long hash = hashOf(line.content());
        long before = line.number().orElseGet(() -> 1L + (passed == 0 ? firstWith(hash) : passed)) - 1;
        requireAtLeast(before);
        passed = (int) before;
        if (passed == count) return false;
        if (hashes[passed++] == hash) return true;
        throw malformed(
                "record",
                "differs from number %d of those that were imported after position %d. If the history has changed, import it into an empty folder"
                        .formatted(passed, position));
    }

    /** @param before how many a line says that it follows */
    void requireAtLeast(long before) {
        if (before <= count) return;
        throw malformed(
                "number",
                "is %d, but %d comes next after position %d. A line is missing"
                        .formatted(before + 1, count + 1, position));
    }

    void add(ControlRecord record) {
        if (!(SourceRecord.portable(record) instanceof ControlRecord portable)) return;
        if (count == hashes.length) hashes = Arrays.copyOf(hashes, 2 * count);
        hashes[count++] = hashOf(portable);
        passed = count;
        if (!(portable instanceof ControlRecord.RuleAdded || portable instanceof ControlRecord.RuleRemoved))
            beforeTrailingRules = count;
    }

    void passTrailingRules() {
        if (passed >= beforeTrailingRules) passed = count;
    }

    boolean areAllPassed() {
        return passed == count;
    }

    private int firstWith(long hash) {
        int at = 0;
        while (at < count && hashes[at] != hash) at++;
        return at;
    }

    private static long hashOf(ControlRecord record) {
        return ChainHash.of(ControlCodec.encode(List.of(record)), 0).high();
    }
}
