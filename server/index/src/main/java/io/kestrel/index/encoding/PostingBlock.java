package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A stretch of one term's postings in the files, which also says how many postings of each type came before it. So
 * counting up to any position takes one block, however long the history.
 *
 * <p>A term's newest block, its <em>tail</em>, is stored under the term's own name, and a flush adds to it without
 * reading it: the stored form is such that two values joined end to end are again a block. Older blocks are sealed, and
 * stored under the name and their last position.
 *
 * <pre>
 * block   = [0, after, typeCount, (typeCode, postingsBefore)*] posting*
 * posting = (position * 2 + 1 | distanceFromPrevious * 2), typeCode
 * </pre>
 */
public final class PostingBlock implements PostingRun {
    private static final long[] NONE = {};
    public static final PostingBlock EMPTY = new PostingBlock(0, NONE, NONE, 0, false);

    private final long after;
    // Both hold a number above a type code: a count in the first, a position in the second.
    private final long[] earlier;
    private final long[] postings;
    private final int size;
    private final boolean sealed;

    private PostingBlock(long after, long[] earlier, long[] postings, int size, boolean sealed) {
        this.after = after;
        this.earlier = earlier;
        this.postings = postings;
        this.size = size;
        this.sealed = sealed;
    }

    public static PostingBlock decode(byte[] value, boolean sealed) {
        return decode(new Varints.Reader(value), sealed, new long[value.length / 2]);
    }

    /** @param postings becomes the block's own. A posting takes two bytes or more, so it needs half as many places as there are bytes. */
    static PostingBlock decode(Varints.Reader in, boolean sealed, long[] postings) {
        long after = 0;
        long[] earlier = NONE;
        if (in.nextIsZero()) {
            in.next();
            after = in.next();
            earlier = new long[Math.clamp(in.next(), 0, TypeCodes.MAX + 1)];
            for (int i = 0; i < earlier.length; i++) earlier[i] = in.next() | (in.next() << TypeCodes.BITS);
        }
        int size = 0;
        for (long position = after; in.hasNext(); size++) {
            position = nextPosition(in, position);
            postings[size] = (position << TypeCodes.BITS) | in.next();
        }
        return new PostingBlock(after, earlier, postings, size, sealed);
    }

    static long nextPosition(Varints.Reader in, long previous) {
        long step = in.next();
        long position = (step & 1) == 1 ? step >>> 1 : previous + (step >>> 1);
        if (position <= previous) throw new DamagedIndexException("postings are out of order at position " + position);
        return position;
    }

    public byte[] encode(Varints.Writer out) {
        out.add(0).add(after).add(earlier.length);
        for (long tally : earlier) out.add(tally & TypeCodes.MAX).add(tally >>> TypeCodes.BITS);
        return encodeAddition(this, out);
    }

    /** The bytes that, joined to a tail, add these postings to it. */
    public static byte[] encodeAddition(PostingRun run, Varints.Writer out) {
        long previous = 0;
        for (int i = 0; i < run.size(); i++) previous = writePosting(run.position(i), run.typeCode(i), previous, out);
        return out.take();
    }

    /** Returns the position. {@code previous} is 0 for the first posting of a value. */
    public static long writePosting(long position, int typeCode, long previous, Varints.Writer out) {
        out.add(previous == 0 ? position * 2 + 1 : (position - previous) * 2).add(typeCode);
        return position;
    }

    /** Whether these bytes mean the same at the end of any tail, since they begin with a whole position. */
    public static boolean isAddition(byte[] value) {
        return (value[0] & 1) == 1;
    }

    /** Whether these bytes begin a block, and so replace a tail. */
    public static boolean hasHeader(byte[] value) {
        return value[0] == 0;
    }

    /**
     * Adds the run to this tail, seals all the full blocks that this makes, and returns the new tail.
     *
     * @param sealedBlocks must not keep a block, since the next one takes its place in memory
     */
    public PostingBlock extended(PostingRun run, int blockPostings, Consumer<PostingBlock> sealedBlocks) {
        int total = size + run.size();
        long[] filling = new long[Math.min(total, blockPostings)];
        long blockAfter = after;
        long[] before = earlier;
        int filled = 0;
        for (int i = 0; i < total; i++) {
            // The tail is never left empty, so that a term's newest event takes one look-up.
            if (filled == blockPostings) {
                var block = new PostingBlock(blockAfter, before, filling, filled, true);
                sealedBlocks.accept(block);
                blockAfter = block.through();
                before = block.talliesThroughEnd();
                filled = 0;
            }
            filling[filled++] =
                    i < size ? postings[i] : (run.position(i - size) << TypeCodes.BITS) | run.typeCode(i - size);
        }
        return new PostingBlock(blockAfter, before, filling, filled, false);
    }

    /** Seals all of this tail but its last few postings as one block, and returns the new tail. */
    public PostingBlock keepingLast(int kept, Consumer<PostingBlock> sealedBlock) {
        int cut = size - kept;
        var block = new PostingBlock(after, earlier, Arrays.copyOf(postings, cut), cut, true);
        sealedBlock.accept(block);
        return new PostingBlock(
                block.through(), block.talliesThroughEnd(), Arrays.copyOfRange(postings, cut, size), kept, false);
    }

    /** This tail without its postings beyond a position. */
    public PostingBlock cutAfter(long position) {
        return new PostingBlock(after, earlier, postings, countThrough(position), false);
    }

    public boolean covers(long position) {
        return size > 0 && after < position && position <= through();
    }

    public long arrayBytes() {
        return (long) Long.BYTES * (earlier.length + postings.length);
    }

    public boolean isSealed() {
        return sealed;
    }

    /** Nothing in this block or before it lies beyond this position. */
    public long newest() {
        return size == 0 ? after : position(size - 1);
    }

    /** Equals the {@link #digestOfEnd} of the term's block before this one, and is zero if this says that there is none. */
    public long digestOfStart(long term) {
        return after == 0 && earlier.length == 0 ? 0 : digestOf(term, after, earlier);
    }

    /** For a sealed block. */
    public long digestOfEnd(long term) {
        return digestOf(term, through(), talliesThroughEnd());
    }

    private static long digestOf(long term, long position, long[] tallies) {
        long sum = 0;
        for (long tally : tallies) sum += ContentDigest.join(0, tally);
        return ContentDigest.join(ContentDigest.join(term, position), sum);
    }

    private long[] talliesThroughEnd() {
        long[] tallies = earlier.clone();
        for (int i = 0; i < size; i++) {
            int at = 0;
            while (at < tallies.length && (tallies[at] & TypeCodes.MAX) != typeCode(i)) at++;
            if (at == tallies.length) {
                tallies = Arrays.copyOf(tallies, at + 1);
                tallies[at] = typeCode(i);
            }
            tallies[at] += 1L << TypeCodes.BITS;
        }
        return tallies;
    }

    /** How many types have postings before this block. */
    public int earlierTypes() {
        return earlier.length;
    }

    public int earlierCode(int index) {
        return (int) earlier[index] & TypeCodes.MAX;
    }

    public long earlierCount(int index) {
        return earlier[index] >>> TypeCodes.BITS;
    }

    /** How many postings of these types the term has from the start of the log through a position in this block. */
    public long rank(long position, TypeFilter types) {
        long rank = 0;
        for (long tally : earlier) {
            if (types.accepts((int) tally & TypeCodes.MAX)) rank += tally >>> TypeCodes.BITS;
        }
        int end = countThrough(position);
        if (types.acceptsAll()) return rank + end;
        for (int code : types.codes()) {
            for (int i = 0; i < end; i++) rank += typeCode(i) == code ? 1 : 0;
        }
        return rank;
    }

    @Override
    public long after() {
        return after;
    }

    @Override
    public long through() {
        return sealed ? position(size - 1) : Long.MAX_VALUE;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long position(int index) {
        return postings[index] >>> TypeCodes.BITS;
    }

    @Override
    public int typeCode(int index) {
        return (int) postings[index] & TypeCodes.MAX;
    }
}
