package io.kestrel.log.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Native memory for a large table that is read at random. With small pages, each such read also misses in the page tables. */
public final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    /** A smaller table is not worth the wait while the kernel finds huge pages. */
    private static final long LEAST_BYTES = 4 * PAGE_BYTES;

    private static final int MADV_HUGEPAGE = 14;

    private HugePages() {}

    /** Like {@link Arena#allocate(long, long)}, but the memory is not cleared. Linux uses huge pages for it if it has them. */
    public static MemorySegment allocate(Arena arena, long bytes, long alignment) {
        return bytes >= LEAST_BYTES
                        && Libc.allocate(arena, bytes, Math.max(alignment, PAGE_BYTES), MADV_HUGEPAGE)
                                instanceof MemorySegment advised
                ? advised
                : arena.allocate(bytes, alignment);
    }
}
