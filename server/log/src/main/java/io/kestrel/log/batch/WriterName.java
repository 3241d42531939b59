package io.kestrel.log.batch;

import java.nio.charset.StandardCharsets;

/** The name of the token that appended an event. It is ASCII, and its length fits in seven bits. */
public final class WriterName {
    static final int MOST_BYTES = Byte.MAX_VALUE;

    private WriterName() {}

    public static void write(String name, byte[] target, int at) {
        for (int i = 0; i < name.length(); i++) target[at + i] = (byte) name.charAt(i);
    }

    /** Neighbours mostly have one writer, so it returns {@code likely} if that is what the bytes spell. */
    public static String read(byte[] source, int from, int to, String likely) {
        boolean isSame = to - from == likely.length();
        for (int at = from; isSame && at < to; at++) isSame = source[at] == likely.charAt(at - from);
        return isSame ? likely : new String(source, from, to - from, StandardCharsets.US_ASCII);
    }
}
