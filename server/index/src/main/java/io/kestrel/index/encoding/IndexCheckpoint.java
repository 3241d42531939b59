package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import org.jspecify.annotations.Nullable;

/**
 * How far the files reach. It is ingested together with the postings it speaks of, so the two cannot disagree.
 *
 * @param head the end of the last whole batch
 * @param begun the batch after that, if the files hold some of it
 */
public record IndexCheckpoint(
        ChainHead head,
        int typeCodesAssigned,
        long closedKeys,
        @Nullable BegunBatch begun) {
    private static final byte[] KEY = {Name.CHECKPOINT};

    private static final int FIRST_FORMAT = 1;
    /** Written only once the log has closed a key, so that until then the release before can still read the index. */
    private static final int WITH_CLOSED_KEYS = 2;
    /** Written only within a batch. An earlier release would add those events twice, so it must rebuild such an index. */
    private static final int WITHIN_A_BATCH = 3;

    /** A batch that is too large for one memtable, and has been indexed {@code through} one of its events. */
    public record BegunBatch(ChainHead end, long through) {}

    public IndexCheckpoint(ChainHead head, int typeCodesAssigned, long closedKeys) {
        this(head, typeCodesAssigned, closedKeys, null);
    }

    /** The last position whose postings the files hold. */
    public long through() {
        return begun == null ? head.position() : begun.through;
    }

    public byte[] encode() {
        int format = begun != null ? WITHIN_A_BATCH : closedKeys == 0 ? FIRST_FORMAT : WITH_CLOSED_KEYS;
        Varints.Writer out = write(head, new Varints.Writer().add(format)).add(typeCodesAssigned);
        if (format != FIRST_FORMAT) out.add(closedKeys);
        if (begun != null) write(begun.end, out).add(begun.through);
        return out.take();
    }

    public static IndexCheckpoint decode(byte[] value) {
        var in = new Varints.Reader(value);
        long format = in.next();
        if (format < FIRST_FORMAT || format > WITHIN_A_BATCH) {
            throw new DamagedIndexException(
                    "the index has format " + format + ", but this version reads none after " + WITHIN_A_BATCH);
        }
        return new IndexCheckpoint(
                readHead(in),
                (int) in.next(),
                format == FIRST_FORMAT ? 0 : in.next(),
                format == WITHIN_A_BATCH ? new BegunBatch(readHead(in), in.next()) : null);
    }

    private static Varints.Writer write(ChainHead head, Varints.Writer out) {
        return out.add(head.position())
                .add(head.hash().high())
                .add(head.hash().low())
                .add(head.timestampMillis());
    }

    private static ChainHead readHead(Varints.Reader in) {
        return new ChainHead(in.next(), new ChainHash(in.next(), in.next()), in.next());
    }

    /** Where the checkpoint is stored. */
    public static byte[] key() {
        return KEY.clone();
    }
}
