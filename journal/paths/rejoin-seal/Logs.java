/**
 * A log is a long of up to nine 7-bit entries, first entry lowest. An entry holds the id of the leadership that wrote it
 * (2 * term, plus 1 for a second leader of that term) and, in its top bit, whether it changes the membership.
 */
final class Logs {
    static final int CHANGE = 64;

    static int len(long log) { return (70 - Long.numberOfLeadingZeros(log)) / 7; }
    static int entry(long log, int i) { return i == 0 ? 0 : (int) (log >>> 7 * (i - 1)) & 127; }
    static int writer(long log, int i) { return entry(log, i) & ~CHANGE; }
    static long prefix(long log, int k) { return log & (1L << 7 * k) - 1; }
    static long plus(long log, int entry) { return log | (long) entry << 7 * len(log); }
    static int lastTerm(long log) { return writer(log, len(log)) / 2; }
    static int lastId(long log) { return lastTerm(log) * 16 + len(log); }

    /** Odd while a change is in its joint stage. */
    static int changes(long log) {
        int count = 0;
        for (int i = 1; i <= len(log); i++) if ((entry(log, i) & CHANGE) != 0) count++;
        return count;
    }

    // One 4-bit number a node, packed in an int.
    static int get(int row, int n) { return row >>> 4 * n & 15; }
    static int set(int row, int n, int v) { return row & ~(15 << 4 * n) | v << 4 * n; }

    static long mix(long z) {
        z += 0x9e3779b97f4a7c15L;
        z = (z ^ z >>> 30) * 0xbf58476d1ce4e5b9L;
        z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
        return z ^ z >>> 31;
    }
}
