package io.kestrel.index.query;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.tags.ScannedSummaries;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The next few tags under a prefix, each with its summary as of one position. The files' share comes from the tails, which lie
 * in the order of their tags. So a cold prefix costs one scan and not a read for each tag, and no cache loses what appends need.
 */
final class SummaryListing {
    private static final int TAIL_BYTES_A_TAG = 128;

    /** Some tails need reads of their sealed blocks, and the caller may want to stop after any tag. */
    private static final int TAILS_AT_ONCE = 32;

    private final Layers layers;
    private final IndexFiles files;
    private final long through;
    private final ArrayDeque<Map.Entry<byte[], byte[]>> tails = new ArrayDeque<>();
    private final NavigableSet<byte[]> inMemory;
    private final ScannedSummaries ofTails = new ScannedSummaries();
    private final TypeCounts summary = new TypeCounts();

    /** Beyond this name the files or the memtables may have tags that were not taken. Null if both have given all. */
    private byte @Nullable [] completeThrough;

    private long tailBytes;
    private byte[] name = {};

    SummaryListing(String prefix, String afterTag, int mostTags, Layers layers, IndexFiles files, long through) {
        this.layers = layers;
        this.files = files;
        this.through = through;
        var wanted = new TagListing(prefix, afterTag, mostTags);
        inMemory = wanted.withMemtables(layers);
        if (inMemory.size() == mostTags) completeThrough = inMemory.last();
        files.scanTails(wanted.start(), (term, tail) -> {
            if (wanted.wasListedBefore(term)) return true;
            if (!wanted.hasPrefix(term) || !isComplete(term)) return false;
            tails.add(Map.entry(term, tail));
            tailBytes += term.length + tail.length;
            if (tails.size() < mostTags && tailBytes < (long) TAIL_BYTES_A_TAG * mostTags) return true;
            completeThrough = term;
            return false;
        });
        if (completeThrough != null) inMemory.tailSet(completeThrough, false).clear();
    }

    private boolean isComplete(byte[] term) {
        return completeThrough == null || Arrays.compareUnsigned(term, completeThrough) <= 0;
    }

    boolean next() {
        if (tails.isEmpty() && inMemory.isEmpty()) return false;
        int order = tails.isEmpty()
                ? 1
                : inMemory.isEmpty()
                        ? -1
                        : Arrays.compareUnsigned(tails.getFirst().getKey(), inMemory.first());
        summary.clear();
        if (order <= 0) takeTail();
        if (order >= 0) takeFromMemtables();
        return true;
    }

    private void takeTail() {
        if (!ofTails.next()) {
            List<Map.Entry<byte[], PostingBlock>> decoded = tails.stream()
                    .limit(TAILS_AT_ONCE)
                    .map(tail -> Map.entry(tail.getKey(), decode(tail.getValue())))
                    .toList();
            ofTails.goOnWith(ScannedSummaries.pieceOf(decoded, files, Math.min(through, layers.flushedThrough())));
            check(ofTails.next(), "a piece has a summary for each of its tails");
        }
        name = tails.removeFirst().getKey();
        ofTails.addTo(summary);
    }

    private PostingBlock decode(byte[] tail) {
        try {
            return PostingBlock.decode(tail, false);
        } catch (DamagedIndexException damage) {
            throw files.remember(damage);
        }
    }

    private void takeFromMemtables() {
        name = inMemory.removeFirst();
        var term = new Name(name);
        for (int i = 0; i < layers.memtables().size(); i++) {
            Memtable memtable = layers.memtables().get(i);
            if (layers.endOf(i) <= layers.flushedThrough() || memtable.after >= through) continue;
            check(memtable.after >= layers.flushedThrough(), "the files end inside a memtable");
            int number = memtable.terms.find(term);
            memtable.addCounts(number, through, summary);
            summary.add(memtable.sums(number, memtable.after, through));
        }
    }

    String tag() {
        return TagListing.tagOf(name);
    }

    /** It is used again for the next tag. */
    TypeCounts summary() {
        return summary;
    }

    /** Whether the prefix has no tag beyond those that it has given. */
    boolean hasEnded() {
        return completeThrough == null && tails.isEmpty() && inMemory.isEmpty();
    }
}
