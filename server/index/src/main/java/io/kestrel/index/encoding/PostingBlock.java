package io.kestrel.index.encoding;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.api.DamagedIndexException;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A stretch of one term's postings in the files, which also says how many postings of each type came before it, and
 * the sum of their amounts. So counting or summing up to any position takes one block, however long the history.
 *
 * <p>A term's newest block, its <em>tail</em>, is stored under the term's own name, and a flush adds to it without
 * reading it: the stored form is such that two values joined end to end are again a block. Older blocks are sealed, and
 * stored under the name and their last position.
 *
 * <pre>
 * block   = [0, after, typeCount, (code, postingsBefore, [sumBefore])*] posting*
 * posting = (position * 2 + 1 | distanceFromPrevious * 2), code, [amount]
 * code    = typeCode, plus 1,024 if the part in brackets follows
 * </pre>
 */
public final class PostingBlock implements PostingRun {
    private static final long[] NONE = {};
    private static final int HAS_AMOUNT = TypeCodes.MAX + 1;

    public static final PostingBlock EMPTY = new PostingBlock(0, NONE, TypeSums.NONE, NONE, NONE, 0, false);

    private final long after;
    // Both hold a number above a type code: a count in the first, a position in the second.
    private final long[] earlier;
    private final long[] postings;
    private final TypeSums earlierSums;

    /** Each is one more than its posting's amount. It may end after the last that has one. */
    private final long[] amounts;

    private final int size;
    private final boolean sealed;

    private PostingBlock(
            long after,
            long[] earlier,
            TypeSums earlierSums,
            long[] postings,
            long[] amounts,
            int size,
            boolean sealed) {
        this.after = after;
        this.earlier = earlier;
        this.earlierSums = earlierSums;
        this.postings = postings;
        this.amounts = amounts;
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
        TypeSums earlierSums = TypeSums.NONE;
        if (in.nextIsZero()) {
            in.next();
            after = in.next();
            earlier = new long[Math.clamp(in.next(), 0, TypeCodes.MAX + 1)];
            for (int i = 0; i < earlier.length; i++) {
                long code = in.next();
                earlier[i] = pack(in.next(), code);
                if ((code & HAS_AMOUNT) != 0) earlierSums = earlierSums.plus((int) code & TypeCodes.MAX, in);
            }
        }
        int size = 0;
        long[] amounts = NONE;
        for (long position = after; in.hasNext(); size++) {
            position = nextPosition(in, position);
            long code = in.next();
            postings[size] = pack(position, code);
            if ((code & HAS_AMOUNT) == 0) continue;
            if (amounts.length == 0) amounts = new long[size + 1 + in.bytesLeft() / 2];
            amounts[size] = in.next() + 1;
        }
        return new PostingBlock(after, earlier, earlierSums, postings, amounts, size, sealed);
    }

    /** What the postings of a value with no header add to the {@link ContentDigest}. */
    static long digestOfAddition(long term, Varints.Reader in) {
        long sum = 0;
        for (long position = 0; in.hasNext(); ) {
            position = nextPosition(in, position);
            long code = in.next();
            // As a reader would unpack it, also if the code is too large.
            long posting = pack(position, code);
            sum += ContentDigest.ofPosting(term, posting >>> TypeCodes.BITS, (int) posting & TypeCodes.MAX);
            if ((code & HAS_AMOUNT) != 0) sum += ContentDigest.ofAmount(term, position, in.next());
        }
        return sum;
    }

    private static long pack(long number, long code) {
        return (number << TypeCodes.BITS) | (code & ~HAS_AMOUNT);
    }

    private static long nextPosition(Varints.Reader in, long previous) {
        long step = in.next();
        long position = (step & 1) == 1 ? step >>> 1 : previous + (step >>> 1);
        if (position <= previous) throw new DamagedIndexException("postings are out of order at position " + position);
        return position;
    }

    /** For a cache, to notice a bit that has flipped. */
    public long checksum() {
        long sum = after + earlierSums.digest() + ContentDigest.join(size, 0);
        for (int i = 0; i < Math.min(size, postings.length); i++) sum += postings[i];
        for (long count : earlier) sum += count;
        for (long amount : amounts) sum += amount;
        return sum;
    }

    public byte[] encode(Varints.Writer out) {
        out.add(0).add(after).add(earlier.length);
        for (int i = 0; i < earlier.length; i++) {
            boolean hasSum = earlierSums.has(earlierCode(i));
            out.add(earlierCode(i) | (hasSum ? HAS_AMOUNT : 0)).add(earlierCount(i));
            if (hasSum) earlierSums.write(earlierCode(i), out);
        }
        return encodeAddition(this, out);
    }

    /** The bytes that, joined to a tail, add these postings to it. */
    public static byte[] encodeAddition(PostingRun run, Varints.Writer out) {
        return writeAddition(run, out).take();
    }

    public static Varints.Writer writeAddition(PostingRun run, Varints.Writer out) {
        long previous = 0;
        for (int i = 0; i < run.size(); i++) {
            long amount = run.amount(i);
            previous = writePosting(
                    run.position(i), run.typeCode(i) | (amount == NO_AMOUNT ? 0 : HAS_AMOUNT), previous, out);
            if (amount != NO_AMOUNT) out.add(amount);
        }
        return out;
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
        TypeSums sumsBefore = earlierSums;
        long[] fillingAmounts = hasAmounts() || run.hasAmounts() ? new long[filling.length] : NONE;
        int filled = 0;
        for (int i = 0; i < total; i++) {
            // The tail is never left empty, so that a term's newest event takes one look-up.
            if (filled == blockPostings) {
                var block = new PostingBlock(blockAfter, before, sumsBefore, filling, fillingAmounts, filled, true);
                sealedBlocks.accept(block);
                blockAfter = block.through();
                before = block.talliesThroughEnd();
                sumsBefore = block.sumsThroughEnd();
                filled = 0;
            }
            if (fillingAmounts.length > 0) fillingAmounts[filled] = (i < size ? amount(i) : run.amount(i - size)) + 1;
            filling[filled++] =
                    i < size ? postings[i] : (run.position(i - size) << TypeCodes.BITS) | run.typeCode(i - size);
        }
        return new PostingBlock(blockAfter, before, sumsBefore, filling, fillingAmounts, filled, false);
    }

    /** Seals all of this tail but its last few postings as one block, and returns the new tail. */
    public PostingBlock keepingLast(int kept, Consumer<PostingBlock> sealedBlock) {
        int cut = size - kept;
        var block = new PostingBlock(after, earlier, earlierSums, Arrays.copyOf(postings, cut), amounts, cut, true);
        sealedBlock.accept(block);
        return new PostingBlock(
                block.through(),
                block.talliesThroughEnd(),
                block.sumsThroughEnd(),
                Arrays.copyOfRange(postings, cut, size),
                cut < amounts.length ? Arrays.copyOfRange(amounts, cut, size) : NONE,
                kept,
                false);
    }

    /** This tail without its postings beyond a position. */
    public PostingBlock cutAfter(long position) {
        return new PostingBlock(after, earlier, earlierSums, postings, amounts, countThrough(position), false);
    }

    public boolean covers(long position) {
        return size > 0 && after < position && position <= through();
    }

    public long arrayBytes() {
        return (long) Long.BYTES * (earlier.length + postings.length + amounts.length);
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
        return after == 0 && earlier.length == 0 ? 0 : digestOf(term, after, earlier, earlierSums);
    }

    /** For a sealed block. */
    public long digestOfEnd(long term) {
        return digestOf(term, through(), talliesThroughEnd(), sumsThroughEnd());
    }

    private static long digestOf(long term, long position, long[] tallies, TypeSums sums) {
        long sum = sums.digest();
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

    private TypeSums sumsThroughEnd() {
        return earlierSums.plus(this, 0, size);
    }

    /** Of the postings before this block. */
    public TypeSums earlierSums() {
        return earlierSums;
    }

    /** Like {@link #rank}, for their amounts. */
    public AmountSum sumThrough(long position, TypeFilter types) {
        AmountSum sum = earlierSums.of(types);
        for (int i = Math.min(countThrough(position), amounts.length) - 1; i >= 0; i--) {
            if (amount(i) != NO_AMOUNT && types.accepts(typeCode(i))) sum = sum.plus(AmountSum.of(amount(i)));
        }
        return sum;
    }

    @Override
    public boolean hasAmounts() {
        return amounts.length > 0;
    }

    @Override
    public long amount(int index) {
        return index < amounts.length ? amounts[index] - 1 : NO_AMOUNT;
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
