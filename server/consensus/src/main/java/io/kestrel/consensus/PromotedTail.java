package io.kestrel.consensus;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * What one promoted read replica holds beyond another. Each had only committed entries, so the founders need no election to agree on
 * a log: they all take the longest.
 */
final class PromotedTail {
    private static final int BYTES_PER_ANSWER = 1 << 20;

    private PromotedTail() {}

    /**
     * Blocks. It has no entries unless this log passes through that one, and ends before a damaged one.
     *
     * @throws DamagedLogException if that is the very first
     */
    static byte[] after(Fingerprint last, SegmentLog log) {
        var out = new Encoder();
        if (last.index() >= log.lastIndex() || !passesThrough(last, log)) return out.toBytes();
        long bytes = 0;
        try {
            for (long index = last.index() + 1; index <= log.lastIndex(); index++) {
                LogEntry entry = log.provenEntry(index);
                if (bytes > 0 && bytes + entry.payload().length > BYTES_PER_ANSWER) break;
                out.fingerprint(log.fingerprintAt(index)).choice(entry.kind()).bytes(entry.payload());
                bytes += Fingerprint.MOST_BYTES + entry.payload().length;
            }
        } catch (DamagedLogException damage) {
            if (bytes == 0) throw damage;
        }
        return out.toBytes();
    }

    /** The asker has that entry, so damage to it here must not matter. */
    private static boolean passesThrough(Fingerprint last, SegmentLog log) {
        long next = last.index() + 1;
        return log.repair()
                .readableFingerprint(last.index())
                .map(last::equals)
                .orElseGet(() -> LogRecord.following(last, log.provenEntry(next), 0)
                        .header()
                        .fingerprint()
                        .equals(log.fingerprintAt(next)));
    }

    static List<LogEntry> parse(byte[] answer, Fingerprint last) {
        List<LogEntry> entries = new ArrayList<>();
        Fingerprint reached = last;
        for (var in = new Decoder(answer); in.hasMore(); ) {
            Fingerprint next = in.fingerprint();
            var entry = new LogEntry(next.index(), next.term(), in.choice(LogEntry.Kind.values()), in.bytes());
            reached = LogRecord.following(reached, entry, 0).header().fingerprint();
            check(reached.equals(next), "another founder's entry does not continue this log");
            entries.add(entry);
        }
        return entries;
    }
}
