package io.kestrel.consensus.peer;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** TLS on top of a socket. */
final class EngineSocket extends PeerSocket.Layer {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    private final SSLEngine engine;
    private final int recordBytes;
    private final ByteBuffer received;
    private final ByteBuffer decrypted;
    /** What the socket has not taken yet. Guarded by this, since the reader may have to answer the peer's engine. */
    private final ByteBuffer encrypted;

    private final AtomicBoolean released = new AtomicBoolean();
    private volatile boolean established;
    private volatile CertificateRole peerRole = CertificateRole.REPLICA;

    EngineSocket(SSLEngine engine, PeerSocket connected) {
        super(connected);
        this.engine = engine;
        recordBytes = engine.getSession().getPacketBufferSize();
        received = ByteBuffer.allocate(recordBytes).flip();
        decrypted = ByteBuffer.allocate(recordBytes).flip();
        // The engine may put a message of its own before a record.
        encrypted = ByteBuffer.allocate(2 * recordBytes).flip();
    }

    void setPeerRole(CertificateRole shown) {
        peerRole = shown;
    }

    @Override
    public CertificateRole peerRole() {
        return peerRole;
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
    public int read(ByteBuffer into) throws IOException {
        if (!fill()) return -1;
        int count = Math.min(into.remaining(), decrypted.remaining());
        into.put(decrypted.array(), decrypted.position(), count);
        decrypted.position(decrypted.position() + count);
        return count;
    }

    @Override
    public synchronized boolean write(ByteBuffer plain) throws IOException {
        while (below.write(encrypted)) {
            if (!plain.hasRemaining()) return true;
            do encrypt(plain);
            while (plain.hasRemaining() && encrypted.remaining() <= recordBytes);
        }
        return false;
    }

    /** It also frees the engine's native memory. */
    @Override
    public void close() {
        below.close();
        if (!released.getAndSet(true)) ReferenceCountUtil.release(engine);
    }

    /** After a failed handshake BoringSSL first gives its alert, and throws the reason when it is asked again. */
    private void sendOwnMessages() throws IOException {
        for (boolean more = true; more; ) {
            more = encrypt(NOTHING) > 0 && !established;
            writeFully(NOTHING);
        }
    }

    /** The JDK's engine throws first, and then has an alert that tells the peer why. */
    void sendAlert() {
        try {
            sendOwnMessages();
        } catch (IOException _) {
            // There was none, or the peer has gone.
        }
    }

    /** Returns how many bytes it has added to what is to be sent. */
    private synchronized int encrypt(ByteBuffer plain) throws IOException {
        try {
            SSLEngineResult result = note(engine.wrap(plain, encrypted.compact()));
            if (result.bytesProduced() == 0 && (plain.hasRemaining() || result.getStatus() == Status.CLOSED))
                throw new SSLException("the connection is closed");
            return result.bytesProduced();
        } finally {
            encrypted.flip();
        }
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
            // The engine takes nothing more until it has said something: an answer to a change of keys, which leaves
            // with
            // the next frame, or its alert about a bad record, after which it throws.
            if (established
                    && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP
                    && status == Status.OK
                    && result.bytesConsumed() + result.bytesProduced() == 0
                    && encrypt(NOTHING) == 0) throw new SSLException("a record was damaged");
            // A ticket for a later session needs one of these.
            if (established
                    && result.getHandshakeStatus() == HandshakeStatus.NEED_TASK
                    && engine.getDelegatedTask() instanceof Runnable task) task.run();
            if (status == Status.OK) return true;
            if (status == Status.CLOSED) return decrypted.hasRemaining();
            // Otherwise a stranger's record that fits no buffer would be tried for ever.
            if (status == Status.BUFFER_OVERFLOW || received.remaining() == received.capacity())
                throw new SSLException("a record is too large");
        }
        int count = below.read(received.compact());
        received.flip();
        return count >= 0;
    }

    private SSLEngineResult note(SSLEngineResult result) {
        if (result.getHandshakeStatus() == HandshakeStatus.FINISHED) established = true;
        return result;
    }
}
