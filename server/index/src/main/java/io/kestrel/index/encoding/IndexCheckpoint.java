package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;

/** How far the files reach. It is ingested together with the postings it speaks of, so the two cannot disagree. */
public record IndexCheckpoint(ChainHead head, int typeCodesAssigned) {
    private static final byte[] KEY = {Name.CHECKPOINT};

    private static final int FORMAT_VERSION = 1;

    public byte[] encode() {
        return new Varints.Writer()
                .add(FORMAT_VERSION)
                .add(head.position())
                .add(head.hash().high())
                .add(head.hash().low())
                .add(head.timestampMillis())
                .add(typeCodesAssigned)
                .take();
    }

    public static IndexCheckpoint decode(byte[] value) {
        var in = new Varints.Reader(value);
        long version = in.next();
        if (version != FORMAT_VERSION) {
            throw new DamagedIndexException(
                    "the index has format " + version + ", but this version reads only " + FORMAT_VERSION);
        }
        return new IndexCheckpoint(
                new ChainHead(in.next(), new ChainHash(in.next(), in.next()), in.next()), (int) in.next());
    }

    /** Where the checkpoint is stored. */
    public static byte[] key() {
        return KEY.clone();
    }
}
