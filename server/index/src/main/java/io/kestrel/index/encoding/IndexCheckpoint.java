package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;

/** How far the files reach. It is ingested together with the postings it speaks of, so the two cannot disagree. */
public record IndexCheckpoint(ChainHead head, int typeCodesAssigned, long closedKeys) {
    private static final byte[] KEY = {Name.CHECKPOINT};

    private static final int FIRST_FORMAT = 1;
    /** Written only once the log has closed a key, so that until then the release before can still read the index. */
    private static final int WITH_CLOSED_KEYS = 2;

    public byte[] encode() {
        Varints.Writer out = new Varints.Writer()
                .add(closedKeys == 0 ? FIRST_FORMAT : WITH_CLOSED_KEYS)
                .add(head.position())
                .add(head.hash().high())
                .add(head.hash().low())
                .add(head.timestampMillis())
                .add(typeCodesAssigned);
        return (closedKeys == 0 ? out : out.add(closedKeys)).take();
    }

    public static IndexCheckpoint decode(byte[] value) {
        var in = new Varints.Reader(value);
        long version = in.next();
        if (version != FIRST_FORMAT && version != WITH_CLOSED_KEYS) {
            throw new DamagedIndexException(
                    "the index has format " + version + ", but this version reads none after " + WITH_CLOSED_KEYS);
        }
        return new IndexCheckpoint(
                new ChainHead(in.next(), new ChainHash(in.next(), in.next()), in.next()),
                (int) in.next(),
                version == FIRST_FORMAT ? 0 : in.next());
    }

    /** Where the checkpoint is stored. */
    public static byte[] key() {
        return KEY.clone();
    }
}
