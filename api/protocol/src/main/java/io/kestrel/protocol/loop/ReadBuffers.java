package io.kestrel.protocol.loop;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Has a socket read into its loop's {@link SpareBuffer}, and into larger buffers of its own only while it fills that. */
public final class ReadBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
    private final SpareBuffer spare;
    private final int largeBytes;

    public ReadBuffers(SpareBuffer spare, int largeBytes) {
        this.spare = spare;
        this.largeBytes = largeBytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            private boolean filled;

            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                return spare.take(pool, guess());
            }

            @Override
            public int guess() {
                return filled ? largeBytes : spare.bytes();
            }

            @Override
            public void lastBytesRead(int bytes) {
                if (bytes > 0) filled = bytes >= spare.bytes();
                super.lastBytesRead(bytes);
            }
        };
    }
}
