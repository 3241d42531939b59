package io.kestrel.index.api;

import io.kestrel.log.io.PageLoad;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One row for each type that a tag has events of, with their count and the last one's position. {@link
 * IndexView#summarize} fills it. Each thread keeps its own and uses it again, so that a look-up allocates nothing.
 */
public final class TagSummary {
    public static final int NO_ROW = -1;

    /** The rows mean something only after {@link #FILLED}. */
    public enum Outcome {
        FILLED,
        /** Only from {@link IndexView#withoutFileReads}. Ask the whole view, on a thread that may wait. */
        NEEDS_DISK,
        /** The tag has a type beyond the log's first 1,023, which are not counted apart. Ask with a query instead. */
        NEEDS_QUERY
    }

    /** The index's side. */
    public interface Rows {
        int size();

        long count(int row);

        long last(int row);

        String type(int row);

        byte[] typeUtf8(int row);

        @Nullable
        PageLoad missing();
    }

    private @Nullable Rows rows;

    /** The number of rows, which is 0 for a tag that was never used. */
    public int size() {
        return filled().size();
    }

    public long count(int row) {
        return filled().count(row);
    }

    public long last(int row) {
        return filled().last(row);
    }

    /** The position of the tag's last event of any type, or 0. */
    public long last() {
        long last = 0;
        for (int row = 0; row < size(); row++) last = Math.max(last, last(row));
        return last;
    }

    /** Whether the row is of the type with this name in UTF-8. */
    public boolean isType(int row, byte[] type, int offset, int length) {
        byte[] own = typeUtf8(row);
        return Arrays.equals(own, 0, own.length, type, offset, offset + length);
    }

    /** The row of the type with this name in UTF-8, or {@link #NO_ROW}. */
    public int rowOf(byte[] type, int offset, int length) {
        for (int row = 0; row < size(); row++) {
            if (isType(row, type, offset, length)) return row;
        }
        return NO_ROW;
    }

    public String type(int row) {
        return filled().type(row);
    }

    /** The array is shared, and must not be changed. */
    public byte[] typeUtf8(int row) {
        return filled().typeUtf8(row);
    }

    /** After {@link Outcome#NEEDS_DISK}, as {@link OutOfTimeException#missing}. */
    public @Nullable PageLoad missing() {
        return filled().missing();
    }

    private Rows filled() {
        return Objects.requireNonNull(rows, "the summary has not been filled");
    }

    /** For the index, which uses them again. */
    public @Nullable Rows rows() {
        return rows;
    }

    /** For the index. */
    public void show(Rows filling) {
        rows = filling;
    }
}
