package io.kestrel.index.memtable;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A memtable's changes to rows with long names, which it keeps outside the heap. A batch of entry format 4 may have tens of megabytes of
 * them, and a small heap has no room for that batch and a copy. One thread adds; readers take no lock.
 */
final class LongNamedRows<V> {
    static final int LEAST_NAME_BYTES = 160;

    private static final int CHUNK_BYTES = 64 << 10;

    private final ConcurrentSkipListMap<ByteBuffer, V> byName =
            new ConcurrentSkipListMap<>(LongNamedRows::compareUnsigned);
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    /** Returns the value that it replaces. */
    @Nullable
    V put(byte[] name, V value) {
        V earlier = byName.replace(ByteBuffer.wrap(name), value);
        if (earlier != null) return earlier;
        if (chunk.remaining() < name.length) chunk = ByteBuffer.allocateDirect(Math.max(CHUNK_BYTES, name.length));
        ByteBuffer kept = chunk.slice(chunk.position(), name.length);
        chunk.put(name);
        return byName.put(kept, value);
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    /** The first at or after a name. */
    Map.@Nullable Entry<byte[], V> ceiling(byte[] from) {
        return copyOf(byName.ceilingEntry(ByteBuffer.wrap(from)));
    }

    /** The last before a name. */
    Map.@Nullable Entry<byte[], V> lower(byte[] from) {
        return copyOf(byName.lowerEntry(ByteBuffer.wrap(from)));
    }

    private Map.@Nullable Entry<byte[], V> copyOf(Map.@Nullable Entry<ByteBuffer, V> next) {
        if (next == null) return null;
        byte[] name = new byte[next.getKey().limit()];
        next.getKey().get(0, name);
        return Map.entry(name, next.getValue());
    }

    private static int compareUnsigned(ByteBuffer one, ByteBuffer other) {
        int at = one.mismatch(other);
        return at < 0 || at == Math.min(one.limit(), other.limit())
                ? Integer.compare(one.limit(), other.limit())
                : Byte.compareUnsigned(one.get(at), other.get(at));
    }
}
