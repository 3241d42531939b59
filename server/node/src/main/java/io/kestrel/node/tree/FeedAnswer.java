package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.Fingerprint;
import io.kestrel.log.LogEntry;
import io.kestrel.model.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param tip the sender's last committed entry
 * @param stalenessMillis how long ago that was last known to be the cluster's too. It guides the choice of a parent,
 *     and no answer to a client rests on it.
 * @param outlook sent when it has changed
 * @param referrals where else to try
 * @param through the fingerprint of the last of {@code entries}
 */
record FeedAnswer(
        Verdict verdict,
        Member sender,
        Fingerprint tip,
        long stalenessMillis,
        @Nullable Outlook outlook,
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
        Encoder out = new Encoder(entryBytes + (outlook == null ? OTHER_FIELDS_BYTES : 16 * OTHER_FIELDS_BYTES))
                .choice(verdict);
        out.member(sender);
        Fields.fingerprint(tip, out);
        Fields.optional(out.number(stalenessMillis), outlook, Outlook::writeTo);
        Fields.list(out, referrals, Vacancy::writeTo);
        Fields.list(out, entries, Fields::entry);
        Fields.fingerprint(through, out);
        return out.toBytes();
    }

    static FeedAnswer decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new FeedAnswer(
                in.choice(Verdict.values()),
                in.member(),
                Fields.readFingerprint(in),
                in.number(),
                in.flag() ? Outlook.readFrom(in) : null,
                Fields.list(in, Vacancy::readFrom),
                Fields.list(in, Fields::readEntry),
                Fields.readFingerprint(in));
    }
}
