package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.files.IndexFiles;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;

/**
 * The summaries of all postings through one position, worked out from the index's own files. What those say about a position
 * never changes, so it needs no snapshot, and keeps no old files on the disk however long it takes. A term that is newer than the
 * position has an empty summary.
 */
public final class StoredSummaries implements Summaries, AutoCloseable {
    private static final int BYTES_AT_ONCE = 128 << 10;
    /** What a search of sealed blocks counts as. */
    private static final int SEEK_BYTES = 1024;

    private final IndexFiles files;
    private final TermSummaries terms;
    private final long through;
    private final Queue<Map.Entry<byte[], byte[]>> tails = new ArrayDeque<>();
    private final TypeCounts summary = new TypeCounts();
    /** Empty after the last. */
    private byte[] unreadFrom = {Name.TAG};

    private byte[] name = {};
    private PostingBlock tail = PostingBlock.EMPTY;
    private long bytesRead;

    public StoredSummaries(IndexFiles files, long through) {
        this.files = files;
        this.terms = new TermSummaries(files);
        this.through = through;
    }

    /** Before the first step: leaves out the names before this one. */
    void beginAt(byte[] first) {
        unreadFrom = first;
    }

    @Override
    public boolean next() {
        if (tails.isEmpty()) readMore();
        if (!(tails.poll() instanceof Map.Entry<byte[], byte[]> stored)) return false;
        name = stored.getKey();
        tail = decode(stored.getValue());
        fill(through, summary);
        return true;
    }

    /** The present term's summary through this position or an earlier one. */
    public void fill(long position, TypeCounts into) {
        if (terms.fill(name, tail, position, into)) bytesRead += SEEK_BYTES;
    }

    private PostingBlock decode(byte[] tail) {
        try {
            return PostingBlock.decode(tail, false);
        } catch (DamagedIndexException damage) {
            throw files.remember(damage);
        }
    }

    private void readMore() {
        terms.close();
        if (unreadFrom.length == 0) return;
        long enough = bytesRead + BYTES_AT_ONCE;
        unreadFrom = files.scanTails(unreadFrom, (term, tail) -> {
            tails.add(Map.entry(term, tail));
            bytesRead += term.length + tail.length;
            return bytesRead < enough;
        });
    }

    long bytesRead() {
        return bytesRead;
    }

    @Override
    public byte[] name() {
        return name;
    }

    @Override
    public int nameLength() {
        return name.length;
    }

    @Override
    public void addTo(TypeCounts sum) {
        sum.add(summary);
    }

    @Override
    public void close() {
        terms.close();
    }
}
