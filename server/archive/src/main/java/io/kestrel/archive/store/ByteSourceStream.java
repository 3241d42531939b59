package io.kestrel.archive.store;

import io.kestrel.log.compress.ByteSource;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Reads so many bytes of a source from its start, in pieces. */
public final class ByteSourceStream extends InputStream {
    private final ByteSource source;
    private final long bytes;
    private final int pieceBytes;
    private long offset;
    private byte[] piece = {};
    private int used;

    public ByteSourceStream(ByteSource source, long bytes, int pieceBytes) {
        this.source = source;
        this.bytes = bytes;
        this.pieceBytes = pieceBytes;
    }

    ByteSourceStream(ByteSource source, long bytes) {
        this(source, bytes, 256 << 10);
    }

    @Override
    public int read() throws IOException {
        return hasMore() ? piece[used++] & 0xff : -1;
    }

    @Override
    public int read(byte[] target, int from, int length) throws IOException {
        if (length == 0) return 0;
        if (!hasMore()) return -1;
        int count = Math.min(length, piece.length - used);
        System.arraycopy(piece, used, target, from, count);
        used += count;
        return count;
    }

    private boolean hasMore() throws IOException {
        if (used < piece.length) return true;
        if (offset == bytes) return false;
        int length = (int) Math.min(pieceBytes, bytes - offset);
        byte[] next = source.read(offset, length);
        if (next.length != length) throw new EOFException("a file ends too soon");
        piece = next;
        used = 0;
        offset += length;
        return true;
    }
}
