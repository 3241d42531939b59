package io.kestrel.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With time standing still, so that nobody is cut off merely for being slow. */
class PreAuthLimiterTest {
    private static final int ROOM = 4;

    private final PreAuthLimiter preAuthLimiter = new PreAuthLimiter(ROOM, 0);
    private final EmbeddedChannel listener = new EmbeddedChannel(preAuthLimiter);
    private int lastPort;

    @Test
    void strangersMakeRoomForEachOtherAndLeaveTheAdmittedAlone() {
        EmbeddedChannel regular = admit(connect());

        List<EmbeddedChannel> flood =
                Stream.generate(this::connect).limit(ROOM + 2).toList();

        assertThat(regular.isOpen()).isTrue();
        assertThat(flood).map(EmbeddedChannel::isOpen).containsExactly(false, false, true, true, true, true);
    }

    @Test
    void whatAStrangerSendsTakesRoomButWhatTheAdmittedSendDoesNot() {
        EmbeddedChannel regular = admit(connect());
        EmbeddedChannel first = connect();
        EmbeddedChannel second = connect();

        send(regular, 100 * PreAuthLimiter.CONNECTION_BYTES);
        send(second, 2 * PreAuthLimiter.CONNECTION_BYTES);
        assertThat(List.of(regular, first, second)).allMatch(EmbeddedChannel::isOpen);

        send(second, 1);
        assertThat(List.of(regular, first, second)).map(EmbeddedChannel::isOpen).containsExactly(true, false, true);
    }

    @Test
    void aFullHouseTurnsNewcomersAwayUntilSomeoneLeaves() {
        List<EmbeddedChannel> house =
                Stream.generate(() -> admit(connect())).limit(ROOM).toList();
        assertThat(connect().isOpen()).isFalse();

        house.getFirst().close();
        assertThat(connect().isOpen()).isTrue();
    }

    @Test
    void noMoreAreAcceptedWhileBusyEventLoopsHaveYetToCloseTheExcess() throws Exception {
        List<EmbeddedChannel> flood = new ArrayList<>();
        while (listener.config().isAutoRead() && flood.size() < 100) flood.add(accept(false));
        assertThat(flood).hasSize(ROOM + 1);

        for (EmbeddedChannel channel : flood) {
            channel.register();
            channel.freezeTime();
        }
        assertThat(flood).map(EmbeddedChannel::isOpen).containsExactly(false, true, true, true, true);
        assertThat(listener.config().isAutoRead()).isTrue();
    }

    private EmbeddedChannel connect() {
        return accept(true);
    }

    /** @param registered whether its event loop takes it up at once */
    private EmbeddedChannel accept(boolean registered) {
        var remote = new InetSocketAddress("192.0.2.1", ++lastPort);
        var channel = new EmbeddedChannel(registered, false) {
            @Override
            public SocketAddress remoteAddress() {
                return remote;
            }
        };
        if (registered) channel.freezeTime();
        listener.writeInbound(channel);
        return channel;
    }

    private EmbeddedChannel admit(EmbeddedChannel channel) {
        preAuthLimiter.admit(channel);
        return channel;
    }

    private static void send(EmbeddedChannel channel, int bytes) {
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));
    }
}
