package io.kestrel.node.heal;

import io.kestrel.log.batch.Fingerprint;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a replica says of one index of its log.
 *
 * @param agreed whether its own chain has been found to be the majority's
 * @param holdsEveryCommit see {@link io.kestrel.consensus.Consensus#holdsEveryCommit}
 * @param committedIndex it has applied its log this far, so Raft will never replace those entries
 * @param fingerprint of that index, or of its last entry if the log is shorter; null if that entry is damaged
 */
record ChainReport(
        boolean agreed,
        boolean holdsEveryCommit,
        long committedIndex,
        @Nullable Fingerprint fingerprint) {
    private static final int FIXED_BYTES = 2 + Long.BYTES;

    byte[] encode() {
        var out = ByteBuffer.allocate(FIXED_BYTES + (fingerprint == null ? 0 : fingerprint.bytes()))
                .put((byte) (agreed ? 1 : 0))
                .put((byte) (holdsEveryCommit ? 1 : 0))
                .putLong(committedIndex);
        return (fingerprint == null ? out : fingerprint.writeTo(out)).array();
    }

    static ChainReport decode(byte[] bytes) {
        Fingerprint entry = Fingerprint.parse(bytes, FIXED_BYTES, bytes.length);
        if (bytes.length != FIXED_BYTES && entry == null)
            throw new IllegalArgumentException("a chain report of " + bytes.length + " bytes");
        var in = ByteBuffer.wrap(bytes);
        return new ChainReport(in.get() == 1, in.get() == 1, in.getLong(), entry);
    }

    /** Whether it would hold that entry by now, had that been committed. */
    boolean hasGoneBeyond(Fingerprint entry) {
        return committedIndex >= entry.index() || (fingerprint != null && fingerprint.term() > entry.term());
    }

    boolean confirms(Fingerprint own) {
        return own.equals(fingerprint);
    }

    /**
     * Whether the two logs differ in a way that Raft will never repair. It takes entries of one index and term to be the
     * same, and it replaces an entry of another term only if that has not been committed.
     */
    boolean contradicts(ChainReport other) {
        if (fingerprint == null || !(other.fingerprint instanceof Fingerprint theirs)) return false;
        if (fingerprint.index() != theirs.index() || fingerprint.equals(theirs)) return false;
        return fingerprint.term() == theirs.term() || theirs.index() <= Math.min(committedIndex, other.committedIndex);
    }
}
