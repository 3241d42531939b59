package io.kestrel.index.tags;

import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.IndexStore.Seeker;
import org.jspecify.annotations.Nullable;

/** Works out the summaries of terms whose tails a scan has read. Most need nothing more. For one thread. */
final class TermSummaries implements AutoCloseable {
    private final IndexFiles files;
    private @Nullable Seeker seeker;

    TermSummaries(IndexFiles files) {
        this.files = files;
    }

    /** Returns whether it had to search the sealed blocks. */
    boolean fill(byte[] term, PostingBlock tail, long through, TypeCounts into) {
        into.clear();
        if (PostingSummary.fillFromTail(tail, through, into)) return false;
        if (seeker == null) seeker = files.newSeeker(true);
        new PostingSummary(files, seeker, new Name(term)).fill(tail, through, into);
        return true;
    }

    /** A seeker must be newer than the tails that it serves, so this also comes before more tails are read. */
    @Override
    public void close() {
        if (seeker != null) seeker.close();
        seeker = null;
    }
}
