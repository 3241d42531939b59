package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.model.Member;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param tip the sender's last committed entry
 * @param stalenessMillis how long ago that was last known to be the cluster's too. It guides the choice of a parent,
 *     and no answer to a client rests on it.
 * @param clusterView sent when it has changed
 * @param referrals where else to try
 * @param piece of a large batch that follows {@code entries}. It is written last, and only for an asker that takes pieces.
 * @param through the fingerprint of the piece's entry, or else of the last of {@code entries}
 */
record FeedResponse(
        Verdict verdict,
        Member sender,
        Fingerprint tip,
        long stalenessMillis,
        @Nullable ClusterView clusterView,
        List<Vacancy> referrals,
        List<LogEntry> entries,
        @Nullable EntryPiece piece,
        Fingerprint through) {
    /** A larger batch would not arrive in time over a slow link, or would crowd a small heap. */
    static final int MOST_WHOLE_BYTES = (int) Math.min(4 << 20, LargeEntryLock.SMALL_ENTRY_BYTES);

    /** An entry's index, term, kind and length. */
    private static final int ENTRY_FIELDS_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;

    private static final int FINGERPRINT_BYTES = 6 * Long.BYTES;

    enum Verdict {
        /** The asker's entry is the sender's too. */
        SAME,
        /** The sender does not have that entry yet. */
        BEHIND,
        DIFFERENT,
        FULL,
        /** The sender is not ready, is out of date, or lies below the asker. */
        UNFIT
    }

    /**
     * Like {@link #encode()}, but it takes the payload out of the last of {@code entries}. That waits outside the heap while the
     * answer is allocated, so the heap never holds both.
     */
    byte[] encodeGivingUpLastEntry() {
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer payload = moveLastPayloadTo(arena);
            byte[] rest = encode();
            int lengthAt = rest.length - FINGERPRINT_BYTES - Integer.BYTES;
            return ByteBuffer.allocate(rest.length + payload.remaining())
                    .put(rest, 0, lengthAt)
                    .putInt(payload.remaining())
                    .put(payload)
                    .put(rest, rest.length - FINGERPRINT_BYTES, FINGERPRINT_BYTES)
                    .array();
        }
    }

    private ByteBuffer moveLastPayloadTo(Arena arena) {
        LogEntry last = entries.removeLast();
        entries.add(new LogEntry(last.index(), last.term(), last.kind(), new byte[0]));
        return arena.allocateFrom(ValueLayout.JAVA_BYTE, last.payload()).asByteBuffer();
    }

    /** The buffer is sized exactly, since a small node has no room for a second copy of a large entry. */
    byte[] encode() {
        if (entries.isEmpty()) return encode(new Encoder(256), entries);
        int bytes = encode(new Encoder(256), List.of()).length;
        for (LogEntry entry : entries) bytes += ENTRY_FIELDS_BYTES + entry.payload().length;
        return encode(new Encoder(bytes), entries);
    }

    private byte[] encode(Encoder out, List<LogEntry> some) {
        out.choice(verdict);
        out.member(sender);
        TreeCodec.fingerprint(tip, out);
        TreeCodec.optional(out.number(stalenessMillis), clusterView, ClusterView::writeTo);
        TreeCodec.list(out, referrals, Vacancy::writeTo);
        TreeCodec.list(out, some, TreeCodec::entry);
        TreeCodec.fingerprint(through, out);
        if (piece != null) TreeCodec.piece(piece, out);
        return out.toBytes();
    }

    static FeedResponse decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        Verdict verdict = in.choice(Verdict.values());
        Member sender = in.member();
        Fingerprint tip = TreeCodec.readFingerprint(in);
        long stalenessMillis = in.number();
        ClusterView clusterView = in.flag() ? ClusterView.readFrom(in) : null;
        List<Vacancy> referrals = TreeCodec.list(in, Vacancy::readFrom);
        List<LogEntry> entries = new ArrayList<>();
        EntryPiece piece = readEntries(in, entries);
        Fingerprint through = TreeCodec.readFingerprint(in);
        if (in.hasMore()) piece = TreeCodec.readPiece(in);
        return new FeedResponse(verdict, sender, tip, stalenessMillis, clusterView, referrals, entries, piece, through);
    }

    /** An earlier release ends an answer with a batch of any size. That is returned as one piece, which needs no copy. */
    private static @Nullable EntryPiece readEntries(Decoder in, List<LogEntry> entries) {
        for (long left = in.number(); left > 0; left--) {
            long index = in.number();
            long term = in.number();
            LogEntry.Kind kind = in.choice(LogEntry.Kind.values());
            ByteBuffer payload = in.slice();
            var whole = new EntryPiece(index, term, payload.remaining(), 0, payload);
            if (left == 1 && kind == LogEntry.Kind.BATCH && payload.remaining() > MOST_WHOLE_BYTES) return whole;
            entries.add(new LogEntry(index, term, kind, whole.toArray()));
        }
        return null;
    }
}
