package io.kestrel.index.encoding;

import java.util.Arrays;

/** A tag, spelled as a {@link Name} is, in a buffer that one thread uses again. */
public final class TagName {
    private byte[] bytes = new byte[64];
    private int length;
    private long hash;

    public void set(byte[] utf8, int offset, int textLength) {
        if (textLength >= bytes.length) bytes = new byte[ArrayGrowth.toHold(textLength + 1)];
        length = Name.spell(Name.TAG, utf8, offset, textLength, bytes, 0);
        hash = Hashing.of(bytes, 0, length);
    }

    /** The name is the first {@link #length} of them. */
    public byte[] bytes() {
        return bytes;
    }

    public int length() {
        return length;
    }

    public long hash() {
        return hash;
    }

    public Name toName() {
        return new Name(Arrays.copyOf(bytes, length));
    }
}
