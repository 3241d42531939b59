package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class Http2WriterTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new FullSocket());
    private final Http2Writer writer = new Http2Writer(channel, () -> {});

    @AfterEach
    void drain() {
        channel.pipeline().remove(FullSocket.class);
        channel.flush();
        channel.finishAndReleaseAll();
    }

    @Test
    void smallFramesThatWaitForTheSocketHoldNoMoreThanIsCounted() {
        var allocator = new UnpooledByteBufAllocator(false);
        channel.config().setAllocator(allocator);

        while (!writer.isClogged()) {
            writer.ping(true, 0);
            writer.flush();
        }

        assertThat(allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory())
                .isPositive()
                .isLessThan(channel.bytesBeforeWritable());
    }

    @Test
    void answersThatPileUpAfterReadingHasStoppedAreCounted() {
        int frameBytes = 16 << 10;
        int frames = 64;

        for (int i = 0; i < frames; i++) writer.data(1, frameBytes).writeZero(frameBytes);
        writer.flush();

        assertThat(writer.unchargedBytes()).isGreaterThan((long) frames * frameBytes / 2);
    }

    private static final class FullSocket extends ChannelOutboundHandlerAdapter {
        @Override
        public void flush(ChannelHandlerContext context) {}
    }
}
