package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.call.Budget;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeadMeterTest {
    private static final int URL_BYTES = 200_000;

    private final Budget budget = new Budget(5 * URL_BYTES);

    @Test
    void unfinishedUrlsNeverHoldMoreThanTheBudgetAndGiveItBack() {
        List<EmbeddedChannel> senders =
                Stream.generate(this::sendUnfinishedUrl).limit(20).toList();

        long open = senders.stream().filter(EmbeddedChannel::isOpen).count();
        assertThat(open).isBetween(1L, 5L);
        assertThat(budget.used()).isEqualTo(open * URL_BYTES);

        senders.forEach(EmbeddedChannel::close);
        assertThat(budget.used()).isZero();
    }

    private EmbeddedChannel sendUnfinishedUrl() {
        var channel = new EmbeddedChannel(new HeadMeter(budget.newShare()));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[URL_BYTES]));
        return channel;
    }
}
