package io.kestrel.lab.torture.load;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/**
 * TLS over a blocking socket, from BoringSSL where it loads. The JDK's handshakes cost so much that a few hundred at once
 * held up every errand for seconds, which were then charged to the nodes.
 */
final class TlsStreams extends InputStream {
    private final SSLEngine engine;
    private final Socket socket;
    private final ByteBuffer received;
    private final ByteBuffer decrypted;
    private final ByteBuffer encrypted;
    private boolean closed;

    private TlsStreams(SSLEngine engine, Socket socket) {
        this.engine = engine;
        this.socket = socket;
        int recordBytes = engine.getSession().getPacketBufferSize();
        received = ByteBuffer.allocate(recordBytes).flip();
        decrypted = ByteBuffer.allocate(recordBytes).flip();
        encrypted = ByteBuffer.allocate(recordBytes);
    }

    static SslContext trusting(Path authority) {
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .trustManager(authority.toFile())
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    static TlsStreams handshake(SslContext context, Socket socket, InetSocketAddress node) throws IOException {
        var tls = new TlsStreams(
                context.newEngine(ByteBufAllocator.DEFAULT, node.getHostString(), node.getPort()), socket);
        try {
            tls.engine.beginHandshake();
            while (true) {
                switch (tls.engine.getHandshakeStatus()) {
                    case NEED_WRAP -> tls.send(ByteBuffer.allocate(0));
                    case NEED_TASK -> tls.engine.getDelegatedTask().run();
                    case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
                        if (!tls.receive()) throw new SSLHandshakeException("the node ended the handshake");
                    }
                    case FINISHED, NOT_HANDSHAKING -> {
                        return tls;
                    }
                }
            }
        } catch (IOException e) {
            tls.close();
            throw e;
        }
    }

    void write(byte[] bytes) throws IOException {
        for (ByteBuffer plain = ByteBuffer.wrap(bytes); plain.hasRemaining(); ) send(plain);
    }

    @Override
    public int read() throws IOException {
        var one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        while (!decrypted.hasRemaining()) {
            if (!receive()) return -1;
        }
        int count = Math.min(length, decrypted.remaining());
        decrypted.get(into, offset, count);
        return count;
    }

    /** Leaves the socket open. */
    @Override
    public void close() {
        if (!closed) ReferenceCountUtil.release(engine);
        closed = true;
    }

    private void send(ByteBuffer plain) throws IOException {
        if (engine.wrap(plain, encrypted.clear()).getStatus() != SSLEngineResult.Status.OK)
            throw new SSLException("the connection is closed");
        socket.getOutputStream().write(encrypted.array(), 0, encrypted.position());
    }

    /** Decrypts a record, or reads more of it. Returns false at the end. */
    private boolean receive() throws IOException {
        if (received.hasRemaining()) {
            SSLEngineResult result = engine.unwrap(received, decrypted.compact());
            decrypted.flip();
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) return decrypted.hasRemaining();
            if (result.getStatus() != SSLEngineResult.Status.BUFFER_UNDERFLOW) return true;
        }
        received.compact();
        int count = socket.getInputStream().read(received.array(), received.position(), received.remaining());
        received.position(received.position() + Math.max(0, count)).flip();
        return count >= 0;
    }
}
