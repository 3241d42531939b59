package io.kestrel.consensus.peer;

import io.kestrel.log.io.OffHeap;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One message on a connection. The header has a checksum of its own, so a damaged length is never believed.
 *
 * <pre>payload length (4) | type (1) | service (1) | call (8) | payload CRC-32C (4) | header CRC-32C (4) | payload</pre>
 *
 * @param tail the rest of a request's payload, in buffers that are not the frame's own, or are {@link OffHeap}
 */
record Frame(Type type, int service, long call, byte[] payload, List<ByteBuffer> tail) {
    static final int HEADER_BYTES = 22;
    /** The number of a call that wants no answer. An earlier release gives one all the same, which is dropped. */
    static final long ONE_WAY = 0;

    static final Frame PING = new Frame(Type.PING, 0, 0, new byte[0]);

    private static final int CHECKED_HEADER_BYTES = HEADER_BYTES - Integer.BYTES;
    private static final int STEP_BYTES = 64 << 10;
    private static final Type[] TYPES = Type.values();

    Frame(Type type, int service, long call, byte[] payload) {
        this(type, service, call, payload, List.of());
    }

    enum Type {
        HELLO,
        PING,
        REQUEST,
        REPLY,
        /** No handler saw the request. */
        REFUSED,
        /** The handler failed, perhaps after acting. */
        FAILED,
        /** Any of the others, {@linkplain FrameCompression compressed}. */
        PACKED
    }

    record Header(Type type, int service, long call, int payloadBytes, int payloadChecksum) {
        Frame readPayload(InputStream in, Runnable onProgress) throws IOException {
            byte[] payload = readFully(in, payloadBytes, onProgress);
            if (payloadChecksum != checksum(payload, payloadBytes)) throw new ProtocolException("a frame is damaged");
            return new Frame(type, service, call, payload);
        }

        /** The whole payload becomes the frame's tail. */
        Frame readOffHeap(InputStream in, Runnable onProgress) throws IOException {
            ByteBuffer tail = OffHeap.allocate(payloadBytes);
            while (tail.hasRemaining()) tail.put(readFully(in, Math.min(STEP_BYTES, tail.remaining()), onProgress));
            return withOnlyATail(tail.flip());
        }

        /** The same, at the start of this array. */
        Frame readInto(byte[] room, InputStream in, Runnable onProgress) throws IOException {
            fill(room, payloadBytes, in, onProgress);
            return withOnlyATail(ByteBuffer.wrap(room, 0, payloadBytes));
        }

        private Frame withOnlyATail(ByteBuffer tail) throws ProtocolException {
            var frame = new Frame(type, service, call, new byte[0], List.of(tail));
            if (payloadChecksum != frame.payloadChecksum()) throw new ProtocolException("a frame is damaged");
            return frame;
        }
    }

    static Frame explaining(Type type, long call, String reason) {
        return new Frame(type, 0, call, reason.getBytes(StandardCharsets.UTF_8));
    }

    int sizeBytes() {
        return HEADER_BYTES + payload.length + bytesIn(tail);
    }

    static int bytesIn(List<ByteBuffer> parts) {
        int bytes = 0;
        for (int i = 0; i < parts.size(); i++)
            bytes = Math.addExact(bytes, parts.get(i).remaining());
        return bytes;
    }

    /** With its tail. */
    byte[] wholePayload() {
        if (tail.isEmpty()) return payload;
        ByteBuffer whole = ByteBuffer.allocate(sizeBytes() - HEADER_BYTES).put(payload);
        tail.forEach(part -> whole.put(part.duplicate()));
        return whole.array();
    }

    private int payloadChecksum() {
        CRC32C crc = new CRC32C();
        crc.update(payload);
        for (ByteBuffer part : tail) crc.update(part.duplicate());
        return (int) crc.getValue();
    }

    void writeTo(OutputStream out) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(sizeBytes() - HEADER_BYTES)
                .put((byte) type.ordinal())
                .put((byte) service)
                .putLong(call)
                .putInt(payloadChecksum());
        header.putInt(checksum(header.array(), CHECKED_HEADER_BYTES));
        out.write(header.array());
        out.write(payload);
        for (ByteBuffer part : tail) write(part, out);
    }

    private static void write(ByteBuffer part, OutputStream out) throws IOException {
        if (part.hasArray()) {
            out.write(part.array(), part.arrayOffset() + part.position(), part.remaining());
            return;
        }
        for (int at = part.position(); at < part.limit(); at += STEP_BYTES)
            out.write(OffHeap.toHeap(part.slice(at, Math.min(STEP_BYTES, part.limit() - at))));
    }

    /** @param onProgress runs whenever bytes arrive, so that a long frame on a slow link is not taken for silence */
    static Frame readFrom(InputStream in, int maxPayloadBytes, Runnable onProgress) throws IOException {
        return readHeader(in, maxPayloadBytes, onProgress).readPayload(in, onProgress);
    }

    static Header readHeader(InputStream in, int maxPayloadBytes, Runnable onProgress) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(readFully(in, HEADER_BYTES, onProgress));
        if (header.getInt(CHECKED_HEADER_BYTES) != checksum(header.array(), CHECKED_HEADER_BYTES)) {
            throw new ProtocolException("a frame's header is damaged");
        }
        int length = header.getInt();
        int type = header.get();
        if (length < 0 || length > maxPayloadBytes || type < 0 || type >= TYPES.length) {
            throw new ProtocolException("no frame has type " + type + " and length " + length);
        }
        return new Header(TYPES[type], Byte.toUnsignedInt(header.get()), header.getLong(), length, header.getInt());
    }

    private static byte[] readFully(InputStream in, int length, Runnable onProgress) throws IOException {
        byte[] bytes = new byte[length];
        fill(bytes, length, in, onProgress);
        return bytes;
    }

    private static void fill(byte[] bytes, int length, InputStream in, Runnable onProgress) throws IOException {
        for (int filled = 0; filled < length; ) {
            int read = in.read(bytes, filled, length - filled);
            if (read < 0) throw new EOFException("the peer closed the connection");
            filled += read;
            onProgress.run();
        }
    }

    static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
