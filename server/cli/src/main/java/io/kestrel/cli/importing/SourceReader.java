package io.kestrel.cli.importing;

import io.kestrel.model.Causes;
import io.kestrel.node.importing.Importer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One thread cuts the files into pieces of whole lines, many parse those, and {@link #next} returns them in order. */
final class SourceReader implements AutoCloseable {
    private static final int PIECE_BYTES = 512 << 10;

    /** The largest event fits, even if JSON spells each of its bytes with six. */
    private static final int MOST_LINE_BYTES = 8 << 20;

    /** An export begins a line so if it may hold a whole append, which is eight times the largest event, or all rules. */
    private static final List<String> LONG_LINE_STARTS = List.of("{\"followUp\":", "{\"rules\":");

    private final Importer importer;
    private final ExecutorService parsers;
    private final BlockingQueue<CompletableFuture<Optional<ParsedLines>>> pieces;
    private final AtomicLong bytesRead = new AtomicLong();
    private volatile boolean closed;

    SourceReader(List<SourceFile> files, Importer importer) {
        this.importer = importer;
        int threads = Math.min(Runtime.getRuntime().availableProcessors(), 32);
        parsers = Executors.newFixedThreadPool(
                threads,
                Thread.ofPlatform().name("kestrel-import-parser-", 1).daemon().factory());
        pieces = new ArrayBlockingQueue<>(4 * threads);
        Thread.ofPlatform().name("kestrel-import-reader").daemon().start(() -> readAll(files));
    }

    /** Null at the end of the last file. It must not be called after a piece with a fault. */
    @Nullable
    ParsedLines next() {
        try {
            return pieces.take().join().orElse(null);
        } catch (CompletionException e) {
            throw Causes.unwrap(e) instanceof RuntimeException cause ? cause : e;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for the source");
        }
    }

    /** As they are in the files, compressed or not. */
    long bytesRead() {
        return bytesRead.get();
    }

    /** Does not wait for the reader, since a pipe can keep that for any time. */
    @Override
    public void close() {
        closed = true;
        parsers.shutdown();
        pieces.clear();
    }

    private void readAll(List<SourceFile> files) {
        var end = new CompletableFuture<Optional<ParsedLines>>();
        try {
            for (SourceFile file : files) {
                if (!new Cutter(file).readToEnd()) break;
            }
            end.complete(Optional.empty());
        } catch (RuntimeException | Error e) {
            end.completeExceptionally(e);
        }
        if (!closed) put(end);
    }

    private void put(CompletableFuture<Optional<ParsedLines>> piece) {
        try {
            pieces.put(piece);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while reading the source");
        }
    }

    private final class Cutter {
        private final SourceFile file;
        private byte[] buffer = new byte[PIECE_BYTES];
        private int filled;
        private boolean beginsFile = true;

        Cutter(SourceFile file) {
            this.file = file;
        }

        boolean readToEnd() {
            try (InputStream in = file.open(bytesRead::addAndGet)) {
                for (int read; (read = in.read(buffer, filled, buffer.length - filled)) >= 0; ) {
                    filled += read;
                    if (filled == buffer.length && !makeRoom()) return false;
                }
                send(filled, null);
                return true;
            } catch (IOException e) {
                send(
                        endOfWholeLines(),
                        "cannot be read: " + e.getMessage()
                                + ". If the file is damaged, earlier lines may be too; a run on a sound copy compares them all");
                return false;
            }
        }

        private boolean makeRoom() {
            int end = endOfWholeLines();
            if (end > 0) {
                send(end, null);
            } else if (filled < mostLineBytes()) {
                buffer = Arrays.copyOf(buffer, Math.min(2 * filled, mostLineBytes()));
            } else {
                send(0, "is longer than " + mostLineBytes() + " bytes, which no event within the limits needs");
                return false;
            }
            return true;
        }

        private int mostLineBytes() {
            String start = new String(buffer, 0, 16, StandardCharsets.UTF_8);
            return LONG_LINE_STARTS.stream().anyMatch(start::startsWith) ? 8 * MOST_LINE_BYTES : MOST_LINE_BYTES;
        }

        private int endOfWholeLines() {
            int end = filled;
            while (end > 0 && buffer[end - 1] != '\n') end--;
            return end;
        }

        private void send(int length, @Nullable String faultAfter) {
            byte[] bytes = buffer;
            var lines = new ParsedLines(file, beginsFile, importer.newLookUps());
            put(CompletableFuture.supplyAsync(() -> Optional.of(lines.parse(bytes, length, faultAfter)), parsers));
            beginsFile = false;
            filled -= length;
            buffer = new byte[Math.clamp(2L * filled, PIECE_BYTES, Math.max(filled, MOST_LINE_BYTES))];
            System.arraycopy(bytes, length, buffer, 0, filled);
        }
    }
}
