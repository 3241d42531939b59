package io.kestrel.consensus.peer;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Gathers frames for one system call. Writing to it waits for the socket only beyond its {@link #room}. */
final class SendBuffer extends OutputStream {
    /** A frame that is worth compressing never fits, and a small heap can afford this for each connection. */
    private static final int MOST_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() >> 12, 32 << 10, FrameCompression.LEAST_BYTES);

    private final PeerSocket socket;
    private ByteBuffer bytes = ByteBuffer.allocate(0);

    SendBuffer(PeerSocket socket) {
        this.socket = socket;
    }

    int room() {
        return MOST_BYTES - bytes.position();
    }

    @Override
    public void write(int one) throws IOException {
        write(new byte[] {(byte) one});
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        if (length > bytes.remaining() && bytes.capacity() < MOST_BYTES) {
            int capacity = (int) Math.min(MOST_BYTES, 2L * (bytes.position() + length));
            bytes = ByteBuffer.allocate(capacity).put(bytes.flip());
        }
        for (int done = 0; done < length; ) {
            if (!bytes.hasRemaining()) flush();
            int part = Math.min(bytes.remaining(), length - done);
            bytes.put(source, offset + done, part);
            done += part;
        }
    }

    /** Returns whether all has left. */
    boolean flushWithoutWaiting() throws IOException {
        boolean sent = socket.write(bytes.flip());
        bytes.compact();
        return sent;
    }

    @Override
    public void flush() throws IOException {
        socket.writeFully(bytes.flip());
        bytes.clear();
    }
}
