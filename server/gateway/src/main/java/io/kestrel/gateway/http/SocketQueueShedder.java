package io.kestrel.gateway.http;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sheds the queue that stands in the sockets of a loop that has fallen behind. Serving it in order would keep every caller
 * for as long as the most patient one waits. One long pause with few requests behind it sheds nothing.
 *
 * <p>As a handler it sees only the first bytes of a connection. After a freeze thousands of those are waiting, and even
 * decoding them would take seconds.
 */
final class SocketQueueShedder extends ChannelInboundHandlerAdapter {
    private static final Duration LATE = Duration.ofMillis(250);
    private static final Duration NOT_WORTH_DECODING = Duration.ofSeconds(1);
    private static final int LATE_IN_A_ROW = 16;

    private static final String BODY = """
            {"error":"refused","message":"overloaded: requests wait too long to be read","retryAfterMillis":200}
            """;
    static final byte[] REFUSAL = ascii(BODY);
    private static final byte[] WHOLE_REFUSAL = ascii("HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n"
            + "Retry-After: 1\r\nContent-Type: application/json\r\nContent-Length: " + REFUSAL.length + "\r\n\r\n"
            + BODY);
    private static final List<ByteBuf> SPARED = Stream.of(AdminRoutes.STATUS, ProbeRoutes.ALIVE, ProbeRoutes.READY)
            .map(path -> Unpooled.wrappedBuffer(ascii("GET " + path)))
            .toList();

    private static final FastThreadLocal<int[]> LATE_ON_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected int[] initialValue() {
            return new int[1];
        }
    };

    private final AdmissionControl admission;
    private boolean refused;

    SocketQueueShedder(AdmissionControl admission) {
        this.admission = admission;
    }

    /** Whether to refuse a request that has waited this long. Call it once for each, on its loop. */
    static boolean sheds(Duration waited) {
        int[] late = LATE_ON_THIS_LOOP.get();
        late[0] = waited.compareTo(LATE) < 0 ? 0 : Math.min(late[0] + 1, LATE_IN_A_ROW);
        return isStanding();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (!refused && !isHopeless(context, bytes)) {
            context.pipeline().remove(this);
            context.fireChannelRead(bytes);
            return;
        }
        bytes.release();
        if (refused) return;
        refused = true;
        admission.countShed();
        context.writeAndFlush(Unpooled.wrappedBuffer(WHOLE_REFUSAL)).addListener(ChannelFutureListener.CLOSE);
    }

    private static boolean isHopeless(ChannelHandlerContext context, ByteBuf bytes) {
        return isStanding()
                && Transport.sinceArrival(context.channel()).compareTo(NOT_WORTH_DECODING) > 0
                && SPARED.stream()
                        .noneMatch(start -> ByteBufUtil.equals(bytes, bytes.readerIndex(), start, 0, start.capacity()));
    }

    private static boolean isStanding() {
        return LATE_ON_THIS_LOOP.get()[0] == LATE_IN_A_ROW;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
