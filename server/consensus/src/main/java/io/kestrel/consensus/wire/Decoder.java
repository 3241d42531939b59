package io.kestrel.consensus.wire;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Fails only with {@link MalformedException}, and never allocates more than its input could fill. */
public final class Decoder {
    private final ByteBuffer buffer;

    public Decoder(byte[] bytes) {
        buffer = ByteBuffer.wrap(bytes);
    }

    /** Whether there is a field that earlier releases did not write. */
    public boolean hasMore() {
        return buffer.hasRemaining();
    }

    /** Takes the next byte only if it is a flag that is set, which no small number begins with. */
    public boolean takeSetFlag() {
        return hasMore() && buffer.get(buffer.position()) == 1 && flag();
    }

    public long number() {
        return need(Long.BYTES).getLong();
    }

    public boolean flag() {
        return need(1).get() != 0;
    }

    public <E extends Enum<E>> E choice(E[] values) {
        int ordinal = need(1).get();
        if (ordinal < 0 || ordinal >= values.length) throw new MalformedException("unknown choice " + ordinal);
        return values[ordinal];
    }

    public String text() {
        return new String(bytes(), StandardCharsets.UTF_8);
    }

    /** A text that cannot be empty, as the high bytes of any small number would make it. */
    public String name() {
        String name = text();
        if (name.isEmpty()) throw new MalformedException("a name is empty");
        return name;
    }

    public byte[] bytes() {
        byte[] bytes = new byte[count()];
        buffer.get(bytes);
        return bytes;
    }

    /** Like {@link #bytes}, but it shares the message's array. */
    public ByteBuffer slice() {
        int length = count();
        ByteBuffer slice = buffer.slice(buffer.position(), length);
        buffer.position(buffer.position() + length);
        return slice;
    }

    public @Nullable UUID optionalUuid() {
        return flag() ? uuid() : null;
    }

    public UUID uuid() {
        return new UUID(number(), number());
    }

    public Fingerprint fingerprint() {
        long first = need(Long.BYTES).getLong(buffer.position());
        return Fingerprint.readFrom(need(Fingerprint.bytesBeginningWith(first)));
    }

    public Member member() {
        return new Member(text(), text(), text(), text(), flag());
    }

    public List<String> texts() {
        List<String> values = new ArrayList<>();
        for (int left = count(); left > 0; left--) values.add(text());
        return values;
    }

    public Map<String, String> textMap() {
        Map<String, String> values = new TreeMap<>();
        for (int left = count(); left > 0; left--) values.put(text(), text());
        return values;
    }

    private int count() {
        int count = need(Integer.BYTES).getInt();
        need(count);
        return count;
    }

    private ByteBuffer need(int bytes) {
        if (bytes < 0 || buffer.remaining() < bytes) throw new MalformedException("the message ends too soon");
        return buffer;
    }
}
