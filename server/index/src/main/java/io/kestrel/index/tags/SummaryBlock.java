package io.kestrel.index.tags;

import static io.kestrel.index.tags.Sections.CHECKSUM_BYTES;
import static io.kestrel.index.tags.Sections.PAGE_BYTES;
import static io.kestrel.index.tags.Sections.intAt;
import static io.kestrel.index.tags.Sections.putInt;

import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.Varints;
import java.util.Arrays;

/**
 * One page of names and their summaries, in order. An entry that is larger than a page has a longer block to itself. A name
 * leaves out what it shares with the one before, except at a restart, where a search can begin.
 *
 * <pre>
 * block = checksum:4 entriesEnd:4 restarts:4 entry* restartAt:4* zeros
 * entry = sharedBytes ownBytes summaryBytes own summary
 * </pre>
 */
final class SummaryBlock {
    static final int ENTRIES_AT = CHECKSUM_BYTES + 2 * Integer.BYTES;

    private static final int RESTARTS_AT = CHECKSUM_BYTES + Integer.BYTES;
    private static final int ENTRIES_PER_RESTART = 16;

    private final Varints.Writer entries = new Varints.Writer();
    private final int[] restarts = new int[PAGE_BYTES / ENTRIES_PER_RESTART];
    private int count;

    boolean isEmpty() {
        return count == 0;
    }

    /**
     * @param shared exactly how many bytes the name has in common with the one before
     * @return false, with nothing added, if the block is full
     */
    boolean add(byte[] name, int length, int shared, Varints.Writer summary) {
        boolean isRestart = count % ENTRIES_PER_RESTART == 0;
        int from = isRestart ? 0 : shared;
        int mostBytes = 3 * Short.BYTES + length - from + summary.size() + Integer.BYTES;
        if (count > 0 && usedBytes() + mostBytes > PAGE_BYTES) return false;
        if (isRestart) restarts[count / ENTRIES_PER_RESTART] = ENTRIES_AT + entries.size();
        entries.add(from).add(length - from).add(summary.size());
        entries.addBytes(name, from, length - from).addBytes(summary.bytes(), 0, summary.size());
        count++;
        return true;
    }

    int bytes() {
        return Sections.wholePages(usedBytes());
    }

    /** Writes all but the checksum, and starts again. */
    void moveTo(byte[] target, int at) {
        int end = ENTRIES_AT + entries.size();
        putInt(target, at + CHECKSUM_BYTES, end);
        putInt(target, at + RESTARTS_AT, restartCount());
        System.arraycopy(entries.bytes(), 0, target, at + ENTRIES_AT, entries.size());
        for (int i = 0; i < restartCount(); i++) putInt(target, at + end + i * Integer.BYTES, restarts[i]);
        Arrays.fill(target, at + usedBytes(), at + bytes(), (byte) 0);
        entries.clear();
        count = 0;
    }

    /** Whether each place at which a search may begin is that of the right entry, and the entry has its whole name. */
    static boolean hasSoundRestarts(byte[] block, int at) {
        int end = entriesEnd(block, at);
        var entries = new Varints.Reader().over(block, at + ENTRIES_AT, end);
        int restarts = 0;
        for (int count = 0; entries.hasNext(); count++) {
            int start = entries.position() - at;
            long shared = entries.next();
            entries.skip((int) (entries.next() + entries.next()));
            if (count % ENTRIES_PER_RESTART != 0) continue;
            if (shared != 0 || Sections.intAt(block, end + restarts++ * Integer.BYTES) != start) return false;
        }
        return restarts == Sections.intAt(block, at + RESTARTS_AT);
    }

    private int restartCount() {
        return Math.ceilDiv(count, ENTRIES_PER_RESTART);
    }

    private int usedBytes() {
        return ENTRIES_AT + entries.size() + restartCount() * Integer.BYTES;
    }

    static int entriesEnd(byte[] block, int at) {
        return at + intAt(block, at + CHECKSUM_BYTES);
    }

    /** Adds the name's summary to what the probe has found, and returns whether the block has one. */
    static boolean search(byte[] block, int at, TermProbe probe) {
        Varints.Reader in = entriesAround(block, at, probe);
        byte[] name = probe.name();
        // Every entry so far is less than the name, and the last has this much in common with it.
        int matched = 0;
        while (in.hasNext()) {
            int shared = (int) in.next();
            int own = (int) in.next();
            int summaryBytes = (int) in.next();
            int ownAt = in.position();
            in.skip(own + summaryBytes);
            if (shared > matched) continue;
            if (shared < matched) return false;
            int same = Arrays.mismatch(block, ownAt, ownAt + own, name, matched, probe.length());
            if (same < 0) {
                probe.found.addFrom(probe.read(block, ownAt + own, ownAt + own + summaryBytes));
                return true;
            }
            matched += same;
            if (matched == probe.length()
                    || (same < own && Byte.compareUnsigned(block[ownAt + same], name[matched]) > 0)) return false;
        }
        return false;
    }

    /** The entries from the last restart that is not beyond the name, up to the next. */
    private static Varints.Reader entriesAround(byte[] block, int at, TermProbe probe) {
        int end = entriesEnd(block, at);
        int last = intAt(block, at + RESTARTS_AT) - 1;
        int low = 0;
        for (int high = last; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            Varints.Reader in = probe.read(block, at + intAt(block, end + middle * Integer.BYTES), end);
            in.next();
            int own = (int) in.next();
            in.next();
            int order =
                    Arrays.compareUnsigned(block, in.position(), in.position() + own, probe.name(), 0, probe.length());
            if (order <= 0) low = middle;
            else high = middle - 1;
        }
        int row = end + low * Integer.BYTES;
        return probe.read(block, at + intAt(block, row), low == last ? end : at + intAt(block, row + Integer.BYTES));
    }
}
