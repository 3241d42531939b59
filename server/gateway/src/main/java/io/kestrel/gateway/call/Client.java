package io.kestrel.gateway.call;

import io.kestrel.gateway.access.TokenState;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount.Share;
import io.kestrel.node.api.Caller;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection, which is the unit of fairness, and its shares of the account. As a handler in the connection's pipeline it
 * charges for the connection itself. Only its event loop may use it.
 */
public final class Client extends ChannelInboundHandlerAdapter {
    /** Its codec's buffers and tables. An idle one over HTTP holds under half of this. */
    private static final int CONNECTION_BYTES = 8 << 10;
    /** HTTP/2 holds more, above all once a client has filled its table of headers. */
    private static final int HTTP2_BYTES = 12 << 10;
    /** Its keys and state, most of them outside the heap. */
    private static final int TLS_BYTES = 6 << 10;
    /** The charge for the connection covers so much of its unfinished frames or lines. */
    private static final int FREE_BUFFER_BYTES = 2 << 10;
    /** So much it may hold even when there is no room, since any request can be split on its way. */
    private static final int GRANTED_BUFFER_BYTES = 8 << 10;
    /** About the most that either server writes to a socket that takes no more. */
    private static final int UNWRITTEN_BYTES = 192 << 10;

    /** A client whose token has been revoked may show its successor on the same connection. */
    private static final long REVOKED_GRACE_SECONDS = 2;
    /** So many of those outlast a request with the default timeout. */
    private static final int GRACES_FOR_AN_ANSWER = 3;

    /** What stays open is apart from the requests, so that no crowd of idle clients or subscribers can get one refused. */
    record Shares(Share connections, Share requests, Share reserve, Share streams, Share buffers) {
        void close() {
            connections.close();
            requests.close();
            reserve.close();
            streams.close();
            buffers.close();
        }
    }

    private final long id;
    private final AdmissionControl admission;
    private final Map<TokenState, Shares> sharesByToken = HashMap.newHashMap(1);
    private final Shares anonymous;
    private Shares shares;
    /** The first token that had room for it, until that is revoked. */
    private @Nullable TokenState owner;

    private Runnable onRevoked = () -> {};
    private BooleanSupplier awaitsAnswer = () -> false;
    private BooleanSupplier shortage = () -> false;
    private Charge connection = Charge.NONE;
    private Charge unwritten = Charge.NONE;
    private Charge buffers = Charge.NONE;
    private @Nullable TlsRecords records;
    private boolean removed;
    private long idleBytes = CONNECTION_BYTES;

    Client(long id, AdmissionControl admission, Shares anonymous) {
        this.id = id;
        this.admission = admission;
        this.anonymous = anonymous;
        this.shares = anonymous;
    }

    /** What the node's queues know its calls with this token by. */
    public long idFor(TokenState token) {
        return Caller.clientOf(token.hash(), id);
    }

    /** Before it is {@linkplain #identify identified}. */
    public void speaksHttp2() {
        idleBytes = (long) CONNECTION_BYTES + HTTP2_BYTES;
    }

    /** Adds TLS to the connection's pipeline, and charges for what it holds. */
    public void secure(Channel channel, SslContext tls) {
        records = new TlsRecords();
        channel.pipeline().addLast(records, tls.newHandler(channel.alloc()));
    }

    /** From now on it spends this token's part of the account. Returns false if that has no room for another connection. */
    public boolean identify(TokenState token) {
        shares = sharesByToken.computeIfAbsent(token, admission::newShares);
        return hasOwner() || tryHandTo(token, shares);
    }

    /** @param condition whether the node is working on a request, which gets some seconds more if its token is revoked */
    public void awaitsAnswerWhile(BooleanSupplier condition) {
        awaitsAnswer = condition;
    }

    /** Returns whether there is room for what its codec now holds of unfinished frames or lines. If not, it must be closed. */
    public boolean tryHoldBuffers(long codecBytes) {
        // A stranger is charged for every byte that it sends.
        long bytes = codecBytes + (records != null && owner != null ? records.heldBytes() : 0);
        long chargedBytes = bytes > FREE_BUFFER_BYTES && !removed ? bytes : 0;
        if (chargedBytes == buffers.bytes()) return true;
        buffers.release();
        buffers = shares.buffers().open();
        if (chargedBytes > GRANTED_BUFFER_BYTES) return buffers.tryGrow(chargedBytes);
        buffers.resize(chargedBytes);
        return true;
    }

    /** Whether it should end with a refusal, to make way for the next caller. */
    public boolean areConnectionsScarce() {
        return shortage.getAsBoolean();
    }

    public Share requests() {
        return shares.requests();
    }

    /** @param isVital see {@link VitalCalls} */
    public Share requests(boolean isVital) {
        return isVital && shares.reserve().roomBytes() > shares.requests().roomBytes()
                ? shares.reserve()
                : shares.requests();
    }

    Share streams() {
        return shares.streams();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        onRevoked = () -> closeUnlessOwned(context, GRACES_FOR_AN_ANSWER);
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
        removed = true;
        disown();
        buffers.release();
        unwritten.release();
        anonymous.close();
        sharesByToken.values().forEach(Shares::close);
    }

    private boolean hasOwner() {
        return owner != null && !owner.isRevoked();
    }

    private boolean tryHandTo(TokenState token, Shares itsShares) {
        long bytes = idleBytes + (records == null ? 0L : TLS_BYTES);
        Charge room = itsShares.connections().tryCharge(bytes);
        if (room == null) room = admission.trySpare(token, bytes);
        if (room == null) return false;
        if (token.isRevoked() || !admission.connections().tryOpen(token)) {
            room.release();
            return false;
        }
        disown();
        owner = token;
        connection = room;
        shortage = admission.shortageOf(token);
        token.whenRevoked(onRevoked);
        return true;
    }

    private void disown() {
        if (owner == null) return;
        owner.forget(onRevoked);
        admission.connections().close(owner);
        connection.release();
        owner = null;
    }

    /** From any thread. Otherwise a revoked token would keep its connections for as long as its holder liked. */
    private void closeUnlessOwned(ChannelHandlerContext context, int graces) {
        Runnable check = () -> {
            if (context.isRemoved() || hasOwner()) return;
            for (var shown : sharesByToken.entrySet()) {
                if (tryHandTo(shown.getKey(), shown.getValue())) return;
            }
            if (graces > 1 && awaitsAnswer.getAsBoolean()) closeUnlessOwned(context, graces - 1);
            else context.close();
        };
        try {
            context.executor().schedule(check, REVOKED_GRACE_SECONDS, TimeUnit.SECONDS);
        } catch (RejectedExecutionException _) {
            // The gateway has closed, and the connection with it.
        }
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
