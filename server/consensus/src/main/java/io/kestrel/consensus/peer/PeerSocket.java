package io.kestrel.consensus.peer;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** A connection's bytes. One thread may read while another writes, and a writer need not wait for the peer. */
public interface PeerSocket {
    /** Waits for at least one byte. Returns how many it read, or -1 at the end. */
    int read(ByteBuffer into) throws IOException;

    /** Takes as much as there is room for. If it returns false, some is unsent, perhaps within it: call it again. */
    boolean write(ByteBuffer bytes) throws IOException;

    /** Waits until a write may get further. Fails once this is closed. */
    void awaitRoom() throws IOException;

    InetSocketAddress peerAddress();

    /** Without certificates, every peer is taken at its word. */
    default CertificateRole peerRole() {
        return CertificateRole.VOTER;
    }

    /** From any thread. It sends nothing, and fails those who wait. */
    void close();

    default void writeFully(ByteBuffer bytes) throws IOException {
        while (!write(bytes)) awaitRoom();
    }

    /** Unbuffered. */
    default InputStream input() {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return length == 0 ? 0 : PeerSocket.this.read(ByteBuffer.wrap(into, offset, length));
            }
        };
    }

    /** A socket on top of another, to which it leaves what it does not override. */
    abstract class Layer implements PeerSocket {
        protected final PeerSocket below;

        protected Layer(PeerSocket below) {
            this.below = below;
        }

        @Override
        public int read(ByteBuffer into) throws IOException {
            return below.read(into);
        }

        @Override
        public boolean write(ByteBuffer bytes) throws IOException {
            return below.write(bytes);
        }

        @Override
        public void awaitRoom() throws IOException {
            below.awaitRoom();
        }

        @Override
        public InetSocketAddress peerAddress() {
            return below.peerAddress();
        }

        @Override
        public CertificateRole peerRole() {
            return below.peerRole();
        }

        @Override
        public void close() {
            below.close();
        }
    }
}
