package io.kestrel.gateway.call;

import io.kestrel.gateway.access.TokenState;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount.Share;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection, which is the unit of fairness, and its shares of the account. As a handler in the connection's pipeline it
 * charges for the connection itself. Only its event loop may use it.
 */
public final class Client extends ChannelInboundHandlerAdapter {
    /** Its codec's buffers and tables. */
    private static final int CONNECTION_BYTES = 16 << 10;
    /** About the most that either server writes to a socket that takes no more. */
    private static final int UNWRITTEN_BYTES = 192 << 10;

    /** @param streams for what stays open, and is apart so that no crowd of subscribers can get an append refused */
    record Shares(Share requests, Share streams) {
        void close() {
            requests.close();
            streams.close();
        }
    }

    private final long id;
    private final AdmissionControl admission;
    private final Map<TokenState, Shares> sharesByToken = HashMap.newHashMap(1);
    private final Shares anonymous;
    private Shares shares;
    /** The first token that had room for it. */
    private @Nullable TokenState owner;

    private Charge connection = Charge.NONE;
    private Charge unwritten = Charge.NONE;

    Client(long id, AdmissionControl admission, Shares anonymous) {
        this.id = id;
        this.admission = admission;
        this.anonymous = anonymous;
        this.shares = anonymous;
    }

    public long id() {
        return id;
    }

    /** From now on it spends this token's part of the account. Returns false if that has no room for another connection. */
    public boolean identify(TokenState token) {
        shares = sharesByToken.computeIfAbsent(token, admission::newShares);
        if (owner != null) return true;
        connection.release();
        connection = shares.requests().open();
        if (connection.tryGrow(CONNECTION_BYTES) && admission.connections().tryOpen(token)) owner = token;
        return owner != null;
    }

    public Share requests() {
        return shares.requests();
    }

    Share streams() {
        return shares.streams();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        unwritten.release();
        unwritten = shares.streams().open();
        if (context.channel().isActive() && !context.channel().isWritable() && !unwritten.tryGrow(UNWRITTEN_BYTES))
            closeUnlessItReads(context, unwritten);
        context.fireChannelWritabilityChanged();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (owner != null) admission.connections().close(owner);
        connection.release();
        unwritten.release();
        anonymous.close();
        sharesByToken.values().forEach(Shares::close);
    }

    private void closeUnlessItReads(ChannelHandlerContext context, Charge since) {
        context.executor()
                .schedule(
                        () -> {
                            if (since.equals(unwritten) && !since.tryGrow(UNWRITTEN_BYTES)) context.close();
                        },
                        PagePool.STUCK_NANOS,
                        TimeUnit.NANOSECONDS);
    }
}
