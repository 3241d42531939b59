package io.kestrel.index;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Query;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Compares the index's answers about one batch with the batch itself. */
final class BatchCheck implements Batch.Visitor {
    /** As objects, a batch's names take a hundred times its size. So it is compared a few events at a time. */
    private static final int SLICE_BYTES = 512 << 10;

    private static final int BYTES_PER_ENTRY = 300;

    private final Map<String, KeyRange> keys = new LinkedHashMap<>();
    private final Map<Term, LongStream.Builder> matches = new LinkedHashMap<>();
    private final Map<Term, AmountSum> sums = new LinkedHashMap<>();
    private String type = "";
    private long heapBytes;

    /** Either part may be empty. It is comparable so that the map stays quick with names that a client chose to share a hash. */
    private record Term(String type, String tag) implements Comparable<Term> {
        private static final Comparator<Term> ORDER =
                Comparator.comparing(Term::tag).thenComparing(Term::type);

        Query query() {
            return tag.isEmpty()
                    ? Query.ofTypes(type)
                    : type.isEmpty() ? Query.tagged(tag) : Query.typeAndTags(type, tag);
        }

        @Override
        public int compareTo(Term other) {
            return ORDER.compare(this, other);
        }
    }

    private BatchCheck() {}

    /** The first thing that they disagree about, if any. */
    static @Nullable String disagreement(Batch batch, IndexView view) {
        for (long after = batch.firstPosition() - 1; after < batch.lastPosition(); ) {
            var slice = new BatchCheck();
            long through = batch.scan(slice, after, () -> slice.heapBytes < SLICE_BYTES);
            if (slice.disagreement(view, after, through) instanceof String found) return found;
            after = through;
        }
        var wrongKey = new AtomicBoolean();
        batch.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.KeyClosed closed
                    && !new KeyState.Closed(closed.answer()).equals(view.lookUp(closed.key()))) wrongKey.set(true);
        });
        return wrongKey.get() ? "a closed key" : null;
    }

    private @Nullable String disagreement(IndexView view, long after, long through) {
        for (var key : keys.entrySet()) {
            KeyState found = view.lookUp(key.getKey());
            // A log may hold a key twice, and the index keeps the later. Whether this log does is for the audit to
            // find.
            boolean isLater = found instanceof KeyRange range
                    && range.first() > key.getValue().last();
            if (!key.getValue().equals(found) && !isLater)
                return "the key of position " + key.getValue().first();
        }
        for (var match : matches.entrySet()) {
            Query query = match.getKey().query();
            long[] positions = match.getValue().build().toArray();
            long[] found = view.find(query, after, through, false, Integer.MAX_VALUE);
            if (!Arrays.equals(found, positions) || view.count(query, after, through) != positions.length)
                return "the type or a tag of position " + positions[0];
        }
        for (var sum : sums.entrySet()) {
            if (!view.sum(sum.getKey().tag, List.of(sum.getKey().type), after, through)
                    .equals(sum.getValue())) return "an amount after position " + after;
        }
        return null;
    }

    @Override
    public void key(long firstPosition, long lastPosition, byte[] bytes, int offset, int length) {
        heapBytes += BYTES_PER_ENTRY + length;
        keys.put(new String(bytes, offset, length, StandardCharsets.UTF_8), new KeyRange(firstPosition, lastPosition));
    }

    @Override
    public void type(long position, byte[] bytes, int offset, int length) {
        type = new String(bytes, offset, length, StandardCharsets.UTF_8);
        expect(new Term(type, ""), position);
    }

    @Override
    public void tag(long position, byte[] bytes, int offset, int length) {
        String tag = new String(bytes, offset, length, StandardCharsets.UTF_8);
        expect(new Term("", tag), position);
        expect(new Term(type, tag), position);
    }

    @Override
    public void amount(long position, byte[] bytes, int offset, int length, long amount) {
        heapBytes += BYTES_PER_ENTRY + length;
        sums.merge(
                new Term(type, new String(bytes, offset, length, StandardCharsets.UTF_8)),
                AmountSum.of(amount),
                AmountSum::plus);
    }

    private void expect(Term term, long position) {
        heapBytes += BYTES_PER_ENTRY + term.tag.length();
        matches.computeIfAbsent(term, _ -> LongStream.builder()).add(position);
    }
}
