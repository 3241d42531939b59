package io.kestrel.log.io;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/** Where a large entry waits on a small node, between turns at the {@link LargeEntryLock}. The collector frees it. */
public final class OffHeap {
    /** These buffers do not fill the heap, so nothing else might call the collector. */
    private static final long COLLECT_EVERY_BYTES = 32 << 20;

    private static final AtomicLong BYTES_SINCE_COLLECTING = new AtomicLong();

    private OffHeap() {}

    /** What an automatic arena allocates itself would count against the limit of direct memory, which the connections need. */
    @SuppressWarnings("restricted")
    public static ByteBuffer allocate(int bytes) {
        if (BYTES_SINCE_COLLECTING.addAndGet(bytes) > COLLECT_EVERY_BYTES) {
            BYTES_SINCE_COLLECTING.set(bytes);
            System.gc();
        }
        Arena owner = Arena.ofShared();
        return owner.allocate(bytes)
                .reinterpret(Arena.ofAuto(), _ -> owner.close())
                .asByteBuffer();
    }

    public static ByteBuffer copyOf(byte[] bytes) {
        return allocate(bytes.length).put(0, bytes);
    }

    /** Copies what remains of the buffer, and leaves its position alone. */
    public static byte[] toHeap(ByteBuffer buffer) {
        byte[] bytes = LargeCopies.allocate(buffer.remaining());
        buffer.get(buffer.position(), bytes);
        return bytes;
    }
}
