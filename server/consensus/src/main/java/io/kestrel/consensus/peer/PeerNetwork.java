package io.kestrel.consensus.peer;

import static io.kestrel.model.Invariants.check;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.OffHeap;
import io.kestrel.log.io.SampledTimer;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's third port, and its calls to those of others. Connections are made when first needed, and again after they fail. */
public final class PeerNetwork implements Peers, AutoCloseable {
    /** Services below this number belong to consensus. The highest is 255. */
    public static final int FIRST_NODE_SERVICE = 16;

    public static final int MAX_MESSAGE_BYTES = 96 << 20;

    static final Duration TICK = Duration.ofMillis(25);

    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
    private static final Duration IDLE_LIMIT = Duration.ofMinutes(1);
    private static final long ACCEPT_RETRY_NANOS = 1_000_000;
    /** Each takes three files. Clients may have two thirds of all, and the log and the index must still be able to open theirs. */
    private static final int MAX_INCOMING = Math.clamp(mostOpenFiles() / 16, 64, 4096);
    /** Each costs a thread until it has introduced itself, or the silence limit ends it. */
    private static final int MAX_STRANGERS = Math.min(256, MAX_INCOMING / 2);

    private static final int MAX_REFUSED_VOTERS = 64;

    /** Each has megabytes of answers waiting to be sent, and read replicas may start by the hundred. The rest try later. */
    static final int MAX_COPYING_REPLICAS = Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 1, 32);

    /** Each lane to a peer is a connection of its own, so that no lane queues behind another. */
    public enum Lane {
        /** Only between voters, and tiny: heartbeats, votes and readings of the clock. */
        CONTROL,
        /** Consensus only: log entries. */
        ENTRIES,
        /** Small calls that someone waits for. */
        CALLS,
        /** Repair, feeding replicas and anything else that is large. */
        BULK,
        /** Whole files, for a node that is far behind. */
        FILES,
        /** Takes no calls. See {@link Lifeline}. */
        LIFELINE
    }

    /** Runs on the connection's own thread, in the order the requests were sent, and must not block. */
    public interface Handler {
        CompletableFuture<byte[]> handle(byte[] request);

        /**
         * For a request that has no array of its own. One that is large for this node's heap has arrived {@link OffHeap}, and may
         * be kept. Any other is overwritten once this has returned.
         */
        default CompletableFuture<byte[]> handleInPlace(ByteBuffer request) {
            return handle(OffHeap.toHeap(request));
        }
    }

    /** A connection shows the history that this node had when it was made, so a new history needs new connections. */
    private record Route(
            String address, Lane lane, @Nullable UUID history, boolean acrossHistories) {}

    private final PeerOptions options;
    private final ServerSocketChannel listener;
    private final InetAddress host;
    private final Thread acceptor;
    private final Map<Integer, InboundConnection.Service> services = new ConcurrentHashMap<>();
    private final Map<Route, OutboundConnection> outgoing = new ConcurrentHashMap<>();
    private final Set<InboundConnection> incoming = ConcurrentHashMap.newKeySet();
    private final StrangerLimit strangers = new StrangerLimit(MAX_STRANGERS);
    private final Set<InboundConnection> copyingReplicas = new HashSet<>();
    private final Map<String, Hello> heardAt = new ConcurrentHashMap<>();
    private final Map<String, CertificateRole> roleShownAt = new ConcurrentHashMap<>();
    private final BlockingQueue<Member> refusedVoters = new ArrayBlockingQueue<>(MAX_REFUSED_VOTERS);
    private final HostChoice hostChoice = new HostChoice();
    private final LongAdder sentBytes = new LongAdder();
    private final SampledTimer roundTrips = new SampledTimer(System::nanoTime);
    private volatile @Nullable UUID history;
    private volatile int formatInUse = EntryFormat.OLDEST;
    private volatile Consumer<String> onControlLaneClosed = id -> {};
    private volatile BiPredicate<String, String> isAnothersAddress = (_, _) -> false;
    private volatile boolean closed;

    private PeerNetwork(PeerOptions options, ServerSocketChannel listener, InetAddress host) {
        this.options = options;
        this.listener = listener;
        this.host = host;
        acceptor = thread("acceptor").unstarted(this::accept);
    }

    /** @throws StartupException if the port is taken */
    public static PeerNetwork open(PeerOptions options) {
        try {
            InetSocketAddress address = Sockets.resolve(options.listenAddress());
            PeerNetwork network = new PeerNetwork(options, listen(address), address.getAddress());
            network.acceptor.start();
            network.thread("timer").start(network::keepTime);
            return network;
        } catch (IOException | IllegalArgumentException e) {
            throw new StartupException(
                    "Cannot listen for peers on %s: %s. Stop the program that uses that port, or choose another with --peer."
                            .formatted(options.listenAddress(), e.getMessage()),
                    e);
        }
    }

    private static ServerSocketChannel listen(InetSocketAddress address) throws IOException {
        ServerSocketChannel listener = ServerSocketChannel.open();
        try {
            listener.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            listener.socket().bind(address, 1024);
            return listener;
        } catch (IOException e) {
            listener.close();
            throw e;
        }
    }

    /** How many files and sockets this process may have open. */
    public static long mostOpenFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }

    @Override
    public Member self() {
        return options.self();
    }

    public String cluster() {
        return options.cluster();
    }

    public Versions versions() {
        return options.versions();
    }

    /** All requests and replies so far. */
    public long sentBytes() {
        return sentBytes.sum();
    }

    /** Of the answered calls on the control lane. Nearly all are heartbeats, which ask for no work. */
    public SampledTimer roundTrips() {
        return roundTrips;
    }

    public @Nullable UUID history() {
        return history;
    }

    @Override
    public void serve(int service, Handler handler) {
        services.put(requireService(service), new InboundConnection.Service(handler, false));
    }

    /** Like {@link #serve}, but only for peers that have shown this node's own history id. */
    public void serveWithinHistory(int service, Handler handler) {
        check(history != null, "this node has no history yet");
        services.put(requireService(service), new InboundConnection.Service(handler, true));
    }

    public void stopServing(int service) {
        services.remove(service);
    }

    @Override
    public CompletableFuture<byte[]> call(
            String peerAddress, Lane lane, int service, byte[] request, List<ByteBuffer> tail, Duration timeout) {
        return call(new Route(peerAddress, lane, history, false), service, request, tail, timeout, false);
    }

    /** For an answer that may hold an entry of any size. It arrives in a turn at the {@link LargeEntryLock}, which the caller must not hold. */
    public CompletableFuture<byte[]> callInTurn(String peerAddress, int service, byte[] request, Duration timeout) {
        return call(new Route(peerAddress, Lane.BULK, history, false), service, request, List.of(), timeout, true);
    }

    /** Calls as a node that has no history would, and so reaches any node of a cluster of this name, but not its Raft. */
    public CompletableFuture<byte[]> callAcrossHistories(
            String peerAddress, int service, byte[] request, Duration timeout) {
        return call(new Route(peerAddress, Lane.CALLS, null, true), service, request, List.of(), timeout, false);
    }

    private CompletableFuture<byte[]> call(
            Route route, int service, byte[] request, List<ByteBuffer> tail, Duration timeout, boolean takesTurn) {
        int bytes = request.length + Frame.bytesIn(tail);
        if (bytes > MAX_MESSAGE_BYTES) return neverSent("a message of " + bytes + " bytes is too large");
        try {
            long sentNanos = System.nanoTime();
            var answer = connectionFor(route, bytes).call(requireService(service), request, tail, timeout, takesTurn);
            if (route.lane() == Lane.CONTROL) answer.thenRun(() -> roundTrips.ended(sentNanos));
            return answer;
        } catch (UncheckedIOException e) {
            return neverSent("cannot open a socket: " + e.getMessage());
        }
    }

    @Override
    public void tell(String peerAddress, Lane lane, int service, byte[] request) {
        try {
            connectionFor(new Route(peerAddress, lane, history, false), request.length)
                    .tell(requireService(service), request);
        } catch (UncheckedIOException e) {
            LOG.debug("Cannot open a socket: {}", e.getMessage());
        }
    }

    private OutboundConnection connectionFor(Route route, int requestBytes) {
        OutboundConnection connection = outgoing.get(route);
        if (connection == null || connection.isSpent())
            connection =
                    outgoing.compute(route, (_, known) -> known == null || known.isSpent() ? connect(route) : known);
        if (closed) connection.close("this node is stopping");
        sentBytes.add(Frame.HEADER_BYTES + requestBytes);
        return connection;
    }

    /** Ends a connection now that would otherwise stay until it has been idle for long. Its calls fail. */
    public void hangUp(String peerAddress, Lane lane) {
        outgoing.forEach((route, connection) -> {
            if (route.address.equals(peerAddress) && route.lane == lane && outgoing.remove(route, connection))
                connection.close("no longer needed");
        });
    }

    /** From now on, talks only to nodes of this history and to those that have none yet. Consensus calls it on voters. */
    public void setHistory(UUID history) {
        this.history = history;
        dropUnacceptablePeers();
    }

    /** From now on, talks only to nodes that can read this entry format. */
    public void setFormatInUse(int format) {
        formatInUse = format;
        dropUnacceptablePeers();
    }

    private void dropUnacceptablePeers() {
        for (InboundConnection connection : incoming) {
            Hello peer = connection.peer();
            if (peer != null && objectionTo(peer) != null) connection.link.close();
        }
    }

    /** What the node at this address said of itself when this one last connected to it. */
    public @Nullable Member memberAt(String peerAddress) {
        Hello hello = heardAt.get(peerAddress);
        return hello == null ? null : hello.member();
    }

    /** The zone in which this node would have the leader; empty for any. */
    public String leaderZone() {
        return options.leaderZone();
    }

    /** The same of the node at this address, when this one last connected to it. */
    public String leaderZoneAt(String peerAddress) {
        return heardAt.get(peerAddress) instanceof Hello hello ? hello.leaderZone() : "";
    }

    /** The entry format that the node at this address knew this node's cluster to have agreed on, when they connected. */
    public int formatInUseAt(String peerAddress) {
        return heardAt.get(peerAddress) instanceof Hello hello
                        && history() instanceof UUID own
                        && own.equals(hello.history())
                ? hello.formatInUse()
                : EntryFormat.OLDEST;
    }

    /** The history that the node at this address last showed, even if it was refused for it. */
    public @Nullable UUID historyAt(String peerAddress) {
        Hello hello = heardAt.get(peerAddress);
        return hello == null ? null : hello.history();
    }

    /** By id, the addresses of the other voters that have a connection open to this node, and have shown this history on it. */
    public Map<String, String> votersCallingWith(@Nullable UUID shown) {
        return incoming.stream()
                .flatMap(connection -> Stream.ofNullable(connection.peer()))
                .filter(peer -> peer.member().voter() && shown != null && shown.equals(peer.history()))
                .map(Hello::member)
                .filter(member -> !member.id().equals(self().id()))
                .collect(Collectors.toMap(Member::id, Member::peerAddress, (first, _) -> first));
    }

    /** By id, the addresses of voters that have called with another history since this was last asked. Some may be left out. */
    public Map<String, String> takeRefusedVoters() {
        Map<String, String> addresses = new TreeMap<>();
        while (refusedVoters.poll() instanceof Member voter) addresses.put(voter.id(), voter.peerAddress());
        return addresses;
    }

    @Override
    public @Nullable Versions versionsAt(String peerAddress) {
        Hello hello = heardAt.get(peerAddress);
        return hello == null || isForeign(hello) ? null : hello.versions();
    }

    public CertificateRole ownRole() {
        return options.sockets().ownRole();
    }

    /** What the certificate of the node at this address named when this one last connected to it. */
    public @Nullable CertificateRole roleAt(String peerAddress) {
        return roleShownAt.get(peerAddress);
    }

    /** Says so, if a node of this cluster has shown that this one's release, its certificate or the cluster's format must change. */
    public @Nullable String whyIncompatible() {
        Hello own = hello(history, Lane.CALLS);
        int agreed = heardAt.values().stream()
                .filter(peer -> !isForeign(peer))
                .mapToInt(Hello::formatInUse)
                .reduce(formatInUse, Math::max);
        if (self().voter() && !ownRole().mayVoteAt(agreed))
            return "it cannot vote at entry format %d: %s"
                    .formatted(agreed, CertificateRole.whatIsMissingFor(self().id()));
        return heardAt.values().stream()
                .filter(peer -> !isForeign(peer))
                .map(peer -> own.tooOldFor(peer) instanceof String tooOld
                        ? "it needs a newer release. " + tooOld
                        : peer.whyHeldTooLow())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Hears the id of a peer whose control connection or {@link Lifeline} ends: the first sign that its process has died. */
    public void onControlLaneClosed(Consumer<String> observer) {
        onControlLaneClosed = observer;
    }

    /**
     * A name may lead to another voter than the one meant, which would then count twice wherever answers make a majority.
     *
     * @param isAnothers is given the address that was called, and the id of a node that answered but goes by a different one
     */
    public void refuseAnswersWhere(BiPredicate<String, String> isAnothers) {
        isAnothersAddress = isAnothers;
        outgoing.forEach((route, connection) -> {
            if (connection.peer() instanceof Member peer && isAnother(route.address, peer))
                connection.close("it leads to " + peer.id());
        });
    }

    private boolean isAnother(String address, Member peer) {
        return !peer.peerAddress().equals(address) && isAnothersAddress.test(address, peer.id());
    }

    private OutboundConnection connect(Route route) {
        try {
            OutboundConnection connection = new OutboundConnection(route.address, options, () -> formatInUse);
            Hello own = hello(route.history, route.lane);
            Predicate<Member> isAnother = peer -> isAnother(route.address, peer);
            thread(route.lane + "-to-" + route.address)
                    .start(() -> connection.run(hostChoice, host, own, isAnother, peer -> {
                        // First, so that nobody judges the new hello by an older certificate.
                        roleShownAt.put(route.address, connection.link.peerRole());
                        if (peer.cluster().equals(options.cluster())) heardAt.put(route.address, peer);
                        else heardAt.remove(route.address);
                        String objection = route.acrossHistories ? objectionTo(peer, null) : objectionTo(peer);
                        if (objection == null && Lifeline.isWantedBy(own))
                            thread("lifeline-to-" + route.address)
                                    .start(() -> Lifeline.open(
                                            connection,
                                            options,
                                            host,
                                            Objects.requireNonNull(connection.host()),
                                            hello(route.history, Lane.LIFELINE)));
                        return objection;
                    }));
            return connection;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable String objectionTo(Hello peer) {
        return objectionTo(peer, history);
    }

    private @Nullable String objectionTo(Hello peer, @Nullable UUID ownHistory) {
        if (peer.objection(options.cluster(), ownHistory) instanceof String foreign) return foreign;
        Hello own = hello(ownHistory, Lane.CALLS);
        if (own.tooOldFor(peer) instanceof String tooOld) return tooOld;
        return peer.tooOldFor(own) instanceof String tooOld ? tooOld : peer.whyHeldTooLow();
    }

    private boolean isForeign(Hello peer) {
        return peer.objection(options.cluster(), history) != null;
    }

    private Hello hello(@Nullable UUID shown, Lane lane) {
        return new Hello(
                options.cluster(), shown, options.self(), lane, options.versions(), formatInUse, options.leaderZone());
    }

    private void accept() {
        while (!closed) {
            if (strangers.isFull()) {
                LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
                continue;
            }
            try {
                SocketChannel socket = options.sockets().accept(listener);
                if (incoming.size() >= MAX_INCOMING) {
                    socket.close();
                    continue;
                }
                InboundConnection connection =
                        new InboundConnection(socket, options, () -> formatInUse, services, sentBytes);
                incoming.add(connection);
                strangers.enter(connection, socket.socket().getInetAddress());
                thread("from-" + socket.socket().getPort()).start(() -> serve(connection));
            } catch (IOException e) {
                if (closed) return;
                LOG.warn("Cannot accept a peer's connection: {}", e.getMessage());
                LockSupport.parkNanos(TICK.toNanos());
            }
        }
    }

    private void serve(InboundConnection connection) {
        boolean wasWanted;
        try {
            connection.run(hello(history, Lane.CALLS), peer -> {
                strangers.leave(connection);
                if (objectionTo(peer) instanceof String objection) {
                    if (isForeign(peer)
                            && peer.cluster().equals(cluster())
                            && peer.member().voter()) {
                        var _ = refusedVoters.offer(peer.member());
                    }
                    return objection;
                }
                boolean copies = peer.lane() == Lane.FILES && !peer.member().voter();
                return copies && !admitCopyingReplica(connection) ? "too many read replicas are copying files" : null;
            });
        } catch (IOException e) {
            LOG.debug("A peer's connection ended: {}", e.getMessage());
        } finally {
            connection.link.close();
            wasWanted = incoming.remove(connection);
            strangers.leave(connection);
            synchronized (copyingReplicas) {
                copyingReplicas.remove(connection);
            }
        }
        Hello peer = connection.peer();
        if (peer == null || (peer.lane() != Lane.CONTROL && peer.lane() != Lane.LIFELINE)) return;
        if (connection.link.isOfAReplica()) return;
        // The peer has given this one up, and lives.
        InboundConnection successor = connectionsOf(peer, Lane.CONTROL)
                .filter(other -> other.isNewerThan(connection))
                .findAny()
                .orElse(null);
        if (peer.lane() == Lane.CONTROL) dropLifelinesOf(peer, successor);
        if (successor != null) return;
        if (!wasWanted || peer.history() == null || objectionTo(peer) != null) return;
        onControlLaneClosed.accept(peer.member().id());
        if (peer.lane() != Lane.LIFELINE) return;
        // The dead process's last heartbeat may have been read after that.
        LockSupport.parkNanos(TICK.toNanos());
        onControlLaneClosed.accept(peer.member().id());
    }

    /** One may end long after its control connection, as when a partition heals. That would be no sign of a death. */
    private void dropLifelinesOf(Hello control, @Nullable InboundConnection successor) {
        connectionsOf(control, Lane.LIFELINE).forEach(lifeline -> {
            if ((successor == null || successor.isNewerThan(lifeline)) && incoming.remove(lifeline))
                lifeline.link.close();
        });
    }

    private Stream<InboundConnection> connectionsOf(Hello wanted, Lane lane) {
        return incoming.stream()
                .filter(connection -> connection.peer() instanceof Hello peer
                        && !connection.link.isOfAReplica()
                        && peer.lane() == lane
                        && peer.member().id().equals(wanted.member().id())
                        && Objects.equals(peer.history(), wanted.history()));
    }

    private boolean admitCopyingReplica(InboundConnection connection) {
        synchronized (copyingReplicas) {
            if (copyingReplicas.size() < MAX_COPYING_REPLICAS) copyingReplicas.add(connection);
            return copyingReplicas.contains(connection);
        }
    }

    private @Nullable OutboundConnection probe(String address) {
        try {
            return connect(new Route(address, Lane.CALLS, history, false));
        } catch (UncheckedIOException _) {
            return null;
        }
    }

    private void keepTime() {
        var probes = new PathProbes(this::probe);
        CertificateRole shown = ownRole();
        while (!closed) {
            LockSupport.parkNanos(TICK.toNanos());
            if (ownRole() != shown) {
                // Peers see a renewed certificate only on new connections, and the leader may be waiting for this one.
                shown = ownRole();
                closeConnections("this node's certificate has another role");
            }
            long now = System.nanoTime();
            incoming.forEach(connection -> connection.link.tick());
            outgoing.forEach((route, connection) -> {
                connection.tick(now);
                if (self().voter()) probes.watch(route.address, connection);
                if (connection.unusedFor(IDLE_LIMIT) && outgoing.remove(route, connection)) connection.close("idle");
            });
            probes.tick();
        }
        probes.close();
    }

    /** The port is free again when this returns. */
    @Override
    public void close() {
        closed = true;
        try {
            listener.close();
            acceptor.join();
        } catch (IOException e) {
            LOG.warn("Cannot close the peer port: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        closeConnections("this node is stopping");
    }

    private void closeConnections(String why) {
        incoming.forEach(connection -> connection.link.close());
        outgoing.values().forEach(connection -> connection.close(why));
    }

    private Thread.Builder thread(String job) {
        return Thread.ofPlatform().daemon().name(options.self().id() + "-peer-" + job.toLowerCase(Locale.ROOT));
    }

    private static int requireService(int service) {
        check(service >= 0 && service <= 255, "a service is a number from 0 to 255");
        return service;
    }

    private static CompletableFuture<byte[]> neverSent(String reason) {
        return CompletableFuture.failedFuture(new PeerCallException(reason, false));
    }
}
