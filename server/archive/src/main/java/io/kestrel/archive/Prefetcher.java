package io.kestrel.archive;

import io.kestrel.archive.store.ByteSourceStream;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.CompressedFileWriter;
import io.kestrel.log.compress.DamagedBlockException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and decompresses several pieces of an object at once, ahead of a reader who takes them in order. The reader meets
 * damage only when it comes to that very block.
 */
final class Prefetcher implements ByteSource {
    private static final int PIECE_BYTES = 2 << 20;
    /** They lie on the heap, and for a moment twice. */
    private static final int PIECES_AHEAD = Math.clamp(Runtime.getRuntime().maxMemory() / 16 / PIECE_BYTES, 1, 16);

    private final ByteSource source;
    private final long bytes;
    private final Deque<CompletableFuture<byte[]>> coming = new ArrayDeque<>();
    private long asked;
    /** The piece that is being read. Null if one of its blocks is damaged. */
    private byte @Nullable [] piece;

    private Prefetcher(ByteSource source, long bytes) {
        this.source = source;
        this.bytes = bytes;
    }

    /** From that offset on. It reads no block that lies wholly before it. */
    static InputStream streamFrom(long offset, ByteSource source, long bytes) throws IOException {
        long start = offset - offset % CompressedFileWriter.BLOCK_BYTES;
        InputStream in = stream((at, length) -> source.read(start + at, length), bytes - start);
        in.skipNBytes(offset - start);
        return in;
    }

    static InputStream stream(ByteSource source, long bytes) {
        return new ByteSourceStream(new Prefetcher(source, bytes), bytes, CompressedFileWriter.BLOCK_BYTES);
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
        int from = (int) (offset % PIECE_BYTES);
        if (from == 0) piece = nextPiece();
        return piece == null
                ? source.read(offset, length)
                : Arrays.copyOfRange(piece, from, Math.min(piece.length, from + length));
    }

    private byte @Nullable [] nextPiece() throws IOException {
        for (; coming.size() < PIECES_AHEAD && asked < bytes; asked += PIECE_BYTES) coming.add(fetch(asked));
        try {
            return coming.remove().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof DamagedBlockException) return null;
            if (e.getCause() instanceof IOException failure) throw failure;
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private CompletableFuture<byte[]> fetch(long offset) {
        return ArchiveThreads.start(() -> source.read(offset, (int) Math.min(PIECE_BYTES, bytes - offset)));
    }
}
