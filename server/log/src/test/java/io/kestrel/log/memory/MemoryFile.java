package io.kestrel.log.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file's bytes twice over: as the page cache has them, and as the disk has. */
final class MemoryFile {
    private static final int SECTOR_BYTES = 512;

    private static final int PAGE_BYTES = 4096;

    private final BitSet badPages = new BitSet();
    byte[] cached = new byte[0];
    private byte[] stored = new byte[0];
    private final BitSet dirty = new BitSet();

    void write(int offset, ByteBuffer source, int length) {
        if (offset + length > cached.length) {
            dirty.set(cached.length, offset + length);
            cached = Arrays.copyOf(cached, offset + length);
        }
        source.get(cached, offset, length);
        dirty.set(offset, offset + length);
    }

    void spoilPageAt(int offset) {
        badPages.set(offset / PAGE_BYTES);
    }

    boolean hasBadPages() {
        return !badPages.isEmpty();
    }

    void mendPages() {
        badPages.clear();
    }

    void beforeRead(int offset, int length) throws IOException {
        int bad = badPages.nextSetBit(offset / PAGE_BYTES);
        if (bad >= 0 && bad * PAGE_BYTES < offset + length) throw new IOException("Input/output error");
    }

    /** A page that is written whole is sound again. To write a part, it must be read. */
    void beforeWrite(int offset, int length) throws IOException {
        for (int page : badPages.stream().toArray()) {
            int start = page * PAGE_BYTES;
            if (offset <= start && offset + length >= Math.min(start + PAGE_BYTES, cached.length)) badPages.clear(page);
        }
        beforeRead(offset, length);
    }

    void truncate(int size) {
        badPages.clear(Math.ceilDiv(size, PAGE_BYTES), Integer.MAX_VALUE);
        if (size < cached.length) cached = Arrays.copyOf(cached, size);
    }

    void sync() {
        stored = Arrays.copyOf(stored, cached.length);
        for (int from = dirty.nextSetBit(0); from >= 0 && from < cached.length; ) {
            int to = Math.min(dirty.nextClearBit(from), cached.length);
            System.arraycopy(cached, from, stored, from, to - from);
            from = dirty.nextSetBit(to);
        }
        dirty.clear();
    }

    /** As on Linux: the bytes stay readable, but no later sync writes them. */
    void failSync() {
        dirty.clear();
    }

    /** Each sector's unsynced bytes arrive, stay as they were, or turn to garbage; the size may be old or new. */
    void losePower(RandomGenerator random) {
        int low = Math.min(stored.length, cached.length);
        int high = Math.max(stored.length, cached.length);
        stored = Arrays.copyOf(stored, random.nextBoolean() ? high : random.nextInt(low, high + 1));
        int end = Math.min(stored.length, cached.length);
        for (int sector = 0; sector < end && !dirty.isEmpty(); sector += SECTOR_BYTES) {
            int fate = random.nextInt(4);
            int sectorEnd = Math.min(end, sector + SECTOR_BYTES);
            for (int at = dirty.nextSetBit(sector); at >= 0 && at < sectorEnd; at = dirty.nextSetBit(at + 1)) {
                if (fate == 0) stored[at] = (byte) random.nextInt();
                else if (fate > 1) stored[at] = cached[at];
            }
        }
        replace(stored);
    }

    void replace(byte[] bytes) {
        stored = bytes;
        cached = bytes.clone();
        dirty.clear();
    }
}
