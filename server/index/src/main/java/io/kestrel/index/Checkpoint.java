package io.kestrel.index;

import io.kestrel.log.ChainHash;
import io.kestrel.log.ChainHead;

/** How far the files reach. It is ingested together with the postings it speaks of, so the two cannot disagree. */
record Checkpoint(ChainHead head, int typeCodesAssigned) {
    static final byte[] KEY = {Name.CHECKPOINT};

    private static final int FORMAT_VERSION = 1;

    byte[] encode() {
        return new Varints.Writer()
                .add(FORMAT_VERSION)
                .add(head.position())
                .add(head.hash().high())
                .add(head.hash().low())
                .add(head.timestampMillis())
                .add(typeCodesAssigned)
                .take();
    }

    static Checkpoint decode(byte[] value) {
        var in = new Varints.Reader(value);
        long version = in.next();
        if (version != FORMAT_VERSION) {
            throw new DamagedIndexException(
                    "the index has format " + version + ", but this version reads only " + FORMAT_VERSION);
        }
        return new Checkpoint(
                new ChainHead(in.next(), new ChainHash(in.next(), in.next()), in.next()), (int) in.next());
    }
}
