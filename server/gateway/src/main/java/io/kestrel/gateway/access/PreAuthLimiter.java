package io.kestrel.gateway.access;

import io.kestrel.consensus.peer.PreAuthConnections;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Where each new connection waits until it has sent a request with a good token. Until then it has little time and
 * shares little memory, and when that runs out these connections are closed, never authenticated ones.
 *
 * <p>Closing takes a turn of the connection's event loop, and accepting is far quicker. So each connection counts as an open
 * file from its accept until it has really closed, and while too many are open the listeners leave newcomers in the kernel's queue.
 */
@ChannelHandler.Sharable
public final class PreAuthLimiter extends ChannelInboundHandlerAdapter {
    /** What TLS and HTTP/2 keep for a connection that has sent nothing. */
    public static final int CONNECTION_BYTES = 64 << 10;

    private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(15);
    private static final int MOST_BYTES = 1 << 20;
    private static final int LEAST_ROOM = 512;

    private static final int MOST_CLOSING = 64;

    private final int mostConnections;
    private final long mostPending;
    private final PreAuthConnections<PendingConnection> unauthenticated;
    private final AtomicInteger admitted = new AtomicInteger();

    // Guarded by this.
    private final Set<Channel> pausedListeners = new HashSet<>();
    private int pending;

    public PreAuthLimiter(int mostConnections, long bytes) {
        this.mostConnections = mostConnections;
        long room = Math.min(Math.max(LEAST_ROOM, bytes / CONNECTION_BYTES), mostConnections);
        // More than the room, since it is a newcomer beyond the room that puts the oldest out.
        this.mostPending = room + Math.clamp(room / 8, 1, MOST_CLOSING);
        this.unauthenticated = new PreAuthConnections<>(room * CONNECTION_BYTES, PendingConnection::disconnect);
    }

    /** The connection has sent a request that passed. Call it on the connection's event loop. Later calls do nothing. */
    public void admit(Channel connection) {
        if (connection.pipeline().get(PendingConnection.class) instanceof PendingConnection stranger) stranger.admit();
    }

    public long chargedBytes() {
        return unauthenticated.totalWeight();
    }

    /** On a listener's pipeline, what is read is a new connection. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (admitted.get() >= mostConnections || !(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            channel.unsafe().closeForcibly();
            return;
        }
        onAccepted(context.channel());
        var stranger = new PendingConnection(channel, remote);
        channel.closeFuture().addListener(stranger.onClosed);
        channel.pipeline().addFirst(stranger);
        context.fireChannelRead(channel);
    }

    private synchronized void onAccepted(Channel listener) {
        if (++pending < mostPending) return;
        pausedListeners.add(listener);
        listener.config().setAutoRead(false);
    }

    private synchronized void onNoLongerPending() {
        if (--pending >= mostPending) return;
        for (Channel listener : pausedListeners) {
            if (listener.isOpen()) listener.config().setAutoRead(true);
        }
        pausedListeners.clear();
    }

    /** First in its connection's pipeline until it is admitted, and used only on that connection's event loop. */
    private final class PendingConnection extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final InetSocketAddress remote;
        private final ChannelFutureListener onClosed = _ -> onNoLongerPending();
        private @Nullable Future<?> deadline;
        private long sentBytes;

        PendingConnection(Channel channel, InetSocketAddress remote) {
            this.channel = channel;
            this.remote = remote;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            deadline = context.executor()
                    .schedule(this::disconnect, AUTHENTICATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            unauthenticated.enter(this, remote.getAddress(), CONNECTION_BYTES);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            int bytes = ((ByteBuf) message).readableBytes();
            sentBytes += bytes;
            context.fireChannelRead(message);
            if (context.isRemoved()) return;
            // Refusals that it does not read pile up here.
            long unreadBytes = channel.bytesBeforeWritable();
            if (sentBytes + unreadBytes > MOST_BYTES) disconnect();
            else unauthenticated.charge(this, bytes + unreadBytes);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            unauthenticated.leave(this);
            if (deadline != null) deadline.cancel(false);
        }

        void admit() {
            // What had arrived before it was closed may still be decoded.
            if (!channel.isOpen()) return;
            channel.pipeline().remove(this);
            admitted.incrementAndGet();
            channel.closeFuture().removeListener(onClosed);
            onNoLongerPending();
            channel.closeFuture().addListener(_ -> admitted.decrementAndGet());
        }

        /** From below TLS and HTTP/2, whose orderly shutdown would wait for the client. Any thread may call it. */
        void disconnect() {
            ChannelHandlerContext context = channel.pipeline().context(this);
            if (context != null) context.close();
        }
    }
}
