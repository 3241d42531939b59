package io.kestrel.protocol.loop;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;

/**
 * One buffer for each loop, which all its sockets read into, or write from. Nearly every message is done with it
 * before the next begins, so it stays in the processor's cache, and costs no trip to the pool.
 */
public final class SpareBuffer extends FastThreadLocal<ByteBuf> {
    private final int spareBytes;

    public SpareBuffer(int bytes) {
        this.spareBytes = bytes;
    }

    int bytes() {
        return spareBytes;
    }

    /** An empty buffer, to be released like any other. */
    public ByteBuf take(ByteBufAllocator pool, int bytes) {
        if (bytes > spareBytes || !FastThreadLocalThread.currentThreadWillCleanupFastThreadLocals())
            return pool.ioBuffer(bytes);
        ByteBuf spare = getIfExists();
        if (spare == null || spare.refCnt() > 1) {
            // A socket that is full, or has half a frame, still holds it. Those who queue behind must not hold as much
            // each.
            if (spare != null && bytes < spareBytes) return pool.ioBuffer(bytes);
            remove();
            spare = pool.ioBuffer(spareBytes);
            set(spare);
        }
        return spare.clear().retain();
    }

    @Override
    protected void onRemoval(ByteBuf spare) {
        spare.release();
    }
}
