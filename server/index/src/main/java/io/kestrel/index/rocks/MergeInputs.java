package io.kestrel.index.rocks;

import io.kestrel.index.encoding.ReusedBytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.rocksdb.LiveFileMetaData;

/** The entries of several sorted runs in the order of their keys, and those of one key newest first. */
final class MergeInputs implements Closeable {
    /** By their ages. */
    private final SortedRunCursor[] cursors;
    /** The first two words of each one's key. */
    private final long[] heads;
    /** Ages. The first {@link #open} have not ended, and are in that order. */
    private final int[] order;

    private int open;

    /** @param runs newest first */
    MergeInputs(Path folder, List<List<LiveFileMetaData>> runs, byte[] from) throws IOException {
        cursors = new SortedRunCursor[runs.size()];
        Arrays.setAll(cursors, age -> new SortedRunCursor(folder, runs.get(age), from));
        heads = new long[2 * cursors.length];
        order = IntStream.range(0, cursors.length).toArray();
        open = cursors.length;
        try {
            for (int index = open - 1; index >= 0; index--) advance(index);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    boolean isOver() {
        return open == 0;
    }

    boolean isAt(ReusedBytes key) {
        return open > 0 && entry().compareKeyTo(key) == 0;
    }

    TableEntries entry() {
        return cursors[order[0]].entry();
    }

    void next() throws IOException {
        advance(0);
    }

    private void advance(int index) throws IOException {
        int moved = order[index];
        int place = step(moved) ? placeOf(moved, index) : --open;
        System.arraycopy(order, index + 1, order, index, place - index);
        order[place] = moved;
    }

    private boolean step(int age) throws IOException {
        if (!cursors[age].next()) return false;
        TableEntries entry = cursors[age].entry();
        heads[2 * age] = entry.wordOfKey(0);
        heads[2 * age + 1] = entry.wordOfKey(Long.BYTES);
        return true;
    }

    /** That of the last cursor which comes before it. */
    private int placeOf(int moved, int index) {
        // One run often has many neighbouring keys.
        if (index + 1 == open || isBefore(moved, order[index + 1])) return index;
        int low = index + 1;
        for (int high = open - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (isBefore(moved, order[middle])) high = middle - 1;
            else low = middle;
        }
        return low;
    }

    private boolean isBefore(int one, int other) {
        if (heads[2 * one] != heads[2 * other]) return heads[2 * one] < heads[2 * other];
        if (heads[2 * one + 1] != heads[2 * other + 1]) return heads[2 * one + 1] < heads[2 * other + 1];
        int ofKeys = cursors[one].entry().compareKeyTo(cursors[other].entry());
        return ofKeys < 0 || (ofKeys == 0 && one < other);
    }

    @Override
    public void close() throws IOException {
        for (SortedRunCursor cursor : cursors) cursor.close();
    }
}
