package io.kestrel.index.tags;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Up to 256 KiB of a run's blocks, then their {@link Fences}, then their {@link PartitionFilter}. Each of the three may be held in memory, and so may {@link PackedCounts} of the blocks. */
final class RunPartition {
    static final int USUAL_BLOCK_BYTES = 64 * Sections.PAGE_BYTES;

    enum Part {
        FENCES,
        FILTER,
        BLOCKS,
        COUNTS
    }

    /** Until they have been packed once, the counts are planned at this share of the blocks. */
    private static final int BLOCK_BYTES_PER_PACKED = 5;

    private final long offset;
    private final int blockBytes;
    private final int fenceBytes;
    private final int filterBytes;

    private volatile byte @Nullable [] blocks;
    private volatile byte @Nullable [] fences;
    private volatile byte @Nullable [] filter;
    private volatile byte @Nullable [] counts;
    private volatile int countBytes;

    private volatile BitSet filterParities = new BitSet(0);

    RunPartition(long offset, int blockBytes, int fenceBytes, int filterBytes) {
        this.offset = offset;
        this.blockBytes = blockBytes;
        this.fenceBytes = fenceBytes;
        this.filterBytes = filterBytes;
        this.countBytes = blockBytes / BLOCK_BYTES_PER_PACKED;
    }

    long offset(Part part) {
        return switch (part) {
            case BLOCKS, COUNTS -> offset;
            case FENCES -> offset + blockBytes;
            case FILTER -> offset + blockBytes + fenceBytes;
        };
    }

    int bytes(Part part) {
        return switch (part) {
            case BLOCKS -> blockBytes;
            case FENCES -> fenceBytes;
            case FILTER -> filterBytes;
            case COUNTS -> countBytes;
        };
    }

    /** Null unless it is in memory. */
    byte @Nullable [] held(Part part) {
        return switch (part) {
            case BLOCKS -> blocks;
            case FENCES -> fences;
            case FILTER -> filter;
            case COUNTS -> counts;
        };
    }

    /** False only if its filter is in memory, and rules the name out. */
    boolean mayHold(long hash) {
        return !(filter instanceof byte[] held) || PartitionFilter.mayHold(held, filterParities, hash);
    }

    void dropAll() {
        for (Part part : Part.values()) hold(part, null);
    }

    void hold(Part part, byte @Nullable [] bytes) {
        switch (part) {
            case BLOCKS -> blocks = bytes;
            case FENCES -> fences = bytes;
            case FILTER -> {
                if (bytes != null) filterParities = PartitionFilter.paritiesOf(bytes);
                filter = bytes;
            }
            case COUNTS -> {
                if (bytes != null) countBytes = bytes.length;
                counts = bytes;
            }
        }
    }
}
