package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.model.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param tip the sender's last committed entry
 * @param stalenessMillis how long ago that was last known to be the cluster's too. It guides the choice of a parent,
 *     and no answer to a client rests on it.
 * @param clusterView sent when it has changed
 * @param referrals where else to try
 * @param piece of a large batch that follows {@code entries}. It is written last.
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
        out.flag(true).text(sender.zone());
        if (clusterView != null) clusterView.writeZonesTo(out);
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
        List<LogEntry> entries = TreeCodec.list(in, FeedResponse::readEntry);
        Fingerprint through = TreeCodec.readFingerprint(in);
        if (in.takeSetFlag()) {
            sender = sender.withZone(in.text());
            if (clusterView != null) clusterView = clusterView.withZonesFrom(in);
        }
        EntryPiece piece = in.hasMore() ? TreeCodec.readPiece(in) : null;
        return new FeedResponse(verdict, sender, tip, stalenessMillis, clusterView, referrals, entries, piece, through);
    }

    private static LogEntry readEntry(Decoder in) {
        return new LogEntry(in.number(), in.number(), in.choice(LogEntry.Kind.values()), in.bytes());
    }
}
