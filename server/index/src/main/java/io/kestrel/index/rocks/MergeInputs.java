package io.kestrel.index.rocks;

import io.kestrel.index.encoding.ReusedBytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.LiveFileMetaData;

/** The entries of several sorted runs in the order of their keys, and those of one key newest first. */
final class MergeInputs implements Closeable {
    /** The first {@link #open} have not ended, and are in that order. */
    private final SortedRunCursor[] cursors;

    private int open;

    /** @param runs newest first */
    MergeInputs(Path folder, List<List<LiveFileMetaData>> runs, byte[] from) throws IOException {
        cursors = new SortedRunCursor[runs.size()];
        Arrays.setAll(cursors, age -> new SortedRunCursor(folder, runs.get(age), age, from));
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
        return cursors[0].entry();
    }

    void next() throws IOException {
        advance(0);
    }

    private void advance(int index) throws IOException {
        SortedRunCursor moved = cursors[index];
        int place = moved.next() ? placeOf(moved, index) : --open;
        System.arraycopy(cursors, index + 1, cursors, index, place - index);
        cursors[place] = moved;
    }

    /** That of the last cursor which comes before it. */
    private int placeOf(SortedRunCursor moved, int index) {
        // One run often has many neighbouring keys.
        if (index + 1 == open || isBefore(moved, cursors[index + 1])) return index;
        int low = index + 1;
        for (int high = open - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (isBefore(moved, cursors[middle])) high = middle - 1;
            else low = middle;
        }
        return low;
    }

    private static boolean isBefore(SortedRunCursor one, SortedRunCursor other) {
        int order = one.entry().compareKeyTo(other.entry());
        return order < 0 || (order == 0 && one.age < other.age);
    }

    @Override
    public void close() throws IOException {
        for (SortedRunCursor cursor : cursors) cursor.close();
    }
}
