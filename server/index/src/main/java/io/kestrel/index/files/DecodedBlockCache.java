package io.kestrel.index.files;

import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sealed blocks that intersections have read. A leap in a large tag wants one posting, and would otherwise pay for a seek
 * in the files and for decoding a whole block. A sealed block never changes, so nothing here can be stale.
 */
public final class DecodedBlockCache {
    /** The map's entry, its key, and the headers of the block and its arrays. */
    private static final int ENTRY_BYTES = 200;

    /** It only says where to look. Terms that share a hash cost each other misses. */
    private record Key(long termHash, long through) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            int byTerm = Long.compare(termHash, other.termHash);
            return byTerm != 0 ? byTerm : Long.compare(through, other.through);
        }
    }

    private record Cached(Name term, PostingBlock block, long checksum) {}

    private record Generation(ConcurrentSkipListMap<Key, Cached> blocks, AtomicLong bytes) {
        Generation() {
            this(new ConcurrentSkipListMap<>(), new AtomicLong());
        }
    }

    private final long mostBytes;
    private volatile Generation current = new Generation();

    DecodedBlockCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** The term's block that covers the position, if it is here. */
    public @Nullable PostingBlock get(Name term, long position) {
        Map.Entry<Key, Cached> next = current.blocks().ceilingEntry(new Key(term.hash, position));
        if (next == null) return null;
        Cached found = next.getValue();
        return found.term().sameAs(term)
                        && found.block().covers(position)
                        && found.block().checksum() == found.checksum()
                ? found.block()
                : null;
    }

    /**
     * A full cache starts again empty, which costs each block that is still wanted one more read.
     *
     * @return false if it was full. A walk that goes on adding after that would only push out its own blocks.
     */
    public boolean put(Name term, PostingBlock sealed) {
        Generation filling = current;
        if (filling.bytes().addAndGet(ENTRY_BYTES + term.bytes.length + sealed.arrayBytes()) > mostBytes) {
            current = new Generation();
            return false;
        }
        filling.blocks().put(new Key(term.hash, sealed.through()), new Cached(term, sealed, sealed.checksum()));
        return true;
    }
}
