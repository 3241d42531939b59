package io.kestrel.gateway.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.Deque;

/** The small buffers in which one loop's connections gather their frames. Each pass uses those of the last again. */
final class FrameBuffers {
    private static final int BYTES = 1 << 10;
    private static final int MOST_KEPT = 64;

    private static final FastThreadLocal<Deque<ByteBuf>> OF_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected Deque<ByteBuf> initialValue() {
            return new ArrayDeque<>();
        }

        @Override
        protected void onRemoval(Deque<ByteBuf> kept) {
            kept.forEach(ByteBuf::release);
        }
    };

    private FrameBuffers() {}

    /** With room for a few frames of this length. */
    static ByteBuf take(ByteBufAllocator pool, int frameBytes) {
        if (frameBytes >= BYTES / 2) return pool.ioBuffer(4 * frameBytes);
        return OF_THIS_LOOP.get().poll() instanceof ByteBuf kept ? kept : pool.ioBuffer(BYTES);
    }

    /** For one that nothing else holds. */
    static void giveBack(ByteBuf sent) {
        Deque<ByteBuf> kept = OF_THIS_LOOP.get();
        if (sent.capacity() == BYTES
                && kept.size() < MOST_KEPT
                && FastThreadLocalThread.currentThreadWillCleanupFastThreadLocals()) kept.push(sent.clear());
        else sent.release();
    }
}
