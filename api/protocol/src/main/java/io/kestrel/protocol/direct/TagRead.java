package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.model.Limits;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.util.Arrays;

/**
 * A {@code Request} with the read of a usual decision, and its answer. Each selection names one tag, and wants a count, the newest
 * match, or whether there is any. Its names stay in the request's bytes, and one instance serves request after request.
 *
 * <p>It never finds fault. Whatever is larger, odd or wrong is left to the full parser, so that one place says what is Invalid.
 */
public final class TagRead {
    private static final int MOST_SELECTIONS = 16;
    private static final int MOST_TYPES = 16;
    private static final long FRESH = -1;
    private static final byte[] NOTHING = {};

    private enum Wanted {
        COUNT,
        NEWEST,
        EXISTENCE
    }

    private final ProtoReader in = new ProtoReader(NOTHING, 0);
    private final Question[] questions = new Question[MOST_SELECTIONS];
    private byte[] bytes = NOTHING;
    private int size;
    private long id;
    private long timeoutMillis;
    private long atLeast;

    public TagRead() {
        Arrays.setAll(questions, index -> new Question());
    }

    /** Returns whether the request is such a read. An append is known by its first few bytes. */
    public boolean parse(byte[] array, int offset, int length) {
        bytes = array;
        in.open(array, offset, length);
        size = 0;
        id = 0;
        timeoutMillis = 0;
        atLeast = FRESH;
        try {
            return request();
        } catch (IOException malformed) {
            return false;
        }
    }

    /** Lets go of the request's array. */
    public void forget() {
        bytes = NOTHING;
        in.open(NOTHING, 0, 0);
    }

    /** 0 for the default. */
    public long timeoutMillis() {
        return timeoutMillis;
    }

    public boolean isFresh() {
        return atLeast == FRESH;
    }

    /** Negative for a fresh read. */
    public long atLeast() {
        return atLeast;
    }

    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** Whether each selection lists types, and no others than these. */
    public boolean namesOnly(NameTest allowed) {
        for (int i = 0; i < size; i++) {
            Question question = questions[i];
            if (question.types == 0) return false;
            for (int type = 0; type < question.types; type++) {
                int offset = question.typeOffsets[type];
                if (!allowed.contains(bytes, offset, question.typeEnds[type] - offset)) return false;
            }
        }
        return true;
    }

    public Question question(int index) {
        return questions[index];
    }

    long id() {
        return id;
    }

    /** The fields of a {@code ReadResult}. */
    void writeAnswer(ProtoWriter out, long head) {
        out.number(Wire.ReadResult.HEAD_FIELD_NUMBER, head);
        for (int i = 0; i < size; i++) questions[i].writeAnswer(out);
    }

    private boolean request() throws IOException {
        while (in.hasMore()) {
            switch (in.tag()) {
                case Wire.Request.ID_FIELD_NUMBER << 3 | VARINT -> id = in.number();
                case Wire.Request.TIMEOUT_MILLIS_FIELD_NUMBER << 3 | VARINT ->
                    timeoutMillis = Integer.toUnsignedLong((int) in.number());
                case Wire.Request.READ_FIELD_NUMBER << 3 | SIZED -> {
                    return read() && !in.hasMore();
                }
                default -> {
                    return false;
                }
            }
        }
        return false;
    }

    private boolean read() throws IOException {
        int outer = in.enter();
        while (in.hasMore()) {
            switch (in.tag()) {
                case Wire.Read.SELECTIONS_FIELD_NUMBER << 3 | SIZED -> {
                    if (size == MOST_SELECTIONS || !questions[size++].selection()) return false;
                }
                case Wire.Read.AT_LEAST_FIELD_NUMBER << 3 | VARINT -> {
                    atLeast = in.number();
                    if (atLeast < 0) return false;
                }
                default -> {
                    return false;
                }
            }
        }
        in.leave(outer);
        return true;
    }

    /** As {@link Limits} would judge it. */
    private boolean isName(int offset, int length) {
        if (length == 0 || length > Limits.NAME_BYTES) return false;
        int allBits = 0;
        for (int at = offset; at < offset + length; at++) allBits |= bytes[at];
        return allBits >= 0
                || UnsafeByteOperations.unsafeWrap(bytes, offset, length).isValidUtf8();
    }

    /** Tests a name in UTF-8. */
    public interface NameTest {
        boolean contains(byte[] bytes, int offset, int length);
    }

    /** One selection. It is answered by showing it each type that its tag has events of. */
    public final class Question {
        private final int[] typeOffsets = new int[MOST_TYPES];
        private final int[] typeEnds = new int[MOST_TYPES];
        private int types;
        private int tagOffset;
        private int tagLength;
        private long after;
        private Wanted wanted = Wanted.COUNT;

        private long count;
        private long newest;
        private byte[] newestType = NOTHING;

        private Question() {}

        /** Where the tag's UTF-8 begins in {@link #array()}. */
        public int tagOffset() {
            return tagOffset;
        }

        public int tagLength() {
            return tagLength;
        }

        /** If so, it is about the whole log. */
        public boolean wantsCount() {
            return wanted == Wanted.COUNT;
        }

        public long after() {
            return after;
        }

        public boolean hasMatch() {
            return newest > 0;
        }

        /** @param type in UTF-8, which must not change */
        public void see(byte[] type, long countOfType, long lastOfType) {
            if (lastOfType <= after || !accepts(type)) return;
            count += countOfType;
            if (lastOfType < newest) return;
            newest = lastOfType;
            newestType = type;
        }

        private boolean accepts(byte[] type) {
            for (int i = 0; i < types; i++) {
                if (Arrays.equals(bytes, typeOffsets[i], typeEnds[i], type, 0, type.length)) return true;
            }
            return types == 0;
        }

        private void writeAnswer(ProtoWriter out) {
            int matches = out.begin(Wire.ReadResult.MATCHES_FIELD_NUMBER);
            switch (wanted) {
                case COUNT -> out.number(Wire.Matches.COUNT_FIELD_NUMBER, count);
                case EXISTENCE -> out.flag(Wire.Matches.TRUNCATED_FIELD_NUMBER, newest > 0);
                case NEWEST -> writeNewest(out);
            }
            out.end(matches);
        }

        private void writeNewest(ProtoWriter out) {
            if (newest == 0) return;
            int mark = out.begin(Wire.Matches.NEWEST_FIELD_NUMBER);
            out.number(Wire.Newest.POSITION_FIELD_NUMBER, newest);
            out.bytes(Wire.Newest.TYPE_FIELD_NUMBER, newestType);
            out.end(mark);
        }

        private boolean selection() throws IOException {
            types = 0;
            tagLength = 0;
            after = 0;
            count = 0;
            newest = 0;
            long mode = Wire.Selection.Mode.FORWARDS_VALUE;
            boolean wantsEvents = true;
            int outer = in.enter();
            while (in.hasMore()) {
                switch (in.tag()) {
                    case Wire.Selection.QUERY_FIELD_NUMBER << 3 | SIZED -> {
                        if (tagLength > 0 || !query()) return false;
                    }
                    case Wire.Selection.AFTER_FIELD_NUMBER << 3 | VARINT -> after = in.number();
                    case Wire.Selection.MODE_FIELD_NUMBER << 3 | VARINT -> mode = in.number();
                    case Wire.Selection.LIMIT_FIELD_NUMBER << 3 | VARINT -> {
                        if (in.number() != 0) return false;
                        wantsEvents = false;
                    }
                    default -> {
                        return false;
                    }
                }
            }
            in.leave(outer);
            if (mode == Wire.Selection.Mode.NEWEST_VALUE) wanted = Wanted.NEWEST;
            else if (mode == Wire.Selection.Mode.COUNT_VALUE && after == 0) wanted = Wanted.COUNT;
            else if (mode == Wire.Selection.Mode.BACKWARDS_VALUE && !wantsEvents) wanted = Wanted.EXISTENCE;
            else return false;
            return tagLength > 0 && after >= 0;
        }

        private boolean query() throws IOException {
            int outer = in.enter();
            if (!in.hasMore() || in.tag() != (Wire.Query.ITEMS_FIELD_NUMBER << 3 | SIZED) || !item() || in.hasMore())
                return false;
            in.leave(outer);
            return true;
        }

        private boolean item() throws IOException {
            int outer = in.enter();
            while (in.hasMore()) {
                int tag = in.tag();
                boolean isType = tag == (Wire.QueryItem.TYPES_FIELD_NUMBER << 3 | SIZED) && types < MOST_TYPES;
                boolean isFirstTag = tag == (Wire.QueryItem.TAGS_FIELD_NUMBER << 3 | SIZED) && tagLength == 0;
                if (!isType && !isFirstTag) return false;
                int length = in.passOver();
                int offset = in.offset() - length;
                if (!isName(offset, length)) return false;
                if (isType) {
                    typeOffsets[types] = offset;
                    typeEnds[types++] = offset + length;
                } else {
                    tagOffset = offset;
                    tagLength = length;
                }
            }
            in.leave(outer);
            return tagLength > 0;
        }
    }
}
