package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param tip the sender's last committed entry
 * @param stalenessMillis how long ago that was last known to be the cluster's too. It guides the choice of a parent,
 *     and no answer to a client rests on it.
 * @param clusterView sent when it has changed
 * @param referrals where else to try
 * @param through the fingerprint of the last of {@code entries}
 */
record FeedResponse(
        Verdict verdict,
        Member sender,
        Fingerprint tip,
        long stalenessMillis,
        @Nullable ClusterView clusterView,
        List<Vacancy> referrals,
        List<LogEntry> entries,
        Fingerprint through) {
    // Guesses that are rather too high, since growing a buffer of megabytes costs a copy and twice the room.
    private static final int ENTRY_FIELDS_BYTES = 32;
    private static final int OTHER_FIELDS_BYTES = 512;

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

    byte[] encode() {
        int entryBytes = entries.stream()
                .mapToInt(entry -> ENTRY_FIELDS_BYTES + entry.payload().length)
                .sum();
        Encoder out = new Encoder(entryBytes + (clusterView == null ? OTHER_FIELDS_BYTES : 16 * OTHER_FIELDS_BYTES))
                .choice(verdict);
        out.member(sender);
        TreeCodec.fingerprint(tip, out);
        TreeCodec.optional(out.number(stalenessMillis), clusterView, ClusterView::writeTo);
        TreeCodec.list(out, referrals, Vacancy::writeTo);
        TreeCodec.list(out, entries, TreeCodec::entry);
        TreeCodec.fingerprint(through, out);
        return out.toBytes();
    }

    static FeedResponse decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new FeedResponse(
                in.choice(Verdict.values()),
                in.member(),
                TreeCodec.readFingerprint(in),
                in.number(),
                in.flag() ? ClusterView.readFrom(in) : null,
                TreeCodec.list(in, Vacancy::readFrom),
                TreeCodec.list(in, TreeCodec::readEntry),
                TreeCodec.readFingerprint(in));
    }
}
