package io.kestrel.client;

import com.google.protobuf.ByteString;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Nodes that speak the real protocol over loopback from one shared {@link PlainLog}, and misbehave on request. */
final class FakeCluster implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(30);

    final PlainLog log = new PlainLog();
    final List<FakeNode> nodes = new CopyOnWriteArrayList<>();
    final List<Wire.Request> requests = Collections.synchronizedList(new ArrayList<>());
    final ClientRuntime runtime = ClientRuntime.start(2);
    final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    volatile UUID history = UUID.randomUUID();
    volatile List<Ancestor> ancestors = List.of();
    volatile List<String> slow = List.of();
    volatile int pageEvents = 1000;
    final List<Wire.Selection> scans = new CopyOnWriteArrayList<>();
    volatile long firstScanStallsAt;
    /** Nodes never finish a read of this query. */
    volatile @Nullable Query endless;

    final AtomicInteger endlessReadsBegun = new AtomicInteger();
    /** On one connection, for the nodes that are made after this is set. */
    volatile int mostStreams = Integer.MAX_VALUE;

    volatile int leader;
    volatile long term = 1;
    /** What deliveries say of it. */
    volatile long appliedTerm;
    /** Stands between a request to append and the log. A null answer is never sent. */
    volatile Function<Group, @Nullable List<AppendResult>> onAppend = log::append;

    /** If not, {@link #onAppend} gets every attempt. */
    volatile boolean keepsOrder = true;

    private final Set<Long> judged = ConcurrentHashMap.newKeySet();

    FakeCluster(int size) {
        for (int i = 0; i < size; i++) nodes.add(new FakeNode(this, i));
    }

    KestrelClient connect(int node) {
        return builder(node).build();
    }

    private KestrelClient.Builder builder(int node) {
        return KestrelClient.builder(List.of(nodes.get(node).address))
                .runtime(runtime)
                .timeout(PATIENCE);
    }

    /** A client that has had time to find the other members and the leader. */
    KestrelClient connectAndSettle() {
        return settled(connect(leader));
    }

    private KestrelClient settled(KestrelClient client) {
        await(() -> nodes.stream().filter(node -> node.pings.get() > 0).count() >= Math.min(2, nodes.size())
                && client.stats().leaderChanges() > 0);
        return client;
    }

    /** A settled client whose home is this voter. Only a client in the leader's own zone stays with the leader. */
    KestrelClient connectAt(int home) {
        if (home == leader) nodes.get(home).zone = "central";
        while (true) {
            KestrelClient client =
                    home == leader ? settled(builder(home).zone("central").build()) : connectAndSettle();
            if (homeOf(client) == home) return client;
            client.close();
        }
    }

    /** Once it has heard from the voter that it would rather use. */
    int homeOf(KestrelClient client) {
        Members members = client.route.members;
        await(() -> CompletableFuture.supplyAsync(() -> !members.returning, client.route.loop)
                .join());
        Node home =
                CompletableFuture.supplyAsync(members::home, client.route.loop).join();
        return nodes.stream().map(node -> node.address).toList().indexOf(home.address);
    }

    /** Begins a new history, which is the same as the last up to this position. */
    void fork(long sharedThrough, Ancestor.Followers followers) {
        fork(sharedThrough, sharedThrough, followers);
    }

    void fork(long keptThrough, long sharedThrough, Ancestor.Followers followers) {
        fork(keptThrough, sharedThrough, followers, List.of());
    }

    void fork(long keptThrough, long sharedThrough, Ancestor.Followers followers, List<Ancestor.TermEnd> terms) {
        fork(keptThrough, sharedThrough, followers, terms, UUID.randomUUID());
    }

    /** @param next decides whether cursors jump */
    void fork(
            long keptThrough,
            long sharedThrough,
            Ancestor.Followers followers,
            List<Ancestor.TermEnd> terms,
            UUID next) {
        Position shared = Position.of(sharedThrough);
        Ancestor.Cause cause = followers == Ancestor.Followers.EVERYONE ? Ancestor.Cause.VOUCH : Ancestor.Cause.RESTORE;
        var parent = new Ancestor(
                history,
                cause,
                new Ancestor.ForkPoint(0, Position.of(keptThrough), ""),
                shared,
                followers,
                followers != Ancestor.Followers.NOBODY,
                terms);
        ancestors = Stream.concat(Stream.of(parent), ancestors.stream()).toList();
        history = next;
    }

    /** As a leader does, but it refuses at once what a leader would first hold back. */
    @Nullable
    List<AppendResult> judge(Group group, ByteString orderBytes) {
        if (orderBytes.isEmpty() || !keepsOrder) return onAppend.apply(group);
        var order = new CallOrder(orderBytes);
        if (!IntStream.range(0, order.predecessorCount()).allMatch(i -> judged.contains(order.predecessor(i))))
            return group.answerAll(new AppendResult.Refused("out of order", Duration.ZERO));
        List<AppendResult> answers = onAppend.apply(group);
        AppendResult first = answers == null ? null : answers.get(0);
        if (!(first instanceof AppendResult.Refused || first instanceof AppendResult.Invalid))
            judged.add(order.number());
        return answers;
    }

    synchronized void elect(int node) {
        term++;
        leader = node;
    }

    List<Wire.Request> received(Predicate<Wire.Request> which) {
        return List.copyOf(requests).stream().filter(which).toList();
    }

    static void await(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) throw new AssertionError("the condition never came true");
            LockSupport.parkNanos(2_000_000);
        }
    }

    @Override
    public void close() {
        runtime.close();
        timer.shutdownNow();
        nodes.forEach(FakeNode::kill);
    }
}
