package io.kestrel.index.flush;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.rocks.SortedFile;
import io.kestrel.model.RuleSet;
import org.rocksdb.RocksDBException;

/** What a flush writes apart from keys, in the order of the files: sealed blocks, tails, type codes, the checkpoint. */
final class PostingFiles {
    /** So many names' memory is asked for at once, so that their misses in the processor's cache overlap. */
    static final int GROUP = 128;

    private final ImmutableMemtable frozen;
    private final int[] order;
    private final TailSealer sealing;
    private final IndexFiles files;
    private final TypeCodes typeCodes;
    final FlushRateLimiter pace;
    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    PostingFiles(
            ImmutableMemtable frozen,
            int[] order,
            TailSealer sealing,
            IndexFiles files,
            TypeCodes typeCodes,
            FlushRateLimiter pace) {
        this.pace = pace;
        this.frozen = frozen;
        this.order = order;
        this.sealing = sealing;
        this.files = files;
        this.typeCodes = typeCodes;
    }

    /** They lie in the last slice. */
    boolean hasRules() {
        return frozen.newRules() != null;
    }

    /** Writes one of several slices that do not overlap. Each may be written by a thread of its own. */
    void write(int slice, int slices, SortedFile file) throws RocksDBException {
        if (slice == 0) {
            for (var block : sealing.blocks().entrySet()) file.put(block.getKey(), block.getValue());
        }
        writeTails(
                (int) ((long) order.length * slice / slices), (int) ((long) order.length * (slice + 1) / slices), file);
        if (slice == slices - 1) {
            for (int code = 1; code <= frozen.checkpoint().typeCodesAssigned(); code++)
                file.put(IndexFiles.typeCodeKey(code), typeCodes.name(code));
            file.put(IndexCheckpoint.key(), frozen.checkpoint().encode());
            if (frozen.newRules() instanceof RuleSet rules)
                ControlValues.encode(rules, files.partsOfRules(), file::putLarge);
            if (frozen.digest().isPresent())
                file.put(
                        ContentDigest.key(),
                        ContentDigest.encode(frozen.head(), frozen.digest().getAsLong()));
            RowFlush.write(frozen.memtable().rows, files, file);
        }
    }

    private void writeTails(int from, int to, SortedFile file) throws RocksDBException {
        Memtable memtable = frozen.memtable();
        var out = new Varints.Writer();
        var term = new ReusedBytes();
        var addition = new ReusedBytes();
        long sum = 0;
        for (int i = from; i < to; i++) {
            if ((i - from) % GROUP == 0) sum += memtable.touchTerms(order, i, Math.min(to, i + GROUP));
            pace.step(1);
            memtable.terms.nameInto(order[i], term);
            if (sealing.tailOf(order[i]) instanceof byte[] tail) {
                file.put(term.toArray(), tail);
            } else {
                memtable.writePostings(order[i], out).takeInto(addition);
                file.append(term, addition);
            }
        }
        touched = sum;
    }
}
