package io.kestrel.log.segment;

/**
 * Consecutive entries of one segment that cannot be read.
 *
 * @param endOffset where the next readable record starts, or {@link #OPEN} if none follows in this file
 */
public record Hole(long firstIndex, long lastIndex, long offset, long endOffset) {
    public static final long OPEN = Long.MAX_VALUE;

    public static Hole allOf(Segment segment, long lastIndex) {
        return new Hole(segment.firstIndex(), lastIndex, 0, OPEN);
    }

    public boolean isWholeFile() {
        return offset == 0 && endOffset == OPEN;
    }
}
