package io.kestrel.index.encoding;

/** Decodes stored values one after another, for a check that reads millions. For one thread. */
public final class ValueReader {
    /** The value to be decoded. */
    public final ReusedBytes bytes = new ReusedBytes();

    private final Varints.Reader in = new Varints.Reader();
    private long[] postings = {};

    /** It is good until the next call. */
    public PostingBlock block(boolean sealed) {
        if (postings.length < bytes.length() / 2) postings = new long[ArrayGrowth.toHold(bytes.length() / 2)];
        return PostingBlock.decode(in.over(bytes), sealed, postings);
    }

    /** What a value of postings with no header adds to the {@link ContentDigest}. */
    public long digestOfAddition(ReusedBytes term) {
        return PostingBlock.digestOfAddition(ContentDigest.ofBytes(term.array(), 0, term.length()), in.over(bytes));
    }

    /** For the value of a key. */
    public boolean isClosedKey() {
        return ControlValues.isClosedKey(bytes.array());
    }

    /** For the value of a key that is not closed. */
    public long firstPosition() {
        return in.over(bytes).next();
    }

    public long digestOfKey(ReusedBytes name) {
        if (isClosedKey()) return ContentDigest.ofClosedKey(name.toArray(), bytes.toArray());
        long first = firstPosition();
        return ContentDigest.ofKey(ContentDigest.ofBytes(name.array(), 0, name.length()), first, first + in.next());
    }
}
