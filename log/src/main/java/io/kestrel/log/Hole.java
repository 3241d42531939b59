package io.kestrel.log;

/**
 * Consecutive entries of one segment that cannot be read.
 *
 * @param endOffset where the next readable record starts, or {@link #OPEN} if none follows in this file
 */
record Hole(long firstIndex, long lastIndex, long offset, long endOffset) {
    static final long OPEN = Long.MAX_VALUE;
}
