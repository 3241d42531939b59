package io.kestrel.index.encoding;

import java.util.Arrays;

/** For each type code among some postings of one tag: how many there are, and the last one's position. It is reused, by one thread. */
public final class TypeCounts {
    private static final int USUAL_TYPES = 4;

    private static final int FLAG_BITS = 2;
    private static final int HAS_SECOND = 1;

    private static final int HAS_SUM = 2;

    private int[] codes = new int[USUAL_TYPES];
    private long[] counts = new long[USUAL_TYPES];
    private long[] lasts = new long[USUAL_TYPES];
    private int size;
    private TypeSums sums = TypeSums.NONE;
    // The two last postings. Each is a position above a type code, or 0.
    private long newest;
    private long second;

    public void clear() {
        sums = TypeSums.NONE;
        size = 0;
        newest = 0;
        second = 0;
    }

    /** The number of rows. They are in the order of their codes. */
    public int size() {
        return size;
    }

    public int code(int row) {
        return codes[row];
    }

    public long count(int row) {
        return counts[row];
    }

    public long last(int row) {
        return lasts[row];
    }

    public TypeSums sums() {
        return sums;
    }

    /** Takes in the amounts of postings that it has counted. */
    public void add(TypeSums more) {
        sums = sums.plus(more);
    }

    /** The last position of any type, or 0. */
    public long newest() {
        return newest >>> TypeCodes.BITS;
    }

    public int newestCode() {
        return (int) newest & TypeCodes.MAX;
    }

    /** The last position but one, or 0. A read of the latest event asks for one more, to tell whether it was cut short. */
    public long second() {
        return second >>> TypeCodes.BITS;
    }

    public int secondCode() {
        return (int) second & TypeCodes.MAX;
    }

    /** Tells it of a posting that is counted by another call, in case that is one of the last two. */
    public void mention(int code, long position) {
        long posting = (position << TypeCodes.BITS) | code;
        if (posting == newest) return;
        second = Math.max(second, Math.min(posting, newest));
        newest = Math.max(newest, posting);
    }

    /** The last position of this type, or 0. */
    public long lastOfType(int code) {
        int row = placeOf(code);
        return row < size && codes[row] == code ? lasts[row] : 0;
    }

    /** Takes in postings that it does not hold yet. */
    public void add(int code, long count, long last) {
        int row = rowFor(code);
        counts[row] += count;
        lasts[row] = Math.max(lasts[row], last);
        mention(code, last);
    }

    private int rowFor(int code) {
        int row = size > 2 * USUAL_TYPES ? placeOf(code) : 0;
        while (row < size && codes[row] < code) row++;
        if (row == size || codes[row] != code) insert(row, code);
        return row;
    }

    public void add(TypeCounts other) {
        for (int row = 0; row < other.size; row++) add(other.codes[row], other.counts[row], other.lasts[row]);
        add(other.sums);
        if (other.second != 0) mention(other.secondCode(), other.second());
    }

    /** Takes in the run's postings from one index up to another. */
    public void add(PostingRun run, int from, int to) {
        for (int i = from; i < to; i++) add(run.typeCode(i), 1, run.position(i));
        sums = sums.plus(run, from, to);
    }

    /**
     * <pre>
     * summary = row*
     * row     = typeCode * 4 + flags, count, last, [distance back to the last posting but one], [sum of amounts]
     * </pre>
     */
    public void writeTo(Varints.Writer out) {
        for (int row = 0; row < size; row++) {
            // Of another type, it would be that type's last.
            boolean hasSecond = second != 0 && codes[row] == newestCode() && codes[row] == secondCode();
            long step = lasts[row] - (row == 0 ? 0 : lasts[row - 1]);
            out.add((codes[row] << FLAG_BITS) | (hasSecond ? HAS_SECOND : 0) | (sums.has(codes[row]) ? HAS_SUM : 0))
                    .add(counts[row])
                    .add(row == 0 ? step : (step << 1) ^ (step >> 63));
            if (hasSecond) out.add(newest() - second());
            if (sums.has(codes[row])) sums.write(codes[row], out);
        }
    }

    /** Takes in a summary of other postings, which is all that is left of {@code in}. */
    public void addFrom(Varints.Reader in) {
        for (long last = 0; in.hasNext(); ) {
            int head = (int) in.next();
            long count = in.next();
            long step = in.next();
            last += last == 0 ? step : (step >>> 1) ^ -(step & 1);
            add(head >>> FLAG_BITS, count, last);
            if ((head & HAS_SECOND) != 0) mention(head >>> FLAG_BITS, last - in.next());
            if ((head & HAS_SUM) != 0) sums = sums.plus(head >>> FLAG_BITS, in);
        }
    }

    /** Like {@link #writeTo}, without positions. */
    public void writeCountsTo(Varints.Writer out) {
        for (int row = 0; row < size; row++) {
            out.add((codes[row] << FLAG_BITS) | (sums.has(codes[row]) ? HAS_SUM : 0))
                    .add(counts[row]);
            if (sums.has(codes[row])) sums.write(codes[row], out);
        }
    }

    /** From what {@link #writeTo} wrote to what {@link #writeCountsTo} would. Gives up, and returns false, at a sum. */
    public static boolean copyCounts(Varints.Reader in, Varints.Writer out) {
        while (in.hasNext()) {
            long head = in.next();
            if ((head & HAS_SUM) != 0) return false;
            out.add(head & ~HAS_SECOND).add(in.next());
            in.next();
            if ((head & HAS_SECOND) != 0) in.next();
        }
        return true;
    }

    /** Like {@link #addFrom}, for what {@link #writeCountsTo} wrote. Each type's last is taken to be at the position. */
    public void addCountsFrom(Varints.Reader in, long position) {
        while (in.hasNext()) {
            int head = (int) in.next();
            add(head >>> FLAG_BITS, in.next(), position);
            if ((head & HAS_SUM) != 0) sums = sums.plus(head >>> FLAG_BITS, in);
        }
    }

    /** Of all that it says. */
    public long digest() {
        long digest = second + sums.digest();
        for (int row = 0; row < size; row++)
            digest = ContentDigest.join(ContentDigest.ofPosting(digest, lasts[row], codes[row]), counts[row]);
        return digest;
    }

    public boolean sameAs(TypeCounts other) {
        return second == other.second
                && sums.sameAs(other.sums)
                && Arrays.equals(codes, 0, size, other.codes, 0, other.size)
                && Arrays.equals(counts, 0, size, other.counts, 0, size)
                && Arrays.equals(lasts, 0, size, other.lasts, 0, size);
    }

    /** Drops the types that have no posting after the position. */
    public void keepAfter(long position) {
        if (newest() <= position) clear();
        int kept = 0;
        for (int row = 0; row < size; row++) {
            if (lasts[row] <= position) continue;
            codes[kept] = codes[row];
            counts[kept] = counts[row];
            lasts[kept++] = lasts[row];
        }
        size = kept;
    }

    private int placeOf(int code) {
        int found = Arrays.binarySearch(codes, 0, size, code);
        return found < 0 ? ~found : found;
    }

    private void insert(int row, int code) {
        if (size == codes.length || row < size) makeRoomAt(row);
        size++;
        codes[row] = code;
        counts[row] = 0;
        lasts[row] = 0;
    }

    private void makeRoomAt(int row) {
        if (size == codes.length) {
            codes = Arrays.copyOf(codes, 2 * size);
            counts = Arrays.copyOf(counts, 2 * size);
            lasts = Arrays.copyOf(lasts, 2 * size);
        }
        for (int at = size; at > row; at--) {
            codes[at] = codes[at - 1];
            counts[at] = counts[at - 1];
            lasts[at] = lasts[at - 1];
        }
    }
}
