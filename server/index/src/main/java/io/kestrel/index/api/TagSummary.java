package io.kestrel.index.api;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.encoding.TagName;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeCounts;

/**
 * One row for each type that a tag has events of, with their count and the last one's position. {@link
 * IndexView#summarize} fills it. Each thread keeps its own and uses it again, so that a look-up allocates nothing.
 */
public final class TagSummary {
    public static final int NO_ROW = -1;

    private static final TypeCodes NO_TYPES = new TypeCodes();

    /** The rows mean something only after {@link #FILLED}. */
    public enum Outcome {
        FILLED,
        /** Only from {@link IndexView#withoutFileReads}. Ask the whole view, on a thread that may wait. */
        NEEDS_DISK,
        /** The tag has a type beyond the log's first 1,023, which are not counted apart. Ask with a query instead. */
        NEEDS_QUERY
    }

    private final TagName name = new TagName();
    private final TypeCounts rows = new TypeCounts();
    private TypeCodes typeCodes = NO_TYPES;
    private boolean hasCounts;

    /** The number of rows, which is 0 for a tag that was never used. */
    public int size() {
        return rows.size();
    }

    public long count(int row) {
        check(hasCounts, "a summary of recent events has no counts");
        return rows.count(row);
    }

    public long last(int row) {
        return rows.last(row);
    }

    /** The position of the tag's last event of any type, or 0. */
    public long last() {
        return rows.newest();
    }

    /** Whether the row is of the type with this name in UTF-8. */
    public boolean isType(int row, byte[] type, int offset, int length) {
        return typeCodes.spells(rows.code(row), type, offset, length);
    }

    /** The row of the type with this name in UTF-8, or {@link #NO_ROW}. */
    public int rowOf(byte[] type, int offset, int length) {
        for (int row = 0; row < rows.size(); row++) {
            if (isType(row, type, offset, length)) return row;
        }
        return NO_ROW;
    }

    public String type(int row) {
        return typeCodes.typeOf(rows.code(row));
    }

    /** The array is shared, and must not be changed. */
    public byte[] typeUtf8(int row) {
        return typeCodes.utf8(rows.code(row));
    }

    /** For the index: empties it for another tag, and returns the rows to fill. */
    public TypeCounts begin(byte[] tag, int offset, int length, TypeCodes codes, boolean withCounts) {
        name.set(tag, offset, length);
        typeCodes = codes;
        hasCounts = withCounts;
        rows.clear();
        return rows;
    }

    /** For the index. */
    public TagName name() {
        return name;
    }
}
