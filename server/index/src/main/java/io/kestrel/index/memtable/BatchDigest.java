package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;

/** What one batch's postings and keys add to the {@link ContentDigest}. It looks at the batch, and never at a memtable. */
public final class BatchDigest {
    private final TypeCodes typeCodes;
    private long sum;
    private int latestTypeCode;

    BatchDigest(TypeCodes typeCodes) {
        this.typeCodes = typeCodes;
    }

    /** For a batch that has been indexed, so that its types have their codes. */
    public static long of(Batch batch, TypeCodes typeCodes) {
        var digest = new BatchDigest(typeCodes);
        digest.add(BatchNames.spell(batch, new NameGroup(), full -> {
            digest.add(full);
            full.clear();
            return full;
        }));
        return digest.finish(batch);
    }

    /** Returns what they added. */
    long add(NameGroup names) {
        long before = sum;
        names.addTo(this);
        return sum - before;
    }

    /** An event's type comes before its tags. */
    void onType(byte[] name, int offset, int length, long hash) {
        latestTypeCode = typeCodes.find(name, offset, length, hash);
    }

    void onTerm(long term, long position) {
        sum += ContentDigest.ofPosting(term, position, latestTypeCode);
    }

    void onKey(long key, long firstPosition, long lastPosition) {
        sum += ContentDigest.ofKey(key, firstPosition, lastPosition);
    }

    /** Adds the batch's closed keys to its names, returns the sum, and starts again. */
    long finish(Batch batch) {
        batch.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.KeyClosed closed)
                sum += ContentDigest.ofClosedKey(Name.key(closed.key()).bytes, ControlValues.encode(closed.answer()));
        });
        long total = sum;
        sum = 0;
        return total;
    }
}
