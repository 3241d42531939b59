package io.kestrel.consensus.peer;

import io.kestrel.log.io.LargeEntryLock;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * One socket, with a thread that reads and one that writes. Senders never wait, and frames that queue up while the writer
 * is busy leave in one system call.
 */
final class Link {
    private static final int BUFFER_BYTES = 32 << 10;

    interface Receiver {
        void receive(Frame frame) throws IOException;
    }

    final FrameQueue outbox;
    private final Socket socket;
    private final Sockets sockets;
    /** The socket, or TLS on top of it. Closing the JDK's TLS would wait for a blocked writer, so it is the socket that is closed. */
    private volatile Socket wire;

    private final long silenceLimitTicks;
    // Time is counted in ticks that this process was awake for, so that its own pause is not blamed on the peer.
    private final AtomicLong silentTicks = new AtomicLong();
    private final AtomicLong idleTicks = new AtomicLong();
    private volatile boolean receiving;

    Link(Socket socket, PeerOptions options) {
        this.socket = socket;
        sockets = options.sockets();
        wire = socket;
        outbox = new FrameQueue(options.maxQueuedBytes());
        silenceLimitTicks = Math.max(4, options.silenceLimit().dividedBy(PeerNetwork.TICK));
    }

    /** Both sides speak first, so that each can tell its operator what is wrong with the other. */
    Hello exchange(Hello own, boolean outgoing) throws IOException {
        socket.setTcpNoDelay(true);
        wire = sockets.secure(socket, outgoing);
        silentTicks.set(0);
        OutputStream out = new BufferedOutputStream(wire.getOutputStream(), 512);
        own.toFrame().writeTo(out);
        out.flush();
        return Hello.readFrom(wire.getInputStream());
    }

    /** Reads on the calling thread until the link fails, which is the only way out. */
    void run(Receiver receiver) throws IOException {
        run(receiver, _ -> false);
    }

    /** @param takesTurn whether a large frame of this call must wait at the {@link LargeEntryLock} before it is read */
    void run(Receiver receiver, LongPredicate takesTurn) throws IOException {
        Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-writer")
                .start(this::write);
        InputStream in = new BufferedInputStream(wire.getInputStream(), BUFFER_BYTES);
        Runnable heard = () -> silentTicks.lazySet(0);
        while (true) {
            Frame.Header header = Frame.readHeader(in, PeerNetwork.MAX_MESSAGE_BYTES, heard);
            boolean isLarge = header.payloadBytes() > LargeEntryLock.SMALL_ENTRY_BYTES;
            if (isLarge && header.type() == Frame.Type.REQUEST) deliver(header.readOffHeap(in, heard), receiver);
            else if (isLarge && takesTurn.test(header.call())) receiveInTurn(header, in, heard, receiver);
            else deliver(FrameCompression.unpack(header.readPayload(in, heard)), receiver);
        }
    }

    private void receiveInTurn(Frame.Header header, InputStream in, Runnable heard, Receiver receiver)
            throws IOException {
        // The wait is not the peer's silence.
        receiving = true;
        try (var turn = LargeEntryLock.forEntryOf(header.payloadBytes())) {
            receiving = false;
            Frame frame = FrameCompression.unpack(header.readPayload(in, heard));
            turn.leaveBehind(frame.payload());
            deliver(frame, receiver);
        }
    }

    private void deliver(Frame frame, Receiver receiver) throws IOException {
        if (frame.type() == Frame.Type.PING) return;
        receiving = true;
        receiver.receive(frame);
        receiving = false;
    }

    private void write() {
        try {
            OutputStream out = new BufferedOutputStream(wire.getOutputStream(), BUFFER_BYTES);
            boolean packs = sockets.crossesNetwork(socket);
            for (Frame frame; (frame = outbox.take(true)) != null; out.flush()) {
                if (packs) FrameCompression.writeAll(frame, () -> outbox.take(false), out);
                else for (; frame != null; frame = outbox.take(false)) frame.writeTo(out);
                idleTicks.lazySet(0);
            }
        } catch (IOException e) {
            // The reader fails next, and reports it.
        } finally {
            close();
        }
    }

    void tick() {
        if (!receiving && silentTicks.incrementAndGet() > silenceLimitTicks) close();
        if (idleTicks.incrementAndGet() > silenceLimitTicks / 4) {
            idleTicks.set(0);
            outbox.offer(Frame.PING);
        }
    }

    void close() {
        outbox.close();
        try {
            socket.close();
        } catch (IOException e) {
            // There is nothing more to be done with this socket.
        }
        if (wire instanceof EngineSocket tls) tls.close();
    }
}
