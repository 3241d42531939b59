package io.kestrel.archive;

import io.kestrel.log.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Names say what an archive holds, so each ends with a checksum of itself, against a listing that was damaged on its way. */
final class CheckedName {
    private static final int SUFFIX_LENGTH = 9;

    private CheckedName() {}

    static String of(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return text + "." + HexFormat.of().toHexDigits(Bytes.checksum(bytes, 0, bytes.length));
    }

    /** The fields between its dots. Null unless it is intact and has so many; the last may hold dots itself. */
    static String @Nullable [] fieldsOf(String name, int count) {
        String text = name.substring(0, Math.max(0, name.length() - SUFFIX_LENGTH));
        String[] fields = text.split("\\.", count);
        return of(text).equals(name) && fields.length == count ? fields : null;
    }

    /** A number that sorts as text. */
    static String padded(long number) {
        String digits = Long.toString(number);
        return "0".repeat(19 - digits.length()) + digits;
    }
}
