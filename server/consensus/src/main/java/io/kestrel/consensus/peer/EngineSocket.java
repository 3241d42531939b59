package io.kestrel.consensus.peer;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketImpl;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/**
 * BoringSSL's engine over a blocking socket. One thread may read while another writes, and neither waits for the other's
 * socket. Only the two streams are of use.
 */
final class EngineSocket extends Socket {
    private final SSLEngine engine;
    private final Socket connected;
    private final ByteBuffer received;
    private final ByteBuffer decrypted;
    private final ByteBuffer encrypted;
    private final AtomicBoolean released = new AtomicBoolean();
    private volatile boolean established;

    EngineSocket(SSLEngine engine, Socket connected) throws IOException {
        super((SocketImpl) null);
        this.engine = engine;
        this.connected = connected;
        int recordBytes = engine.getSession().getPacketBufferSize();
        received = ByteBuffer.allocate(recordBytes).flip();
        decrypted = ByteBuffer.allocate(recordBytes).flip();
        // The engine may put a message of its own before a record.
        encrypted = ByteBuffer.allocate(2 * recordBytes);
    }

    void handshake() throws IOException {
        engine.beginHandshake();
        // Any step may end the handshake, and only the result of a later call says so.
        for (sendOwnMessages(); !established; sendOwnMessages()) {
            switch (engine.getHandshakeStatus()) {
                case NEED_WRAP -> {}
                case NEED_TASK -> engine.getDelegatedTask().run();
                case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
                    if (!receive()) throw new EOFException("the peer ended the handshake");
                }
                case FINISHED, NOT_HANDSHAKING -> throw new SSLHandshakeException("the handshake failed");
            }
        }
    }

    @Override
    public InputStream getInputStream() {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return fill() ? Byte.toUnsignedInt(decrypted.get()) : -1;
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                if (length == 0) return 0;
                if (!fill()) return -1;
                int count = Math.min(length, decrypted.remaining());
                decrypted.get(into, offset, count);
                return count;
            }
        };
    }

    @Override
    public OutputStream getOutputStream() {
        return new OutputStream() {
            @Override
            public void write(int one) throws IOException {
                write(new byte[] {(byte) one});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (ByteBuffer plain = ByteBuffer.wrap(bytes, offset, length); plain.hasRemaining(); ) send(plain);
            }
        };
    }

    /** Frees the engine's native memory, after which both streams fail. It sends nothing, and leaves the socket open. */
    @Override
    public void close() {
        if (!released.getAndSet(true)) ReferenceCountUtil.release(engine);
    }

    /** After a failed handshake the engine first gives its alert, and throws the reason when it is asked again. */
    private void sendOwnMessages() throws IOException {
        do send(ByteBuffer.allocate(0));
        while (encrypted.position() > 0 && !established);
    }

    private void send(ByteBuffer plain) throws IOException {
        SSLEngineResult result = note(engine.wrap(plain, encrypted.clear()));
        connected.getOutputStream().write(encrypted.array(), 0, encrypted.position());
        if (result.getStatus() == Status.CLOSED && result.bytesProduced() == 0)
            throw new SSLException("the connection is closed");
    }

    private boolean fill() throws IOException {
        while (!decrypted.hasRemaining()) {
            if (!receive()) return false;
        }
        return true;
    }

    /** Decrypts a record, or reads more of it. Returns false at the end. */
    private boolean receive() throws IOException {
        if (received.hasRemaining()) {
            SSLEngineResult result;
            try {
                result = note(engine.unwrap(received, decrypted.compact()));
            } finally {
                decrypted.flip();
            }
            Status status = result.getStatus();
            // After a bad record the engine takes nothing more, but would not throw until the writer has sent its
            // alert.
            if (established
                    && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP
                    && status == Status.OK
                    && result.bytesConsumed() + result.bytesProduced() == 0)
                throw new SSLException("a record was damaged");
            if (status == Status.OK) return true;
            if (status == Status.CLOSED) return decrypted.hasRemaining();
            // Otherwise a stranger's record that fits no buffer would be tried for ever.
            if (status == Status.BUFFER_OVERFLOW || received.remaining() == received.capacity())
                throw new SSLException("a record is too large");
        }
        received.compact();
        int count = connected.getInputStream().read(received.array(), received.position(), received.remaining());
        received.position(received.position() + Math.max(0, count)).flip();
        return count >= 0;
    }

    private SSLEngineResult note(SSLEngineResult result) {
        if (result.getHandshakeStatus() == HandshakeStatus.FINISHED) established = true;
        return result;
    }
}
