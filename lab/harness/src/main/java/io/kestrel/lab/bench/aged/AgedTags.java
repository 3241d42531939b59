package io.kestrel.lab.bench.aged;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.tags.Boundary;
import io.kestrel.index.tags.RunWriter;
import io.kestrel.index.tags.Span;
import io.kestrel.index.tags.StoredSummaries;
import io.kestrel.index.tags.Summaries;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Builds the model's directory of tag summaries from its RocksDB files. A node would build one run, in which every tag costs one
 * read. This leaves what years of flushes do: an old run, and younger ones that are about half way to being merged into it.
 */
final class AgedTags {
    /** The share of the log that lies after each run but the last. */
    private static final double[] SHARES_AFTER = {1.0 / 32, 1.0 / 96, 1.0 / 384, 1.0 / 1536};

    private AgedTags() {}

    static void write(RocksStore store, IndexOptions options) throws IOException {
        Path folder = store.folder();
        // These know only of the log's own events.
        try (var runs = Files.newDirectoryStream(folder, "*.tags")) {
            for (Path run : runs) Files.delete(run);
        }
        List<RunWriter> writers = new ArrayList<>();
        try {
            var files = new IndexFiles(store, options);
            Boundary end = Boundary.of(Objects.requireNonNull(files.checkpoint()));
            try (var stored = new StoredSummaries(files, end.position())) {
                for (Span span : spansThrough(end))
                    writers.add(new RunWriter(folder, span, writers.isEmpty(), new Share(stored, span)));
                while (stored.next()) {
                    for (RunWriter writer : writers) writer.copy(1);
                }
            }
            for (RunWriter writer : writers) writer.finish();
        } finally {
            for (RunWriter writer : writers) writer.close();
        }
    }

    private static List<Span> spansThrough(Boundary end) {
        List<Span> spans = new ArrayList<>();
        Boundary after = Boundary.of(new IndexCheckpoint(ChainHead.EMPTY, 0, 0));
        for (double share : SHARES_AFTER) {
            var cut = new Boundary((long) (end.position() * (1 - share)), spans.size());
            spans.add(new Span(after, cut));
            after = cut;
        }
        spans.add(new Span(after, end));
        return spans;
    }

    /** What lies within one span of whichever term {@code whole} stands at. */
    private record Share(StoredSummaries whole, Span span, TypeCounts before, TypeCounts through) implements Summaries {
        Share(StoredSummaries whole, Span span) {
            this(whole, span, new TypeCounts(), new TypeCounts());
        }

        @Override
        public boolean next() {
            return true;
        }

        @Override
        public byte[] name() {
            return whole.name();
        }

        @Override
        public int nameLength() {
            return whole.nameLength();
        }

        @Override
        public void addTo(TypeCounts sum) {
            if (span.after().position() > 0) whole.fill(span.after().position(), before);
            whole.fill(span.through().position(), through);
            for (int row = 0, earlier = 0; row < through.size(); row++) {
                long count = through.count(row);
                if (earlier < before.size() && before.code(earlier) == through.code(row))
                    count -= before.count(earlier++);
                if (count > 0) sum.add(through.code(row), count, through.last(row));
            }
            if (through.second() > span.after().position()) sum.mention(through.secondCode(), through.second());
        }
    }
}
