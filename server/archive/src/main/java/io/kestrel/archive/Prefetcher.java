package io.kestrel.archive;

import io.kestrel.archive.store.ByteSourceStream;
import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Fetches and decompresses several pieces of an object at once, ahead of a reader who takes them in order. */
final class Prefetcher implements ByteSource {
    private static final int PIECE_BYTES = 2 << 20;
    private static final int PIECES_AHEAD = 16;

    private final ByteSource source;
    private final long bytes;
    private final Deque<CompletableFuture<byte[]>> coming = new ArrayDeque<>();
    private long asked;

    private Prefetcher(ByteSource source, long bytes) {
        this.source = source;
        this.bytes = bytes;
    }

    static InputStream stream(ByteSource source, long bytes) {
        return new ByteSourceStream(new Prefetcher(source, bytes), bytes, PIECE_BYTES);
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
        for (; coming.size() < PIECES_AHEAD && asked < bytes; asked += PIECE_BYTES) coming.add(fetch(asked));
        try {
            return coming.remove().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) throw failure;
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private CompletableFuture<byte[]> fetch(long offset) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return source.read(offset, (int) Math.min(PIECE_BYTES, bytes - offset));
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                Thread::startVirtualThread);
    }
}
