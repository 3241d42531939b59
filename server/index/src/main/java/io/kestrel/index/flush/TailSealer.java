package io.kestrel.index.flush;

import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Memtable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps tails short. A flush adds to most tails blindly; for a few it reads the tail, cuts full blocks off its front,
 * and writes it anew.
 *
 * <p>Which few? Nobody knows a tail's length without reading it, so each new posting elects its term with a chance of
 * one in a block's size. A term that fills a block in one flush is always elected. Most terms get only a few postings, have
 * short tails, and cost a read of the disk. Their chance is a quarter of that. So one that trickles in over years is elected
 * about once in four blocks, and the chance that its tail grows eighty blocks long is about one in a hundred million.
 *
 * @param blocks the newly sealed blocks by their keys, in order
 * @param tails by term number: the tails that replace the stored ones
 * @param replaced the numbers of those terms
 */
record TailSealer(NavigableMap<byte[], byte[]> blocks, Map<Integer, byte[]> tails, BitSet replaced) {
    /** A term trickles in if it takes more flushes than this to fill a block. */
    private static final int TRICKLE_FLUSHES = 8;

    private static final int TRICKLE_BLOCKS = 4;

    static TailSealer empty() {
        return new TailSealer(new TreeMap<>(Arrays::compareUnsigned), new HashMap<>(), new BitSet());
    }

    /** The numbers of the elected terms, in the order given. Neighbours in the files then share their reads. */
    static int[] elect(Memtable memtable, int[] order, int blockPostings, RandomGenerator random) {
        var elected = new BitSet(order.length);
        for (int number = 0; number < order.length; number++) {
            int postings = memtable.postingCount(number);
            boolean trickles = postings < blockPostings / TRICKLE_FLUSHES;
            if (random.nextInt(trickles ? TRICKLE_BLOCKS * blockPostings : blockPostings) < postings)
                elected.set(number);
        }
        return Arrays.stream(order).filter(elected::get).toArray();
    }

    /** Null unless this term's stored tail is replaced. */
    byte @Nullable [] tailOf(int number) {
        return replaced.get(number) ? tails.get(number) : null;
    }

    /**
     * Reads the tails of these terms, so on a long log it mostly waits for the disk.
     *
     * @param mostFlushed a bound on a term's postings in the files. It costs one read or none, where a tail costs one in each run that has a part.
     */
    static TailSealer of(
            Memtable memtable, int[] elected, IndexFiles files, ToLongFunction<byte[]> mostFlushed, int blockPostings) {
        TailSealer sealing = empty();
        var out = new Varints.Writer();
        for (int number : elected) {
            PostingRun run = memtable.run(number, Long.MAX_VALUE);
            byte[] term = memtable.terms.name(number);
            if (run.size() <= blockPostings && mostFlushed.applyAsLong(term) <= blockPostings - run.size()) continue;
            PostingBlock stored = files.readTail(term);
            if (stored.size() + run.size() <= blockPostings) continue;
            PostingBlock tail = stored.extended(
                    run,
                    blockPostings,
                    block -> sealing.blocks.put(IndexFiles.blockKey(term, block.through()), block.encode(out)));
            sealing.tails.put(number, tail.encode(out));
            sealing.replaced.set(number);
        }
        return sealing;
    }

    /** Takes in the sealing of other terms. */
    void addAll(TailSealer other) {
        blocks.putAll(other.blocks);
        tails.putAll(other.tails);
        replaced.or(other.replaced);
    }
}
