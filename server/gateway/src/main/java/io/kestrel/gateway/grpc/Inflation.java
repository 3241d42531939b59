package io.kestrel.gateway.grpc;

import io.kestrel.gateway.call.FairScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Inflates one gzip member (RFC 1952) in short steps. Each step is bounded by what goes in as well as by what comes out,
 * since blocks can be made that cost time and inflate to nothing. A stream from the JDK would run on through those.
 */
final class Inflation {
    /** What zlib keeps outside the heap. */
    static final int OVERHEAD_BYTES = 48 << 10;

    private static final int HEADER_BYTES = 10;
    private static final int LONGEST_TEXT_BYTES = 1024;
    private static final int TRAILER_BYTES = 8;
    private static final int MAGIC_AND_DEFLATE = 0x088b1f;
    private static final int HAS_CHECKSUM = 2;
    private static final int HAS_EXTRA = 4;
    private static final int HAS_NAME = 8;
    private static final int HAS_COMMENT = 16;

    private final ByteBuffer compressed;
    private final int trailerAt;
    private final byte[] inflated;
    private final Inflater inflater;
    private final CRC32 checksum = new CRC32();
    private int fed;
    private int filled;

    Inflation(byte[] gzip, int length) throws IOException {
        this.compressed = littleEndian(gzip);
        this.trailerAt = gzip.length - TRAILER_BYTES;
        this.fed = endOfHeader();
        this.inflated = new byte[length];
        this.inflater = new Inflater(true);
    }

    /** Gzip ends with the size of its contents. A message that lies about that is found out at that size. */
    static long declaredLength(byte[] gzip) throws IOException {
        if (gzip.length < HEADER_BYTES + TRAILER_BYTES) throw new IOException("it is too short");
        return Integer.toUnsignedLong(littleEndian(gzip).getInt(gzip.length - Integer.BYTES));
    }

    /** Returns whether it is finished. */
    boolean advance() throws IOException {
        if (inflater.needsInput() && fed < trailerAt) {
            int count = Math.min(FairScheduler.BYTES_PER_TURN, trailerAt - fed);
            inflater.setInput(compressed.slice(fed, count));
            fed += count;
        }
        int count = inflate(Math.min(FairScheduler.BYTES_PER_TURN, inflated.length - filled));
        checksum.update(inflated, filled, count);
        filled += count;
        if (!inflater.finished()) {
            if (count == 0 && inflater.needsInput() && fed == trailerAt) throw new IOException("it ends early");
            return false;
        }
        boolean whole = filled == inflated.length && fed - inflater.getRemaining() == trailerAt;
        if (whole && compressed.getInt(trailerAt) == (int) checksum.getValue()) return true;
        throw new IOException("its contents do not match its trailer");
    }

    byte[] inflated() {
        return inflated;
    }

    void close() {
        inflater.end();
    }

    private int inflate(int mostBytes) throws IOException {
        try {
            if (mostBytes > 0) return inflater.inflate(inflated, filled, mostBytes);
            if (inflater.inflate(new byte[1]) == 0) return 0;
            throw new IOException("it holds more than its trailer says");
        } catch (DataFormatException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private int endOfHeader() throws IOException {
        if ((compressed.getInt(0) & 0xFF_FFFF) != MAGIC_AND_DEFLATE) throw new IOException("it has another format");
        int flags = compressed.get(3);
        int at = HEADER_BYTES;
        if ((flags & HAS_EXTRA) != 0) at += Character.BYTES + compressed.getChar(at);
        if ((flags & HAS_NAME) != 0) at = endOfText(at);
        if ((flags & HAS_COMMENT) != 0) at = endOfText(at);
        if ((flags & HAS_CHECKSUM) != 0) at += Character.BYTES;
        if (at > trailerAt) throw new IOException("its header has no end");
        return at;
    }

    private int endOfText(int from) throws IOException {
        for (int at = from; at < Math.min(trailerAt, from + LONGEST_TEXT_BYTES); at++) {
            if (compressed.get(at) == 0) return at + 1;
        }
        throw new IOException("its header has no end");
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
