package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.IndexStore.Seeker;
import org.jspecify.annotations.Nullable;

/** Works out one term's summary from its postings. One block gives all the counts, but a type's last position may lie in any. */
final class PostingSummary {
    private final IndexFiles files;
    private final Seeker seeker;
    private final Name term;
    private @Nullable PostingBlock lastRead;

    PostingSummary(IndexFiles files, Seeker seeker, Name term) {
        this.files = files;
        this.seeker = seeker;
        this.term = term;
    }

    /** Fills an empty summary if the tail alone is enough for that. If not, it returns false and leaves it empty. */
    static boolean fillFromTail(PostingBlock tail, long through, TypeCounts summary) {
        int postings = tail.countThrough(through);
        if (tail.after() > 0 && postings < 2) return false;
        summary.add(tail, 0, postings);
        for (int i = 0; i < tail.earlierTypes(); i++) {
            long last = summary.lastOfType(tail.earlierCode(i));
            if (last == 0) {
                summary.clear();
                return false;
            }
            summary.add(tail.earlierCode(i), tail.earlierCount(i), last);
        }
        summary.add(tail.earlierSums());
        return true;
    }

    /** Fills an empty summary with the postings through a position, which the tail must reach. */
    void fill(PostingBlock tail, long through, TypeCounts summary) {
        if (through == 0) return;
        PostingBlock block = through > tail.after() ? tail : blockAt(through);
        int postings = block.countThrough(through);
        if (postings == 0 && block.after() > 0) {
            block = blockAt(block.after());
            postings = block.size();
        }
        summary.add(block, 0, postings);
        summary.add(block.earlierSums());
        if (postings == 1 && block.after() > 0) {
            PostingBlock before = blockAt(block.after());
            summary.mention(before.typeCode(before.size() - 1), before.through());
        }
        for (int i = 0; i < block.earlierTypes(); i++) {
            int code = block.earlierCode(i);
            long last = summary.lastOfType(code);
            summary.add(
                    code, block.earlierCount(i), last > 0 ? last : find(code, block.earlierCount(i), block.after()));
        }
    }

    /** The position of the type's posting with this rank. It tries the nearest block, and then bisects by the counts. */
    private long find(int code, long rank, long through) {
        TypeFilter type = TypeFilter.of(new int[] {code});
        long low = 1;
        for (long high = through, guess = high; low <= high; guess = (low + high) >>> 1) {
            PostingBlock block = blockAt(guess);
            if (block.rank(block.through(), type) < rank) {
                low = block.through() + 1;
                continue;
            }
            for (int i = block.size() - 1; i >= 0; i--) {
                if (block.typeCode(i) == code) return block.position(i);
            }
            high = block.after();
        }
        throw files.remember(new DamagedIndexException("a block counts postings that no block before it has"));
    }

    private PostingBlock blockAt(long position) {
        if (lastRead == null || !lastRead.covers(position))
            lastRead = files.sealedBlock(term, position, seeker, lastRead);
        return lastRead;
    }
}
