package io.kestrel.gateway.grpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.protocol.CallErrors;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream's bytes into messages. Each is charged before any of it is kept. One that came compressed is charged again
 * before it is inflated, and is inflated a slice at a time, in its connection's turns of the event loop.
 */
final class MessageReader {
    /** It carries no Refused, since other requests on the stream may have been applied. */
    @SuppressWarnings("StaticAssignmentOfThrowable") // It is a status with its trailers, and is never thrown.
    static final StatusRuntimeException NO_ROOM = Status.UNAVAILABLE
            .withDescription("overloaded: this connection has more than its share in flight")
            .asRuntimeException();

    private static final int LARGEST_MESSAGE_BYTES =
            Math.min(CallErrors.MAX_MESSAGE_BYTES, HeapLimits.LARGEST_MESSAGE_BYTES);
    private static final int MESSAGE_OVERHEAD_BYTES = 256;
    private static final int FIRST_ARRAY_BYTES = 16 << 10;
    /** So steep that a message is seldom copied, and what is copied is small. */
    private static final int GROWTH = 32;

    /** Sees a message that is not kept. */
    interface Skipper {
        Skipper IGNORE = (_, _) -> {};

        void skip(ByteBuf piece, boolean last);
    }

    private record Message(byte[] bytes, boolean compressed, Charge charge) {}

    private final GrpcStream stream;
    private final GrpcStream.Listener listener;
    private final MemoryAccount.Share share;
    private final boolean gzip;

    // The message that is arriving.
    private long prefix;
    private int prefixBytes;
    private int keptBytes;
    private int missingBytes;
    /** Null if it is not kept. */
    private byte @Nullable [] arriving;

    private Charge arrivingCharge = Charge.NONE;
    private Skipper skipper = Skipper.IGNORE;

    /** Whole messages, of which the first is compressed. The others must not overtake it. */
    private final Queue<Message> waiting = new ArrayDeque<>(0);

    private @Nullable Inflation inflation;
    private boolean halfClosed;
    private boolean closed;

    MessageReader(GrpcStream stream, GrpcStream.Listener listener, MemoryAccount.Share share, boolean gzip) {
        this.stream = stream;
        this.listener = listener;
        this.share = share;
        this.gzip = gzip;
    }

    /** Frames may end anywhere, even within a message's prefix. */
    void read(ByteBuf data) {
        while (!closed && (prefixBytes == GrpcStream.PREFIX_BYTES || readPrefix(data))) {
            int count = Math.min(data.readableBytes(), missingBytes);
            if (arriving == null) skipper.skip(data.readSlice(count), count == missingBytes);
            else arriving = keep(arriving, data, count);
            missingBytes -= count;
            if (missingBytes > 0) return;
            byte[] whole = arriving;
            boolean compressed = prefix >>> Integer.SIZE != 0;
            prefix = 0;
            prefixBytes = 0;
            arriving = null;
            if (whole != null) onWhole(whole, compressed);
        }
    }

    void onHalfClose() {
        halfClosed = true;
        if (closed) return;
        if (prefixBytes > 0) fail(Status.INTERNAL, "the call ended in the middle of a message");
        else if (waiting.isEmpty()) listener.onHalfClose();
    }

    void close() {
        closed = true;
        if (arriving != null) arrivingCharge.release();
        arriving = null;
        if (inflation != null) inflation.close();
        inflation = null;
        while (waiting.poll() instanceof Message message) message.charge().release();
    }

    /** Returns whether a message has begun. */
    boolean isMidMessage() {
        return missingBytes > 0;
    }

    private boolean readPrefix(ByteBuf data) {
        for (; prefixBytes < GrpcStream.PREFIX_BYTES; prefixBytes++) {
            if (!data.isReadable()) return false;
            prefix = prefix << 8 | data.readUnsignedByte();
        }
        long flag = prefix >>> Integer.SIZE;
        long length = prefix & 0xFFFF_FFFFL;
        if (flag > (gzip ? 1 : 0)) return fail(Status.INTERNAL, "a compressed message needs 'grpc-encoding: gzip'");
        if (length > LARGEST_MESSAGE_BYTES) return failAsTooLarge(length);
        missingBytes = (int) length;
        Charge charge = share.tryCharge(length + MESSAGE_OVERHEAD_BYTES);
        keptBytes = 0;
        if (charge != null) {
            arriving = new byte[Math.min(missingBytes, FIRST_ARRAY_BYTES)];
            arrivingCharge = charge;
        } else if (flag == 0 && waiting.isEmpty()) {
            skipper = listener.onNoRoom(missingBytes);
        } else {
            stream.close(NO_ROOM);
        }
        return !closed;
    }

    /** The array grows as the bytes come, or five bytes could make the event loop clear megabytes. */
    private byte[] keep(byte[] before, ByteBuf data, int count) {
        byte[] bytes = keptBytes + count <= before.length
                ? before
                : Arrays.copyOf(before, (int) Math.min(keptBytes + missingBytes, (long) GROWTH * (keptBytes + count)));
        data.readBytes(bytes, keptBytes, count);
        keptBytes += count;
        return bytes;
    }

    private void onWhole(byte[] bytes, boolean compressed) {
        if (waiting.isEmpty() && !compressed) {
            listener.onMessage(bytes, arrivingCharge);
            return;
        }
        waiting.add(new Message(bytes, compressed, arrivingCharge));
        if (waiting.size() == 1) stream.lane().add(this::takeTurn);
    }

    private boolean takeTurn() {
        Message message = waiting.peek();
        if (message == null) return false;
        byte[] whole = message.compressed() ? inflateSome(message) : message.bytes();
        if (whole == null) return !closed;
        waiting.remove();
        message.charge().resize(whole.length + MESSAGE_OVERHEAD_BYTES);
        listener.onMessage(whole, message.charge());
        if (halfClosed && waiting.isEmpty()) onHalfClose();
        return !waiting.isEmpty();
    }

    /** Returns the message once it is whole. */
    private byte @Nullable [] inflateSome(Message message) {
        try {
            if (inflation == null) inflation = beginInflation(message);
            Inflation current = inflation;
            if (current == null || !current.advance()) return null;
            current.close();
            inflation = null;
            return current.inflated();
        } catch (IOException e) {
            fail(Status.INVALID_ARGUMENT, "the message is not valid gzip, in one member: " + e.getMessage());
            return null;
        }
    }

    private @Nullable Inflation beginInflation(Message message) throws IOException {
        byte[] bytes = message.bytes();
        long length = Inflation.declaredLength(bytes);
        if (length > LARGEST_MESSAGE_BYTES) failAsTooLarge(length);
        else if (message.charge().tryGrow(length + Inflation.OVERHEAD_BYTES)) return new Inflation(bytes, (int) length);
        else stream.close(NO_ROOM);
        return null;
    }

    private boolean failAsTooLarge(long length) {
        return fail(
                Status.RESOURCE_EXHAUSTED,
                "a message of %d bytes is over this node's limit of %d; split it"
                        .formatted(length, LARGEST_MESSAGE_BYTES));
    }

    private boolean fail(Status status, String why) {
        stream.close(status.withDescription(why).asRuntimeException());
        return false;
    }
}
