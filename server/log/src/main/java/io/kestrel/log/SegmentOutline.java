package io.kestrel.log;

import io.kestrel.log.read.LogReader;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the hash chain leaves open about a copied segment: its memberships, barriers, no-ops and skipped batches, and the term
 * of each entry. Another log confirms it by reading a few entries, and need not be cut into the same files.
 *
 * <p>The outline holds the first and the last entry of each term, and every entry that is not a batch of the chain. That is
 * enough. Two logs that agree on the chain at the segment's two ends have the same batches in between, and so equally many
 * other entries. If the other log has each of those in the same place, it has no more. And since terms never fall, what lies
 * between two entries of one term has that term too.
 *
 * @param indexes of the entries in the outline, in order
 * @param digest a SHA-256 of those entries
 */
public record SegmentOutline(List<Long> indexes, byte[] digest) {
    private static final byte[] COVERED_BY_THE_CHAIN = {};

    /** Takes a segment's records in order. */
    public static final class Builder {
        private final List<Long> indexes = new ArrayList<>();
        private final MessageDigest digest = sha256();
        private @Nullable RecordHeader previous;

        public void add(LogRecord record) {
            RecordHeader header = record.header();
            boolean beginsATerm = previous == null
                    || previous.fingerprint().term() != header.fingerprint().term();
            if (beginsATerm) endTheTerm();
            if (!header.chained()) include(header, record.payload());
            else if (beginsATerm) include(header, COVERED_BY_THE_CHAIN);
            previous = header;
        }

        public SegmentOutline build() {
            endTheTerm();
            return new SegmentOutline(List.copyOf(indexes), digest.digest());
        }

        private void endTheTerm() {
            if (previous != null && previous.index() != indexes.getLast()) include(previous, COVERED_BY_THE_CHAIN);
        }

        private void include(RecordHeader header, byte[] payload) {
            indexes.add(header.index());
            update(digest, header, payload);
        }
    }

    static byte[] digestOf(LogReader reader, List<Long> indexes) {
        MessageDigest digest = sha256();
        for (long index : indexes) {
            RecordHeader header = reader.header(index, LogReader.Proof.REQUIRED);
            byte[] payload = header.chained()
                    ? COVERED_BY_THE_CHAIN
                    : reader.record(index, LogReader.Proof.REQUIRED).payload();
            update(digest, header, payload);
        }
        return digest.digest();
    }

    private static void update(MessageDigest digest, RecordHeader header, byte[] payload) {
        ByteBuffer fields = header.fingerprint()
                .writeTo(ByteBuffer.allocate(header.fingerprint().bytes() + 2 + Integer.BYTES))
                .put((byte) header.kind().ordinal())
                .put((byte) (header.chained() ? 1 : 0))
                .putInt(header.payloadBytes());
        digest.update(fields.array());
        digest.update(payload);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }
}
