package io.kestrel.consensus.peer;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** The kernel's socket. A selector takes two files, so it blocks, in writes too, until the peer has been accepted. */
public final class TcpSocket implements PeerSocket {
    /** The JDK keeps a native buffer for each thread, as large as its largest read. */
    private static final int MOST_READ_BYTES = 128 << 10;

    private final SocketChannel channel;
    private volatile @Nullable Selector readable;
    /** Only while a writer waits, which most never do. */
    private volatile @Nullable Selector writable;
    /** The last read took all that there was, so another would be a wasted system call. */
    private boolean drained;

    public TcpSocket(SocketChannel channel) {
        this.channel = channel;
    }

    void sendWithoutDelay() throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    /** While nobody reads or writes. */
    public void stopBlocking() throws IOException {
        channel.configureBlocking(false);
        Selector selector = Selector.open();
        readable = selector;
        register(selector, SelectionKey.OP_READ);
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        int limit = into.limit();
        into.limit(into.position() + Math.min(into.remaining(), MOST_READ_BYTES));
        try {
            while (true) {
                if (drained && readable instanceof Selector selector) await(selector);
                int count = channel.read(into);
                drained = into.hasRemaining();
                if (count != 0 || !drained) return count;
            }
        } finally {
            into.limit(limit);
        }
    }

    @Override
    public boolean write(ByteBuffer bytes) throws IOException {
        if (bytes.hasRemaining()) channel.write(bytes);
        return !bytes.hasRemaining();
    }

    @Override
    public void awaitRoom() throws IOException {
        if (!channel.isOpen()) throw new ClosedChannelException();
        if (channel.isBlocking()) return;
        try (Selector selector = Selector.open()) {
            writable = selector;
            register(selector, SelectionKey.OP_WRITE);
            await(selector);
        }
    }

    /** After the selector has been published, so that either {@link #close} finds it or this finds the channel closed. */
    private void register(Selector selector, int operation) throws IOException {
        try {
            channel.register(selector, operation);
        } catch (ClosedChannelException | ClosedSelectorException | CancelledKeyException _) {
            selector.close();
            throw new ClosedChannelException();
        }
    }

    private static void await(Selector selector) throws IOException {
        try {
            if (selector.select(_ -> {}) == 0 && Thread.currentThread().isInterrupted())
                throw new InterruptedIOException("interrupted");
        } catch (ClosedSelectorException _) {
            throw new ClosedChannelException();
        }
    }

    @Override
    public InetSocketAddress peerAddress() {
        return (InetSocketAddress) channel.socket().getRemoteSocketAddress();
    }

    @Override
    public void close() {
        closeQuietly(channel);
        closeQuietly(readable);
        closeQuietly(writable);
    }

    private static void closeQuietly(@Nullable Closeable part) {
        try {
            if (part != null) part.close();
        } catch (IOException _) {
            // There is nothing more to be done with it.
        }
    }
}
