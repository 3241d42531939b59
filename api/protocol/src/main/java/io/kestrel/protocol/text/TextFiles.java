package io.kestrel.protocol.text;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.MalformedInputException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Users' text is UTF-8, with or without the byte order mark that Windows tools put first. Nothing else is guessed at. */
public final class TextFiles {
    /** Follows the name of what was read. */
    public static final String NOT_UTF_8 = "is not valid UTF-8; save it as UTF-8, not as UTF-16 or in a code page";

    private static final String MARK = "\uFEFF";

    private TextFiles() {}

    /** @throws CharacterCodingException if it is {@link #NOT_UTF_8} */
    public static String read(Path file) throws IOException {
        String text = Files.readString(file);
        if (hasNul(text)) throw new MalformedInputException(1);
        return withoutMark(text);
    }

    public static String withoutMark(String text) {
        return text.startsWith(MARK) ? text.substring(MARK.length()) : text;
    }

    /** How many bytes come before the text. */
    public static int markBytes(byte[] utf8) {
        return utf8.length >= 3 && utf8[0] == (byte) 0xEF && utf8[1] == (byte) 0xBB && utf8[2] == (byte) 0xBF ? 3 : 0;
    }

    /** No text has one, but UTF-16 without its mark passes for UTF-8 that is full of them. */
    public static boolean hasNul(String text) {
        return text.indexOf('\0') >= 0;
    }
}
