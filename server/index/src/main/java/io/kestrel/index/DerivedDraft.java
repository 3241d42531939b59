package io.kestrel.index;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.keys.FilterDraft;
import io.kestrel.index.tags.Boundary;
import io.kestrel.index.tags.RunWriter;
import io.kestrel.index.tags.ScannedSummaries;
import io.kestrel.index.tags.Span;
import io.kestrel.log.batch.ChainHead;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Builds the filter of keys and the tag summaries of a copied index, from the very entries that its {@link ContentCheck} sums. So
 * they owe nothing to the source, and take no scan of their own.
 */
final class DerivedDraft implements Closeable {
    /** What some consecutive entries add. */
    @SuppressWarnings("ArrayRecordComponent")
    record Piece(List<byte[]> keys, byte[] summaries) {}

    /** Gathers a piece, on any thread. */
    static final class Gathered {
        final List<byte[]> keys = new ArrayList<>();
        final List<Map.Entry<byte[], PostingBlock>> tails = new ArrayList<>();
    }

    private final IndexFiles files;
    private final IndexCheckpoint checkpoint;
    private final ScannedSummaries summaries = new ScannedSummaries();
    private final RunWriter run;
    private final FilterDraft filter;

    /** @param origin the head that the log's first batch follows */
    DerivedDraft(Path folder, IndexOptions options, IndexFiles files, ChainHead origin, IndexCheckpoint checkpoint)
            throws IOException {
        this.files = files;
        this.checkpoint = checkpoint;
        var span = new Span(Boundary.of(new IndexCheckpoint(origin, 0, 0)), Boundary.of(checkpoint));
        run = RunWriter.inPlaceOfAll(folder, span, summaries);
        try {
            filter = new FilterDraft(folder, options);
        } catch (IOException e) {
            run.close();
            throw e;
        }
    }

    /** For any thread, but not from within a scan. */
    Piece pieceOf(Gathered entries) {
        return new Piece(entries.keys, ScannedSummaries.pieceOf(entries.tails, files, checkpoint.through()));
    }

    /** Pieces come in the order of their entries, on one thread. */
    void add(Piece piece) {
        try {
            filter.add(piece.keys);
            summaries.goOnWith(piece.summaries);
            run.copy(Integer.MAX_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Once the index has passed. */
    void finish() throws IOException {
        run.finish();
        filter.finish(checkpoint);
    }

    @Override
    public void close() throws IOException {
        filter.close();
        run.close();
    }
}
