package io.kestrel.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An event's opaque bytes. */
public final class Data {
    public static final Data EMPTY = new Data(new byte[0]);

    private final byte[] bytes;

    private Data(byte[] bytes) {
        this.bytes = bytes;
    }

    /** @throws InvalidRequestException if the text holds half of a surrogate pair, for which UTF-8 has no bytes */
    public static Data of(String text) {
        Limits.utf8Bytes("data", text);
        return new Data(text.getBytes(StandardCharsets.UTF_8));
    }

    public static Data copyOf(byte[] bytes) {
        return new Data(bytes.clone());
    }

    /** Takes the array over without a copy. The caller must not change it afterwards. */
    public static Data wrap(byte[] bytes) {
        return new Data(bytes);
    }

    public int size() {
        return bytes.length;
    }

    public String asText() {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    /** The bytes themselves, for encoders that cannot afford a copy. They must not be changed. */
    public byte[] sharedArray() {
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Data data && Arrays.equals(bytes, data.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return bytes.length + " bytes";
    }
}
