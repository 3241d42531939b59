package io.kestrel.client.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the addresses of one name, each a little after the one before, as in RFC 8305. The first to send its HTTP/2 settings
 * becomes the connection's socket, so a machine that is off, a frozen process and a wrong certificate are all passed over. It runs
 * on the connection's event loop.
 */
final class ConnectRace implements FrameReader.Handshake {
    private static final long HEAD_START_MILLIS = 250;

    private final Dialer dialer;
    private final Connection connection;
    private final Queue<InetAddress> untried;
    private final Map<Channel, InetAddress> running = new HashMap<>();
    private @Nullable Throwable failure;

    ConnectRace(Dialer dialer, Connection connection, List<InetAddress> hosts) {
        this.dialer = dialer;
        this.connection = connection;
        this.untried = new ArrayDeque<>(hosts);
    }

    void start() {
        if (connection.isClosed()) return;
        connection.closesWith(this::end);
        tryNext();
    }

    private void tryNext() {
        InetAddress host = untried.remove();
        ChannelFuture attempt;
        try {
            attempt = dialer.connect(host, new FrameReader(connection, this));
        } catch (IllegalArgumentException badPort) {
            connection.fail(badPort);
            return;
        }
        running.put(attempt.channel(), host);
        attempt.addListener(done -> {
            // If no socket could be made at all, Netty says so on a thread of its own.
            if (!done.isSuccess()) dialer.later(() -> drop(attempt.channel(), done.cause()));
        });
        int left = untried.size();
        if (left == 0) return;
        Runnable unlessOneBeganSince = () -> {
            if (untried.size() == left) tryNext();
        };
        var unused = dialer.loop.schedule(unlessOneBeganSince, HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public boolean succeeded(Channel socket) {
        InetAddress host = running.remove(socket);
        if (host == null) return false;
        end();
        connection.closesWith(socket::close);
        dialer.reached(host);
        return true;
    }

    @Override
    public void failed(Channel socket, Throwable cause) {
        if (!running.containsKey(socket)) return;
        // An address that answered wrongly says more than one at which nothing listens.
        failure = cause;
        drop(socket, cause);
        socket.close();
    }

    private void drop(Channel socket, Throwable cause) {
        if (running.remove(socket) == null) return;
        if (!untried.isEmpty()) tryNext();
        else if (running.isEmpty()) connection.fail(failure != null ? failure : cause);
    }

    private void end() {
        List<Channel> losers = List.copyOf(running.keySet());
        untried.clear();
        running.clear();
        losers.stream().filter(Channel::isRegistered).forEach(Channel::close);
    }
}
