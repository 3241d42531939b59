package io.kestrel.index.flush;

import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Memtable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Keeps tails short. A flush adds to most tails blindly; for a few it reads the tail, cuts full blocks off its front,
 * and writes it anew.
 *
 * <p>Which few? Nobody knows a tail's length without reading it, so each new posting elects its term with a chance of
 * one in a block's size. A term that fills a block in one flush is always elected. One that trickles in over years is
 * elected about once a block, and the chance that its tail grows twenty blocks long is about one in a hundred million.
 *
 * @param blocks the newly sealed blocks by their keys, in order
 * @param tails by term number: the tails that replace the stored ones
 */
record TailSealer(NavigableMap<byte[], byte[]> blocks, Map<Integer, byte[]> tails) {
    static TailSealer empty() {
        return new TailSealer(new TreeMap<>(Arrays::compareUnsigned), new HashMap<>());
    }

    /** The numbers of the elected terms. */
    static int[] elect(Memtable memtable, int blockPostings, RandomGenerator random) {
        return IntStream.range(0, memtable.terms.size())
                .filter(number -> random.nextInt(blockPostings)
                        < memtable.run(number, Long.MAX_VALUE).size())
                .toArray();
    }

    /** Reads the tails of these terms, so on a long log it mostly waits for the disk. */
    static TailSealer of(Memtable memtable, int[] elected, IndexFiles files, int blockPostings) {
        TailSealer sealing = empty();
        var out = new Varints.Writer();
        for (int number : elected) {
            PostingRun run = memtable.run(number, Long.MAX_VALUE);
            byte[] term = memtable.terms.name(number);
            PostingBlock stored = files.readTail(term);
            if (stored.size() + run.size() <= blockPostings) continue;
            PostingBlock tail = stored.extended(
                    run,
                    blockPostings,
                    block -> sealing.blocks.put(IndexFiles.blockKey(term, block.through()), block.encode(out)));
            sealing.tails.put(number, tail.encode(out));
        }
        return sealing;
    }

    /** Takes in the sealing of other terms. */
    void addAll(TailSealer other) {
        blocks.putAll(other.blocks);
        tails.putAll(other.tails);
    }
}
