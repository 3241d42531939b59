package io.kestrel.index.keys;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Hashing;
import io.kestrel.log.io.HugePages;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A blocked Bloom filter outside the heap. A key has one bit in each of the eight words of one cache line. The top bit of a word
 * makes its parity odd, so a word with a flipped bit, or one that was zeroed, says "maybe". One thread adds at a time, while any number ask.
 */
final class BloomPage implements AutoCloseable {
    static final int BLOCK_BYTES = 64;
    /** So many keys are best given to {@link #addAll} at once. */
    static final int GROUP = 32;

    private static final int WORDS_PER_BLOCK = 8;
    private static final int BITS_PER_WORD = 63;
    private static final long EMPTY_WORD = 1L << BITS_PER_WORD;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment words;
    private final long blocks;
    private final long seed;
    /** With another seed or size every key would look absent. */
    private final long checkOfSeedAndBlocks;

    private long setBits;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    BloomPage(long bytes, long seed) {
        this.blocks = bytes / BLOCK_BYTES;
        this.seed = seed;
        this.checkOfSeedAndBlocks = seed + blocks;
        this.words = HugePages.allocate(arena, bytes(), BLOCK_BYTES);
        for (long at = 0; at < bytes(); at += Long.BYTES) words.set(JAVA_LONG, at, EMPTY_WORD);
    }

    long bytes() {
        return blocks * BLOCK_BYTES;
    }

    long seed() {
        return seed;
    }

    long hash(byte[] name, int offset, int length) {
        return Hashing.seeded(seed, name, offset, length);
    }

    /** False only if the key was never added. */
    boolean mayHold(long hash) {
        long block = blockOf(hash);
        long choices = ContentDigest.join(hash, 0);
        long missing = 0;
        try {
            for (int w = 0; w < WORDS_PER_BLOCK; w++) {
                long word = words.get(JAVA_LONG, block + (long) w * Long.BYTES);
                missing |= bitOf(choices, w) & ~word & -(Long.bitCount(word) & 1L);
            }
        } catch (IllegalStateException freedMeanwhile) {
            return true;
        }
        return missing == 0 || seed + blocks != checkOfSeedAndBlocks;
    }

    /** Loads the key's block into the processor's cache. The caller must use the result. */
    long touch(long hash) {
        return words.get(JAVA_LONG, blockOf(hash));
    }

    /** Returns false if it surely held the key already. A word with the wrong parity keeps it. */
    boolean add(long hash) {
        long block = blockOf(hash);
        long choices = ContentDigest.join(hash, 0);
        long added = 0;
        long odd = 1;
        for (int w = 0; w < WORDS_PER_BLOCK; w++) {
            long at = block + (long) w * Long.BYTES;
            long word = words.get(JAVA_LONG, at);
            long fresh = bitOf(choices, w) & ~word;
            long count = Long.bitCount(fresh);
            words.set(JAVA_LONG, at, word ^ fresh ^ (count << BITS_PER_WORD));
            added += count;
            odd &= Long.bitCount(word);
        }
        setBits += added;
        return added > 0 || odd == 0;
    }

    /** Like {@link #add} for each, but their misses in the processor's cache overlap. */
    void addAll(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) sum += touch(hashes[i]);
        touched = sum;
        for (int i = 0; i < count; i++) add(hashes[i]);
    }

    private long blockOf(long hash) {
        return Math.unsignedMultiplyHigh(hash, blocks) * BLOCK_BYTES;
    }

    private static long bitOf(long choices, int word) {
        return 1L << ((((choices >>> (Byte.SIZE * word)) & 0xFF) * BITS_PER_WORD) >>> Byte.SIZE);
    }

    /** The share of its bits that are set. Unlike a count of keys, it does not change when a key is added again. */
    double fill() {
        return (double) setBits / (blocks * WORDS_PER_BLOCK * BITS_PER_WORD);
    }

    /** The {@link #fill} of a page that has so many bits of memory for each key. */
    static double fillAt(double bitsPerKey) {
        return 1 - Math.exp(-BLOCK_BYTES * Byte.SIZE / bitsPerKey / BITS_PER_WORD);
    }

    boolean hasFlippedBits() {
        long odd = 1;
        for (long at = 0; at < bytes(); at += Long.BYTES) odd &= Long.bitCount(words.get(JAVA_LONG, at));
        return odd == 0 || seed + blocks != checkOfSeedAndBlocks;
    }

    /** Keys may be added meanwhile. The file then has some of their bits, and all those of earlier keys. */
    void writeTo(StreamedFile.Writer out) throws IOException {
        out.room(Long.BYTES).putLong(checkOfSeedAndBlocks);
        for (long at = 0; at < bytes(); at += Long.BYTES) out.room(Long.BYTES).putLong(words.get(JAVA_LONG, at));
    }

    /** For a new page. */
    void readFrom(StreamedFile.Reader in) throws IOException {
        if (in.next(Long.BYTES).getLong() != checkOfSeedAndBlocks) throw new StreamedFile.DamagedException();
        for (long at = 0; at < bytes(); at += Long.BYTES) {
            long word = in.next(Long.BYTES).getLong();
            words.set(JAVA_LONG, at, word);
            setBits += Long.bitCount(word & ~EMPTY_WORD);
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}
