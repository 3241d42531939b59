package io.kestrel.consensus.wire;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes what {@link Decoder} reads. */
public final class Encoder {
    private ByteBuffer buffer;

    public Encoder() {
        this(32);
    }

    public Encoder(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes);
    }

    public Encoder number(long value) {
        room(Long.BYTES).putLong(value);
        return this;
    }

    public Encoder flag(boolean value) {
        room(1).put((byte) (value ? 1 : 0));
        return this;
    }

    public Encoder choice(Enum<?> value) {
        room(1).put((byte) value.ordinal());
        return this;
    }

    public Encoder text(String value) {
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public Encoder bytes(byte[] bytes) {
        room(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
        return this;
    }

    public Encoder optionalUuid(@Nullable UUID value) {
        return value == null ? flag(false) : flag(true).uuid(value);
    }

    public Encoder uuid(UUID value) {
        return number(value.getMostSignificantBits()).number(value.getLeastSignificantBits());
    }

    public Encoder fingerprint(Fingerprint entry) {
        for (var in = ByteBuffer.wrap(entry.toBytes()); in.hasRemaining(); ) number(in.getLong());
        return this;
    }

    public Encoder member(Member member) {
        return text(member.id())
                .text(member.peerAddress())
                .text(member.grpcAddress())
                .text(member.httpAddress())
                .flag(member.voter());
    }

    public Encoder texts(Collection<String> values) {
        room(Integer.BYTES).putInt(values.size());
        values.forEach(this::text);
        return this;
    }

    public Encoder textMap(Map<String, String> values) {
        room(Integer.BYTES).putInt(values.size());
        values.forEach((key, value) -> text(key).text(value));
        return this;
    }

    public byte[] toBytes() {
        // A full buffer is never written again, since any further field moves it.
        return buffer.hasRemaining() ? Arrays.copyOf(buffer.array(), buffer.position()) : buffer.array();
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity() + bytes).put(buffer.flip());
        }
        return buffer;
    }
}
