package io.kestrel.consensus.peer;

import io.kestrel.model.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A connection that this node made, and the calls that wait on it. It is never reused after it fails. */
final class OutboundConnection {
    /** Calls fail at once for this long after a failure, so that a dead peer does not cost a thread a call. */
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long NAME_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Call(CompletableFuture<byte[]> answer, long deadlineNanos, boolean takesTurn, boolean needsAVoter) {}

    final CompletableFuture<String> ended = new CompletableFuture<>();
    final Link link;
    private final String address;
    private final SocketChannel socket;
    private final PeerOptions.ReplicaRights replicaRights;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicLong lastCall = new AtomicLong();
    private volatile long usedNanos = System.nanoTime();
    private volatile @Nullable InetSocketAddress host;
    private volatile @Nullable Member peer;
    private volatile boolean carriesEntries;
    private volatile long failedNanos;
    private volatile @Nullable String failure;

    OutboundConnection(String address, PeerOptions options, IntSupplier formatInUse) throws IOException {
        this.address = address;
        replicaRights = options.replicaRights();
        socket = SocketChannel.open();
        link = new Link(socket, options, formatInUse);
    }

    /**
     * @param isAnother whether a node is known not to be the one that this address stands for
     * @param vetting says why the peer is not acceptable, or returns null
     */
    void run(
            HostChoice hosts,
            InetAddress from,
            Hello own,
            Predicate<Member> isAnother,
            Function<Hello, @Nullable String> vetting) {
        try {
            InetSocketAddress to = hosts.next(address, from);
            host = to;
            boolean isTheOneMeant = false;
            try {
                connect(socket, from, to);
                // That other node would take the end of each control connection for this one's death.
                boolean onlyAsksWho = hosts.ledToAnother(address, to);
                Hello hello = link.exchange(onlyAsksWho ? own.on(PeerNetwork.Lane.CALLS) : own, true);
                peer = hello.member();
                boolean leadsToAnother = isAnother.test(hello.member());
                hosts.noteWhoAnswered(address, to, leadsToAnother);
                if (leadsToAnother)
                    throw new ProtocolException("it leads to " + hello.member().id());
                if (onlyAsksWho) throw new ProtocolException("it led to another node until now");
                String objection = vetting.apply(hello);
                if (objection != null) throw new ProtocolException(objection);
                isTheOneMeant = hello.member().peerAddress().equals(address) || !HostChoice.isNamed(to);
            } finally {
                hosts.note(address, to, isTheOneMeant);
            }
            if (!isTheOneMeant)
                Thread.ofPlatform()
                        .daemon()
                        .name("peer-name-" + address)
                        .start(() -> closeOnceTheNameLeadsElsewhere(hosts, to));
            carriesEntries = own.lane() == PeerNetwork.Lane.ENTRIES;
            link.run(this::receive, false, id -> !(calls.get(id) instanceof Call call) || call.takesTurn);
        } catch (IOException | RuntimeException e) {
            close(Objects.requireNonNullElse(e.getMessage(), "the connection is closed"));
        }
    }

    /** Null until it has introduced itself. */
    @Nullable
    Member peer() {
        return peer;
    }

    /** Null until its name has been looked up. */
    @Nullable
    InetSocketAddress host() {
        return host;
    }

    /**
     * The peer goes by another address than the one that was called. That is either a second name for it, or it is no known voter and
     * has the old host of the node that was meant. Such a connection never fails, so only the name can tell that it is the wrong one.
     */
    private void closeOnceTheNameLeadsElsewhere(HostChoice hosts, InetSocketAddress reached) {
        while (!ended.isDone()) {
            LockSupport.parkNanos(NAME_CHECK_NANOS);
            if (hosts.hasBetter(address, reached)) close("its name now leads elsewhere");
        }
    }

    static void connect(SocketChannel channel, InetAddress from, InetSocketAddress to) throws IOException {
        // Our end may be given the port of a node on this machine that is down. It must be able to take it back.
        channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
        if (!from.isAnyLocalAddress()) channel.bind(new InetSocketAddress(from, 0));
        channel.connect(to);
    }

    CompletableFuture<byte[]> call(
            int service, byte[] request, List<ByteBuffer> tail, Duration timeout, boolean takesTurn) {
        long id = lastCall.incrementAndGet();
        long now = System.nanoTime();
        usedNanos = now;
        Call call = new Call(
                new CompletableFuture<>(),
                now + timeout.toNanos(),
                takesTurn,
                !replicaRights.include(service, request));
        calls.put(id, call);
        if (!link.outbox.offer(new Frame(Frame.Type.REQUEST, service, id, request, tail))) {
            fail(id, Objects.requireNonNullElse(failure, "the connection is closing or has too much waiting"), false);
        }
        return call.answer;
    }

    void tell(int service, byte[] request) {
        usedNanos = System.nanoTime();
        link.outbox.offer(new Frame(Frame.Type.REQUEST, service, Frame.ONE_WAY, request));
    }

    private void receive(Frame frame) throws IOException {
        switch (frame.type()) {
            case REPLY -> {
                if (link.isOfAReplica() && calls.get(frame.call()) instanceof Call asked && asked.needsAVoter)
                    throw new ProtocolException("it answers for a voter, with a read replica's certificate");
                Call call = calls.remove(frame.call());
                if (call != null) call.answer.complete(frame.payload());
            }
            case REFUSED -> fail(frame.call(), PeerCallException.refusal(address + ": " + reasonIn(frame)));
            case FAILED -> fail(frame.call(), reasonIn(frame), true);
            case HELLO, PING, REQUEST, PACKED -> throw new ProtocolException("unexpected " + frame.type());
        }
    }

    private static String reasonIn(Frame frame) {
        return new String(frame.payload(), StandardCharsets.UTF_8);
    }

    void tick(long nowNanos) {
        link.tick();
        if (carriesEntries && !calls.isEmpty()) link.pingIfStalled();
        calls.forEach((id, call) -> {
            if (nowNanos - call.deadlineNanos > 0) abandon(id, "no answer in time");
        });
    }

    boolean isSpent() {
        return failure != null && System.nanoTime() - failedNanos > RETRY_NANOS;
    }

    boolean unusedFor(Duration time) {
        return calls.isEmpty() && System.nanoTime() - usedNanos > time.toNanos();
    }

    void close(String reason) {
        failedNanos = System.nanoTime();
        failure = reason;
        link.close();
        ended.complete(reason);
        calls.keySet().forEach(id -> abandon(id, reason));
    }

    private void abandon(long id, String reason) {
        fail(id, reason, !link.outbox.withdraw(id));
    }

    private void fail(long id, String reason, boolean mayHaveArrived) {
        fail(id, new PeerCallException(address + ": " + reason, mayHaveArrived));
    }

    private void fail(long id, PeerCallException why) {
        Call call = calls.remove(id);
        if (call != null) call.answer.completeExceptionally(why);
    }
}
