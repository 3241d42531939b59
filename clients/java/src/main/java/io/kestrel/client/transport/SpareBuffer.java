package io.kestrel.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;

/**
 * The one buffer that all sockets of a loop read into, and the one that they write from. Nearly every message is done with it
 * before the next begins, so it stays in the processor's cache, and costs no trip to the pool.
 */
final class SpareBuffer extends FastThreadLocal<ByteBuf> {
    static final int BYTES = 128 << 10;
    static final SpareBuffer FOR_READING = new SpareBuffer();
    static final SpareBuffer FOR_WRITING = new SpareBuffer();

    private SpareBuffer() {}

    /** An empty buffer, to be released like any other. */
    ByteBuf take(ByteBufAllocator pool, int bytes) {
        if (bytes > BYTES || !FastThreadLocalThread.currentThreadWillCleanupFastThreadLocals())
            return pool.ioBuffer(bytes);
        ByteBuf spare = getIfExists();
        if (spare == null || spare.refCnt() > 1) {
            // A socket that is full, or has half a frame, still holds it. Those who queue behind must not hold as much
            // each.
            if (spare != null && bytes < BYTES) return pool.ioBuffer(bytes);
            remove();
            spare = pool.ioBuffer(BYTES);
            set(spare);
        }
        return spare.clear().retain();
    }

    @Override
    protected void onRemoval(ByteBuf spare) {
        spare.release();
    }
}
