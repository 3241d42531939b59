package io.kestrel.node.admission;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import java.util.List;

/**
 * What some parts of a request hold beyond {@link Charge#ofRequest}, which knows only of bytes and fields. {@code
 * ChargedMemoryTest} holds these figures against a node's live heap.
 */
public final class RequestSize {
    /** Its findings, its footprint, its place in the encoded batch, and the key that it may be given. */
    public static final int MEMBER_BYTES = 256;
    /** As a message and in the model, with its lists. */
    public static final int EVENT_BYTES = 128;
    /** An entry of metadata is two strings. */
    public static final int ENTRY_BYTES = 24;

    /** One letter beyond Latin-1 doubles a whole string, and the buffer that it is encoded into may grow too. */
    private static final int WIDE_COPIES = 2;

    private static final char LAST_NARROW = 0xFF;
    private static final int FIRST_WIDE_IN_UTF8 = 0xC4;

    private RequestSize() {}

    /** All that a group holds besides the copies of its bytes, for one that was not counted as it was decoded. */
    public static long ofDecoded(Group group) {
        long bytes = of(group.shared());
        for (Append member : group.members()) {
            bytes += MEMBER_BYTES + Charge.ofFields(1) + of(member.key()) + of(member.condition());
            for (Limit limit : member.limits()) bytes += of(limit.taken()) + of(limit.returned());
            for (Event event : member.events()) {
                bytes += EVENT_BYTES + Charge.ofFields(2) + of(event.type()) + of(event.tags());
                for (var entry : event.metadata().entrySet()) bytes += of(entry.getKey()) + of(entry.getValue());
            }
        }
        return bytes;
    }

    public static boolean isWide(byte utf8) {
        return Byte.toUnsignedInt(utf8) >= FIRST_WIDE_IN_UTF8;
    }

    public static long ofWideText(long length) {
        return WIDE_COPIES * length;
    }

    public static long ofText(byte[] utf8, int offset, int length) {
        for (int i = offset; i < offset + length; i++) {
            if (isWide(utf8[i])) return ofWideText(length);
        }
        return 0;
    }

    public static long ofText(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) > LAST_NARROW) return ofWideText(text.length());
        }
        return 0;
    }

    private static long of(Condition condition) {
        long bytes = 0;
        for (Clause clause : condition.clauses()) bytes += of(clause.query());
        return bytes;
    }

    private static long of(Query query) {
        long bytes = Charge.ofFields(2);
        for (Query.Item item : query.items()) bytes += Charge.ofFields(1) + of(item.tags()) + of(item.types());
        return bytes;
    }

    private static long of(List<String> names) {
        long bytes = 0;
        for (int i = 0; i < names.size(); i++) bytes += of(names.get(i));
        return bytes;
    }

    private static long of(String text) {
        return Charge.ofFields(1) + ofText(text);
    }
}
