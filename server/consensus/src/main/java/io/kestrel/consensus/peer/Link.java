package io.kestrel.consensus.peer;

import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.ShortSlices;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;

/** One connection, and the thread that reads it. Senders write to it themselves, through its {@link Outbox}. */
final class Link {
    private static final int BUFFER_BYTES = 32 << 10;
    /** The first tick may come just after the peer was heard. */
    private static final int STALLED_TICKS = 2;

    /** Room for a leader's usual requests. */
    private static final int MOST_LENT_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() >> 10, 32 << 10, 1 << 20);

    interface Receiver {
        void receive(Frame frame) throws IOException;
    }

    final Outbox outbox;
    private final TcpSocket socket;
    private final Sockets sockets;
    private final IntSupplier formatInUse;
    /** The socket, or TLS on top of it. */
    private volatile PeerSocket wire;

    private final long silenceLimitTicks;
    // Time is counted in ticks that this process was awake for, so that its own pause is not blamed on the peer.
    private final AtomicLong silentTicks = new AtomicLong();
    private final AtomicLong idleTicks = new AtomicLong();
    private volatile boolean receiving;
    private volatile boolean expectsSilence;
    private volatile boolean peerClaimsToVote;

    Link(SocketChannel channel, PeerOptions options, IntSupplier formatInUse) {
        this.formatInUse = formatInUse;
        socket = new TcpSocket(channel);
        sockets = options.sockets();
        wire = socket;
        outbox = new Outbox(options.maxQueuedBytes());
        silenceLimitTicks = Math.max(4, options.silenceLimit().dividedBy(PeerNetwork.TICK));
    }

    /** Both sides speak first, so that each can tell its operator what is wrong with the other. */
    Hello exchange(Hello own, boolean outgoing) throws IOException {
        socket.sendWithoutDelay();
        wire = sockets.over(socket, outgoing);
        silentTicks.set(0);
        OutputStream out = new SendBuffer(wire);
        own.toFrame().writeTo(out);
        out.flush();
        Hello peer = Hello.readFrom(wire.input());
        peerClaimsToVote = peer.member().voter();
        if (peerClaimsToVote && isOfAReplica())
            throw new ProtocolException("it claims to be a voter, but "
                    + CertificateRole.whatIsMissingFor(peer.member().id()));
        return peer;
    }

    CertificateRole peerRole() {
        return wire.peerRole();
    }

    /** Whether the peer's certificate is for a read replica only. That can become so while the connection is open. */
    boolean isOfAReplica() {
        return !peerRole().mayVoteAt(formatInUse.getAsInt());
    }

    /**
     * Reads on the calling thread until the link fails, which is the only way out.
     *
     * @param lends whether a request may arrive as a tail that the next one overwrites
     * @param takesTurn whether a large frame of this call must wait at the {@link LargeEntryLock} before it is read
     */
    void run(Receiver receiver, boolean lends, LongPredicate takesTurn) throws IOException {
        ShortSlices.forThisThread();
        socket.stopBlocking();
        outbox.open(wire, sockets.crossesNetwork(socket), this::close);
        byte[] lent = {};
        InputStream in = new BufferedInputStream(wire.input(), BUFFER_BYTES);
        Runnable heard = () -> silentTicks.lazySet(0);
        while (true) {
            Frame.Header header = Frame.readHeader(in, PeerNetwork.MAX_MESSAGE_BYTES, heard);
            boolean isLarge = header.payloadBytes() > LargeEntryLock.SMALL_ENTRY_BYTES;
            boolean isRequest = header.type() == Frame.Type.REQUEST;
            if (isLarge && isRequest) {
                deliver(header.readOffHeap(in, heard), receiver);
            } else if (isLarge && takesTurn.test(header.call())) {
                receiveInTurn(header, in, heard, receiver);
            } else if (lends && isRequest && header.payloadBytes() <= MOST_LENT_BYTES) {
                if (lent.length < header.payloadBytes())
                    lent = new byte[Math.min(MOST_LENT_BYTES, 2 * header.payloadBytes())];
                deliver(header.readInto(lent, in, heard), receiver);
            } else {
                deliver(FrameCompression.unpack(header.readPayload(in, heard)), receiver);
            }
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

    void expectSilence() {
        expectsSilence = true;
    }

    long pingTicks() {
        return silenceLimitTicks / 4;
    }

    boolean hasMissedAPing() {
        return silentTicks.get() > pingTicks() + pingTicks() / 4;
    }

    /**
     * For a connection that waits for an answer. Once a full queue on this machine has dropped its packets, TCP tries again only after
     * pauses that double, while other connections keep that queue full. Each write makes it try at once.
     */
    void pingIfStalled() {
        if (silentTicks.get() >= STALLED_TICKS) outbox.offer(Frame.PING);
    }

    void tick() {
        if (peerClaimsToVote && isOfAReplica()) close();
        if (!receiving && !expectsSilence && silentTicks.incrementAndGet() > silenceLimitTicks) close();
        if (idleTicks.incrementAndGet() > pingTicks()) {
            idleTicks.set(0);
            outbox.offer(Frame.PING);
        }
    }

    void close() {
        outbox.close();
        wire.close();
    }
}
