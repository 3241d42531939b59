package io.kestrel.index.encoding;

import io.kestrel.log.io.PageLoad;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One look-up of a tag or a type: its {@link Name}, what has been found so far, and room to work. One thread uses it again and again. */
public final class TermProbe {
    private static final byte[] NONE = {};

    public final TypeCounts found = new TypeCounts();
    /** Takes the results of touches, so that the compiler keeps them. */
    public long touched;
    /** Set by a look-up that may not read, if it stopped for want of a page that can be prefetched. */
    public @Nullable PageLoad missing;
    /** Of the events through this position, the asker needs only counts and sums. */
    public long onlyCountsThrough;
    /** Whether the positions that were found only say through where the counts reach. None is beyond {@link #onlyCountsThrough}. */
    public boolean lacksPositions;

    private final Varints.Reader reader = new Varints.Reader(NONE);
    private byte[] bytes = NONE;
    private byte[] scratch = NONE;
    private int length;
    private long hash;

    public TermProbe aimAtTag(byte[] utf8, int offset, int textLength) {
        return aimed(Name.spell(Name.TAG, utf8, offset, textLength, roomFor(textLength + 1), 0));
    }

    public TermProbe aimAt(byte[] name, int offset, int nameLength) {
        System.arraycopy(name, offset, roomFor(nameLength), 0, nameLength);
        return aimed(nameLength);
    }

    private byte[] roomFor(int nameLength) {
        if (nameLength > bytes.length) bytes = new byte[nameLength];
        return bytes;
    }

    private TermProbe aimed(int nameLength) {
        length = nameLength;
        hash = Hashing.of(bytes, 0, length);
        found.clear();
        missing = null;
        onlyCountsThrough = 0;
        lacksPositions = false;
        return this;
    }

    public TermProbe forCountsThrough(long position) {
        onlyCountsThrough = position;
        return this;
    }

    /** Forgets what has been found. */
    public void startAgain() {
        found.clear();
        lacksPositions = false;
    }

    /** The name is the first {@link #length} of them. */
    public byte[] name() {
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

    /** The same reader each time. */
    public Varints.Reader read(byte[] stored, int from, int to) {
        return reader.over(stored, from, to);
    }

    public byte[] scratch(int leastBytes) {
        if (leastBytes > scratch.length) scratch = new byte[leastBytes];
        return scratch;
    }
}
