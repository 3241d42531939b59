package io.kestrel.node.admission;

import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.FlatPick;

/**
 * What some parts of a request hold beyond {@link Charge#ofRequest}, which knows only of bytes and fields. {@code
 * ChargedMemoryTest} holds these figures against a node's live heap.
 */
public final class RequestSize {
    /** Its findings, its answer, its place in the encoded batch, and the key that it may be given. */
    public static final int MEMBER_BYTES = 256;
    /** As a message and in the model, with its lists. */
    public static final int EVENT_BYTES = 128;
    /** An entry of metadata is two strings. */
    public static final int ENTRY_BYTES = 24;

    /** A clause has a count of its own, and is decoded if the summaries of tags cannot answer it. */
    private static final int QUERY_FIELD_BYTES = 48;

    /** A pick's pools and types are decoded, into a list and a map. */
    private static final int PICK_NAME_BYTES = 96;

    /** One letter beyond Latin-1 doubles a whole string, and the buffer that it is encoded into may grow too. */
    private static final int WIDE_COPIES = 2;

    private static final char LAST_NARROW = 0xFF;
    private static final int FIRST_WIDE_IN_UTF8 = 0xC4;

    private RequestSize() {}

    public static long of(FlatGroup group) {
        return Charge.ofRequest(group.length(), group.fields())
                + (long) MEMBER_BYTES * group.members()
                + (long) EVENT_BYTES * group.eventCount()
                + (long) QUERY_FIELD_BYTES * group.queryFields()
                + (group.pick() instanceof FlatPick pick ? (long) PICK_NAME_BYTES * pick.names() : 0);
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
}
