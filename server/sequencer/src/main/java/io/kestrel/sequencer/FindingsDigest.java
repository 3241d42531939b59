package io.kestrel.sequencer;

/**
 * What {@link Findings} say, in a few bytes, for comparing those of two indexes as of one position. It is no defence against a node
 * that lies, only against an index that is wrong.
 *
 * @param keys those that were certainly used up by that position
 * @param latestKeys those that were closed at it or later, which one index may know of before another
 * @param rules those under which the balances were counted
 */
public record FindingsDigest(long keys, long latestKeys, long clauses, long rules, long balances) {
    public enum Match {
        SAME,
        /** One of the indexes is wrong. */
        DIFFERENT,
        /** A key was closed, or a rule changed, between the two. Findings that are made later can be compared. */
        UNCLEAR
    }

    /** Each part decides whether the next is looked up at all, so the first difference is the one that counts. */
    public Match compareWith(FindingsDigest other) {
        if (keys != other.keys) return Match.DIFFERENT;
        if (latestKeys != other.latestKeys) return Match.UNCLEAR;
        if (clauses != other.clauses) return Match.DIFFERENT;
        if (rules != other.rules) return Match.UNCLEAR;
        return balances == other.balances ? Match.SAME : Match.DIFFERENT;
    }

    /** SplitMix64's step. Digests of parts are added up, so that their order does not matter. */
    public static long mix(long digest, long value) {
        long mixed = (digest + 1) * 0x9e3779b97f4a7c15L + value;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    /** Of some balances together. */
    static final class OfBalances {
        long rules;
        long values;

        void add(Balance balance) {
            long identity = balance.identity();
            rules += identity;
            values += mix(mix(identity, balance.value), balance.second());
        }
    }
}
