package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.admission.MemoryAccount;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeadMeterTest {
    private static final int URL_BYTES = 200_000;
    private static final int HELD_BYTES = HeadMeter.COPIES * URL_BYTES;

    private final MemoryAccount account = new MemoryAccount(10 * HELD_BYTES, 0);
    private final MemoryAccount.Group strangers = account.newGroup(false);

    @Test
    void unfinishedUrlsNeverHoldMoreThanTheBudgetAndGiveItBack() {
        List<EmbeddedChannel> senders =
                Stream.generate(this::sendUnfinishedUrl).limit(20).toList();

        long open = senders.stream().filter(EmbeddedChannel::isOpen).count();
        assertThat(open).isBetween(1L, 5L);
        assertThat(account.usedBytes()).isEqualTo(open * HELD_BYTES);

        senders.forEach(EmbeddedChannel::close);
        assertThat(account.usedBytes()).isZero();
    }

    private EmbeddedChannel sendUnfinishedUrl() {
        var channel = new EmbeddedChannel(new HeadMeter(strangers::newShare));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[URL_BYTES]));
        return channel;
    }
}
