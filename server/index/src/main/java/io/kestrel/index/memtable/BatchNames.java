package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameGroup;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spells the names of batches, a group at a time, and sums what they add to the {@link ContentDigest}. On the way it may
 * give them to a memtable, to which the sum owes nothing. For one thread.
 */
public final class BatchNames implements Batch.Visitor {
    private final TypeCodes typeCodes;
    private final boolean assignsCodes;

    private final NameGroup terms = new NameGroup();
    private final long[] positions = new long[NameGroup.CAPACITY];
    private final int[] codes = new int[NameGroup.CAPACITY];
    /** An event's type comes before its tags, perhaps in the group before. */
    private int latestCode;

    private final NameGroup keys = new NameGroup();
    private final long[] firsts = new long[NameGroup.CAPACITY];
    private final long[] lasts = new long[NameGroup.CAPACITY];

    private @Nullable Memtable memtable;
    private @Nullable IntConsumer onCode;
    private long mostBytes;
    private boolean hasRoom;
    private long sum;

    BatchNames(TypeCodes typeCodes, boolean assignsCodes) {
        this.typeCodes = typeCodes;
        this.assignsCodes = assignsCodes;
    }

    /** For batches that have been indexed, so that their types have their codes. */
    public static BatchNames ofIndexed(TypeCodes typeCodes) {
        return new BatchNames(typeCodes, false);
    }

    /** The visitor is shown the code of each event's type, in order. */
    void showCodesTo(IntConsumer visitor) {
        onCode = visitor;
    }

    /** Of its postings and keys, closed ones too, and of its changes to rows. */
    public long digestOf(Batch batch) {
        batch.scan(this);
        drain();
        return finish(batch);
    }

    /** Adds the events after a position, until the memtable has that many bytes, and returns the last one's position. */
    long addTo(Memtable target, Batch batch, long after, long targetBytes) {
        memtable = target;
        mostBytes = targetBytes;
        hasRoom = true;
        long through = batch.scan(this, after, () -> hasRoom);
        drain();
        memtable = null;
        return through;
    }

    /** Adds the batch's closed keys and rows to the sum of the names so far, returns that, and starts again. */
    long finish(Batch batch) {
        batch.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.KeyClosed closed)
                sum += ContentDigest.ofClosedKey(Name.key(closed.key()).bytes, ControlValues.encode(closed.answer()));
            else sum += TableRows.digestOf(record);
        });
        long total = sum;
        sum = 0;
        return total;
    }

    @Override
    public void key(long firstPosition, long lastPosition, byte[] text, int offset, int length) {
        if (keys.isFull()) drainKeys();
        firsts[keys.size()] = firstPosition;
        lasts[keys.size()] = lastPosition;
        keys.addKey(text, offset, length);
    }

    @Override
    public void type(long position, byte[] text, int offset, int length) {
        term(Name.TYPE, position, text, offset, length);
    }

    @Override
    public void tag(long position, byte[] text, int offset, int length) {
        term(Name.TAG, position, text, offset, length);
    }

    @Override
    public void amount(long position, byte[] text, int offset, int length, long amount) {
        // The tag must have its number, and the event's type its code.
        drainTerms();
        byte[] spelled = new byte[length + 1];
        Name.spell(Name.TAG, text, offset, length, spelled, 0);
        if (memtable != null) memtable.addAmount(new Name(spelled), latestCode, position, amount);
        drained(terms, ContentDigest.ofAmount(ContentDigest.ofBytes(spelled), position, amount));
    }

    private void term(byte kind, long position, byte[] text, int offset, int length) {
        if (terms.isFull()) drainTerms();
        positions[terms.size()] = position;
        terms.addTerm(kind, text, offset, length);
    }

    private void drain() {
        drainTerms();
        drainKeys();
    }

    private void drainTerms() {
        terms.hashAll();
        long added = 0;
        for (int i = 0; i < terms.size(); i++) {
            if (terms.isType(i)) latestCode = terms.typeCode(i, typeCodes, assignsCodes);
            codes[i] = latestCode;
            added += ContentDigest.ofPosting(terms.digest(i), positions[i], latestCode);
        }
        if (onCode != null) {
            for (int i = 0; i < terms.size(); i++) onCode.accept(codes[i]);
        }
        if (memtable != null) memtable.addPostings(terms, positions, codes);
        drained(terms, added);
    }

    private void drainKeys() {
        keys.hashAll();
        long added = 0;
        for (int i = 0; i < keys.size(); i++) added += ContentDigest.ofKey(keys.digest(i), firsts[i], lasts[i]);
        if (memtable != null) memtable.addKeys(keys, firsts, lasts);
        drained(keys, added);
    }

    private void drained(NameGroup group, long added) {
        group.clear();
        sum += added;
        if (memtable == null) return;
        memtable.addToDigest(added);
        hasRoom = memtable.usedBytes() < mostBytes;
    }
}
