package io.kestrel.log.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Ties an entry into the <i>entry chain</i>, which covers what the batches' chain leaves out: terms, memberships, barriers and
 * skipped batches. Every log works the links out for itself, so they are never sent with the entries.
 *
 * <p>The chain begins at the first barrier of format 4, and takes in every entry from there on. A batch enters by the hash that it
 * already has, so a link costs the same for any batch, and does not depend on how that is stored.
 *
 * @param previous the link of the entry before; zero where the chain begins
 * @param content a batch's own hash, or a hash of any other payload
 */
public record EntryLink(ChainHash previous, ChainHash content) {
    /** Ends every barrier of format 4 or later. Earlier ones end in a text, and no UTF-8 has these bytes. */
    private static final byte[] BEGINS_THE_CHAIN = {-1, -1, -1, -1, -1, -1, -1, 4};

    private static final int HASHED_BYTES = 2 * ChainHash.BYTES + Fingerprint.UNLINKED_BYTES + 2;

    /** A barrier's payload, marked so that the chain begins there unless it has already. */
    public static byte[] beginningTheChain(byte[] barrier) {
        return ByteBuffer.allocate(barrier.length + BEGINS_THE_CHAIN.length)
                .put(barrier)
                .put(BEGINS_THE_CHAIN)
                .array();
    }

    public static boolean covers(LogEntry entry, Fingerprint previous) {
        if (previous.isLinked()) return true;
        byte[] payload = entry.payload();
        int markAt = payload.length - BEGINS_THE_CHAIN.length;
        return entry.kind() == LogEntry.Kind.BARRIER
                && markAt >= 0
                && Arrays.equals(payload, markAt, payload.length, BEGINS_THE_CHAIN, 0, BEGINS_THE_CHAIN.length);
    }

    /** Null for an entry from before the chain begins. */
    public static @Nullable EntryLink of(LogEntry entry, Fingerprint previous) {
        return covers(entry, previous)
                ? new EntryLink(previous.link(), contentOf(entry.kind(), entry.payload()))
                : null;
    }

    /** @param chain the batches' chain once that entry has been offered to it */
    public static Fingerprint fingerprintOf(LogEntry entry, Fingerprint previous, ChainHead chain) {
        var unlinked = new Fingerprint(entry.index(), entry.term(), chain);
        return of(entry, previous) instanceof EntryLink link
                ? link.applyTo(unlinked, entry.kind(), !chain.equals(previous.chain()))
                : unlinked;
    }

    /** Of a batch it takes the header's word. */
    public static ChainHash contentOf(LogEntry.Kind kind, byte[] payload) {
        return kind == LogEntry.Kind.BATCH && payload.length >= Batch.HEADER_BYTES
                ? ChainHash.readFrom(ByteBuffer.wrap(payload))
                : ChainHash.of(payload, 0);
    }

    /**
     * That fingerprint with the link that it must have.
     *
     * @param chained whether the entry extends the batches' chain
     */
    public Fingerprint applyTo(Fingerprint entry, LogEntry.Kind kind, boolean chained) {
        ByteBuffer hashed = previous.writeTo(ByteBuffer.allocate(HASHED_BYTES))
                .putLong(entry.index())
                .putLong(entry.term())
                .put((byte) kind.ordinal())
                .put((byte) (chained ? 1 : 0));
        content.writeTo(entry.chain().writeTo(hashed));
        return new Fingerprint(entry.index(), entry.term(), entry.chain(), ChainHash.of(hashed.array(), 0));
    }
}
