package io.kestrel.log.read;

import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a part of a record's payload without holding the rest. The checksum covers only the whole, so it is checked with the first
 * piece. Whoever joins the pieces checks the batch's hash, and begins again if that is wrong.
 */
final class PieceReader {
    private static final int STEP_BYTES = 128 << 10;

    private PieceReader() {}

    /** Null if the bytes are not those that the header describes. */
    static @Nullable EntryPiece read(SegmentFile records, long recordAt, RecordHeader header, int offset, int mostBytes)
            throws IOException {
        long payloadAt = recordAt + header.headerBytes();
        if (offset == 0 && !isIntact(records, payloadAt, header)) return null;
        int from = Math.min(offset, header.payloadBytes());
        byte[] bytes = new byte[Math.min(mostBytes, header.payloadBytes() - from)];
        if (records.read(payloadAt + from, bytes, 0) < bytes.length) return null;
        return new EntryPiece(
                header.index(), header.fingerprint().term(), header.payloadBytes(), from, ByteBuffer.wrap(bytes));
    }

    private static boolean isIntact(SegmentFile records, long payloadAt, RecordHeader header) throws IOException {
        var checksum = new CRC32C();
        for (int done = 0; done < header.payloadBytes(); done += STEP_BYTES) {
            byte[] step = new byte[Math.min(STEP_BYTES, header.payloadBytes() - done)];
            if (records.read(payloadAt + done, step, 0) < step.length) return false;
            checksum.update(step);
        }
        return (int) checksum.getValue() == header.payloadChecksum();
    }
}
