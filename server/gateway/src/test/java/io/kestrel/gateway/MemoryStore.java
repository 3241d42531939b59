package io.kestrel.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.Amounts;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.BatchPage;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Cursors;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Matches;
import io.kestrel.model.Member;
import io.kestrel.model.Newest;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TopReport;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Verification;
import io.kestrel.model.Vouch;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.Administration.DiskSpace;
import io.kestrel.node.api.BalanceScan;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.api.DryRun;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.FollowUps;
import io.kestrel.node.api.IndexAccess;
import io.kestrel.node.api.PingResponse;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A list of events behind a lock, with tiny pages and a few levers for the tests of the servers. */
public final class MemoryStore implements EventStore, Administration {
    /** Null unless a test gives it one. */
    volatile @Nullable IndexAccess index;

    volatile @Nullable Consumers consumers;

    static final int PAGE_EVENTS = 3;
    static final Member SELF = new Member("n1", "peer:1", "grpc:1", "http:1", true);

    volatile UUID history = HistoryIds.first(System.currentTimeMillis());
    volatile List<Ancestor> ancestors = List.of();
    final AtomicInteger openSubscriptions = new AtomicInteger();
    final List<Predicate<Delivery>> shortcuts = new CopyOnWriteArrayList<>();
    final AtomicInteger subscriptionsOpened = new AtomicInteger();
    final AtomicInteger pagesRead = new AtomicInteger();
    final AtomicInteger reads = new AtomicInteger();
    /** Look-ups of the key "Held", which wait for {@link #release}. */
    final AtomicInteger heldLookUps = new AtomicInteger();

    final List<String> adminSteps = new CopyOnWriteArrayList<>();
    final List<Consistency> consistencies = new CopyOnWriteArrayList<>();
    /** Appends whose first event has the type "Held" wait for this. */
    final CompletableFuture<Void> release = new CompletableFuture<>();

    /** Makes the next append wait for {@link #release} too. */
    final AtomicBoolean holdsNextAppend = new AtomicBoolean();

    final Queue<AppendResult> nextAnswers = new ConcurrentLinkedQueue<>();

    volatile long readNanos;
    volatile Runnable onStatus = () -> {};

    volatile Runnable afterStatus = () -> {};
    volatile List<Rule> rules = List.of();
    final List<RuleChange> ruleChanges = new CopyOnWriteArrayList<>();
    volatile boolean ready = true;
    final AtomicInteger stalledThreads = new AtomicInteger();
    volatile Member leader = SELF;
    volatile boolean hasLeader = true;
    volatile boolean hasJustWoken;
    volatile @Nullable AppendResult forcedAnswer;
    volatile @Nullable Matches forcedPage;
    volatile int failAfterPages = Integer.MAX_VALUE;
    /** While it is set, a streamed read finds nothing yet. */
    volatile boolean searching;
    /** While it is set, a stream's search keeps pausing with nothing found. */
    volatile boolean findsNothingYet;

    private final CallSampler sampler = new CallSampler();
    final MemoryAccount memory = new MemoryAccount(GatewayTest.BUDGET_BYTES, 128 << 20);
    volatile Caller lastCaller = new Caller(0, 0);

    private final List<StoredEvent> log = new ArrayList<>();
    private final Map<String, Committed> keys = new HashMap<>();
    private final Map<String, AppendResult.Declined> closedKeys = new HashMap<>();

    synchronized AppendResult close(String key, AppendResult.Reason reason) {
        if (keys.get(key) instanceof Committed earlier) return new Committed(earlier.first(), earlier.last(), true);
        var answer = new AppendResult.Declined(reason, head(), false);
        return Objects.requireNonNullElse(closedKeys.putIfAbsent(key, answer.asDuplicate()), answer);
    }

    synchronized List<StoredEvent> events() {
        return List.copyOf(log);
    }

    synchronized void add(int count, Event event) {
        for (int i = 0; i < count; i++)
            log.add(new StoredEvent(Position.of(log.size() + 1L), 1_800_000_000_000L, event));
        notifyAll();
    }

    public static Group decode(FlatGroup group) {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(group.bytes(), group.offset(), group.length());
            return group.isLone()
                    ? Group.of(FromWire.append(Wire.Append.parseFrom(bytes)))
                    : FromWire.group(Wire.Group.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    volatile @Nullable String lastKey;
    volatile long appliedTerm;

    @Override
    public long appliedTerm() {
        return appliedTerm;
    }

    @Override
    public CompletableFuture<List<AppendResult>> append(FlatGroup flat, Caller caller) {
        Group group = decode(flat);
        lastKey = group.members().getFirst().key();
        lastCaller = caller;
        AppendResult forced = nextAnswers.poll();
        if (forced == null) forced = ready ? forcedAnswer : notReady().asRefusal();
        if (forced != null) return CompletableFuture.completedFuture(group.answerAll(forced));
        Append first = group.members().getFirst();
        if (first.isAbandon())
            return CompletableFuture.completedFuture(List.of(close(first.key(), new AppendResult.Abandoned())));
        if (holdsNextAppend.getAndSet(false)) return release.thenApply(_ -> commit(group));
        return switch (group.members().getFirst().events().getFirst().type()) {
            case "Held" -> release.thenApply(_ -> commit(group));
            case "Stall" -> {
                stalledThreads.incrementAndGet();
                release.join();
                yield CompletableFuture.completedFuture(commit(group));
            }
            case "Crash" -> throw new IllegalStateException("a planted bug");
            default -> CompletableFuture.supplyAsync(() -> commit(group));
        };
    }

    @Override
    public CompletableFuture<ReadResult> read(Read read, Caller caller) {
        reads.incrementAndGet();
        LockSupport.parkNanos(readNanos);
        return snapshot(read.consistency(), caller)
                .thenApply(snapshot -> new ReadResult(
                        snapshot.head(),
                        read.selections().stream().map(snapshot::select).toList()));
    }

    @Override
    public synchronized CompletableFuture<Snapshot> snapshot(Consistency consistency, Caller caller) {
        if (consistencies.size() < 100) consistencies.add(consistency);
        Position head = head();
        if (!ready || (consistency instanceof Consistency.AtLeast(Position wanted) && wanted.isAfter(head))) {
            return CompletableFuture.failedFuture(notReady());
        }
        return CompletableFuture.completedFuture(new Snapshot() {
            @Override
            public Position head() {
                return head;
            }

            @Override
            public Matches select(Selection selection, Subscription.PageGate gate) {
                while (searching) {
                    gate.requireOpen();
                    LockSupport.parkNanos(5_000_000);
                }
                return gate.read(() -> select(selection));
            }

            @Override
            public Page search(Selection selection, Subscription.PageGate gate) {
                if (!findsNothingYet) return Snapshot.super.search(selection, gate);
                LockSupport.parkNanos(50_000_000);
                return new Page(Matches.of(List.of(), false), Position.START);
            }

            @Override
            public Matches select(Selection selection) {
                if (pagesRead.incrementAndGet() > failAfterPages) throw notReady();
                return page(selection, head);
            }
        });
    }

    @Override
    public synchronized CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Caller caller) {
        if (key.equals("Held")) {
            heldLookUps.incrementAndGet();
            return release.thenApply(_ -> new KeyLookup(Position.START, null));
        }
        Committed committed = keys.get(key);
        AppendResult.Declined closed = closedKeys.get(key);
        return snapshot(consistency, caller).thenApply(snapshot -> new KeyLookup(snapshot.head(), committed, closed));
    }

    @Override
    public synchronized CompletableFuture<List<String>> keys(
            String family, String start, int limit, Consistency consistency, Caller caller) {
        return snapshot(consistency, caller)
                .thenApply(_ -> Stream.concat(keys.keySet().stream(), closedKeys.keySet().stream())
                        .sorted()
                        .filter(key -> key.startsWith(family + start))
                        .limit(limit)
                        .toList());
    }

    @Override
    public CompletableFuture<RuleList> rules(String afterName, Consistency consistency, Caller caller) {
        return snapshot(consistency, caller).thenApply(snapshot -> new RuleList(snapshot.head(), rules, false));
    }

    @Override
    public @Nullable IndexAccess index() {
        return index;
    }

    @Override
    public CompletableFuture<DryRun> dryRun(FlatGroup append, boolean receiptHolds, Caller caller) {
        return CompletableFuture.failedFuture(notReady());
    }

    @Override
    public CompletableFuture<Set<String>> rulesThat(
            Predicate<Rule> test, Set<String> names, Consistency consistency, Caller caller) {
        return CompletableFuture.failedFuture(notReady());
    }

    @Override
    public CompletableFuture<RuleViolations> checkRuleOnCountedTags(Rule rule, String afterTag, Caller caller) {
        return CompletableFuture.failedFuture(notReady());
    }

    @Override
    public CompletableFuture<Subscription> subscribe(Query query, Position after, Caller caller) {
        return snapshot(Consistency.atLeast(after), caller).thenApply(_ -> new Cursor(query, after));
    }

    @Override
    public CompletableFuture<BalanceScan> balances(
            BalanceQuery query, @Nullable BalanceBookmark resume, Consistency consistency, Caller caller) {
        throw new UnsupportedOperationException("only a real index has balances");
    }

    @Override
    public PingResponse ping() {
        return new PingResponse(SELF.id(), ready, leader.equals(SELF), 3, false);
    }

    @Override
    public Consumers consumers() {
        if (consumers instanceof Consumers given) return given;
        return (Consumers) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Consumers.class}, (_, method, _) -> {
                    if (method.getReturnType() == void.class) return null;
                    throw new UnavailableException("this store has no consumers", Duration.ofSeconds(1));
                });
    }

    @Override
    public MemoryAccount memory() {
        return memory;
    }

    @Override
    public NodeStatus status() {
        onStatus.run();
        NodeStatus.Role role = leader.equals(SELF) ? NodeStatus.Role.LEADER : NodeStatus.Role.FOLLOWER;
        Map<String, Object> details = Map.of("lag", 7L, "disks", List.of(Map.of("full", false, "used", 0.5)));
        var status = new NodeStatus(
                SELF.id(),
                role,
                ready,
                leader.id(),
                head(),
                3,
                history,
                ready ? null : "a barrier",
                List.of(SELF),
                details);
        afterStatus.run();
        return status;
    }

    /** Begins a history that keeps all of this one. Returns its base, to which the next event's cursor adds one. */
    public long restore() {
        Position kept = head();
        ancestors = List.of(new Ancestor(
                history,
                Ancestor.Cause.RESTORE,
                new Ancestor.ForkPoint(0, kept, ""),
                kept,
                Ancestor.Followers.READERS,
                true));
        history = HistoryIds.after(Cursors.UNFORKED, kept, System.currentTimeMillis());
        return Cursors.of(history, ancestors).cursorOf(kept.next()) - 1;
    }

    @Override
    public List<Ancestor> ancestors() {
        return ancestors;
    }

    @Override
    public UUID history() {
        return history;
    }

    @Override
    public @Nullable Member leader() {
        return hasLeader ? leader : null;
    }

    @Override
    public boolean hasJustWoken() {
        return hasJustWoken;
    }

    @Override
    public List<Member> members() {
        return status().members();
    }

    @Override
    public CompletableFuture<UUID> found() {
        return step("found").thenApply(_ -> history);
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return step("add " + id + " " + peerAddress);
    }

    @Override
    public CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress) {
        return step("replace " + replaced + " " + id + " " + peerAddress);
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return CompletableFuture.failedFuture(new IllegalStateException(id + " is the last voter"));
    }

    @Override
    public CompletableFuture<Void> declareEmptied(String id) {
        return step("emptied " + id);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return step("transfer " + id);
    }

    @Override
    public CompletableFuture<Void> confirmClock() {
        return step("confirm clock");
    }

    @Override
    public CompletableFuture<Position> changeRule(RuleChange change, Caller caller) {
        ruleChanges.add(change);
        return snapshot(Consistency.FRESH, caller).thenApply(Snapshot::head);
    }

    @Override
    public CompletableFuture<Position> changePool(PoolChange change, Caller caller) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("pools"));
    }

    @Override
    public CompletableFuture<PoolLookup> pool(String name, Consistency consistency, Caller caller) {
        return snapshot(consistency, caller).thenApply(snapshot -> new PoolLookup(snapshot.head(), null));
    }

    @Override
    public CompletableFuture<RuleViolations> checkRule(Rule rule, String afterTag, Caller caller) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("rules"));
    }

    @Override
    public FollowUps followUps() {
        throw new UnsupportedOperationException("follow-ups");
    }

    @Override
    public CompletableFuture<Verification> verify() {
        return CompletableFuture.completedFuture(
                new Verification("n1", Position.START, "", true, 0, List.of(), List.of()));
    }

    @Override
    public BatchPage batchesAfter(byte[] head) {
        return new BatchPage(List.of(), "");
    }

    @Override
    public CompletableFuture<List<NodeStatus>> survey() {
        return CompletableFuture.completedFuture(List.of(status()));
    }

    @Override
    public CallSampler sampler() {
        return sampler;
    }

    @Override
    public CompletableFuture<TopReport> top() {
        return sampler.measure("n1");
    }

    @Override
    public Timings timings() {
        return new Timings(Map.of(), Map.of(), Map.of());
    }

    @Override
    public DiskSpace diskSpace() {
        return new DiskSpace(1, 2);
    }

    @Override
    public CompletableFuture<Void> vouch(Vouch vouch) {
        return step(vouch.word().acceptsLoss() ? "vouch at a loss" : "vouch");
    }

    private CompletableFuture<Void> step(String name) {
        adminSteps.add(name);
        return CompletableFuture.completedFuture(null);
    }

    synchronized Position head() {
        return Position.of(log.size());
    }

    private synchronized List<AppendResult> commit(Group group) {
        List<AppendResult> answers = new ArrayList<>();
        AppendResult.Conflict blocked = null;
        for (Append append : group.members()) {
            List<Clause> clauses =
                    new ArrayList<>(answers.isEmpty() ? group.shared().clauses() : List.of());
            clauses.addAll(append.condition().clauses());
            AppendResult answer = keys.containsKey(append.key())
                    ? repeat(append)
                    : blocked != null ? blocked : commit(append, clauses);
            if (blocked == null && !(answer instanceof Committed done && !done.duplicate())) {
                blocked = new AppendResult.Conflict(new AppendResult.FailedMember(answers.size()));
            }
            answers.add(answer);
        }
        return answers;
    }

    private AppendResult repeat(Append append) {
        Committed earlier = Objects.requireNonNull(keys.get(append.key()));
        List<StoredEvent> stored = log.subList(
                (int) earlier.first().value() - 1, (int) earlier.last().value());
        return stored.size() == append.events().size()
                        && IntStream.range(0, stored.size())
                                .allMatch(i -> stored.get(i)
                                        .event()
                                        .sameAs(append.events().get(i)))
                ? new Committed(earlier.first(), earlier.last(), true)
                : new AppendResult.Invalid(AppendResult.Invalid.Kind.KEY_REUSED, "key", "was used for other events");
    }

    private AppendResult commit(Append append, List<Clause> clauses) {
        if (closedKeys.get(append.key()) instanceof AppendResult.Declined closed) return closed;
        for (int i = 0; i < clauses.size(); i++) {
            Clause clause = clauses.get(i);
            if (clause.after().isAfter(head())) {
                return new AppendResult.Invalid(AppendResult.Invalid.Kind.BEYOND_HEAD, "after", "is beyond the head");
            }
            List<StoredEvent> found = matching(Selection.events(clause.query()).after(clause.after()), head());
            if (found.size() <= clause.tolerate()) continue;
            return new AppendResult.Conflict(
                    new AppendResult.BrokenClause(
                            i, found.get((int) clause.tolerate()).position()),
                    append.wantsMissed() ? new AppendResult.Missed(found, head(), false) : null);
        }
        Position first = Position.of(log.size() + 1L);
        append.events().forEach(event -> add(1, event));
        Committed committed = new Committed(first, head(), false);
        keys.put(append.key(), committed);
        return committed;
    }

    private Matches page(Selection selection, Position head) {
        if (forcedPage instanceof Matches forced) return forced;
        List<StoredEvent> found = matching(selection, head);
        if (selection.mode() == Selection.Mode.COUNT) return Matches.counted(found.size());
        if (selection.mode() == Selection.Mode.SUM)
            return Matches.summed(found.stream()
                    .map(stored -> BigInteger.valueOf(
                            stored.event().amounts().getOrDefault(Amounts.tagOf(selection.query()), 0L)))
                    .reduce(BigInteger.ZERO, BigInteger::add));
        if (selection.mode() == Selection.Mode.NEWEST)
            return Matches.ofNewest(found.isEmpty() ? null : Newest.of(found.getLast()));
        if (selection.mode() == Selection.Mode.BACKWARDS) found = found.reversed();
        int taken = (int) Math.min(selection.limit(), Math.min(PAGE_EVENTS, found.size()));
        return Matches.of(found.subList(0, taken), taken < found.size());
    }

    private synchronized List<StoredEvent> matching(Selection selection, Position head) {
        return log.subList(0, (int) head.value()).stream()
                .filter(stored -> stored.position().isAfter(selection.after())
                        && selection.before().isAfter(stored.position()))
                .filter(stored -> selection.query().matches(stored.event()))
                .toList();
    }

    private static UnavailableException notReady() {
        return new UnavailableException("not ready", Duration.ofMillis(1500));
    }

    private final class Cursor implements Subscription {
        private final Query query;
        private final AtomicBoolean closed = new AtomicBoolean();
        private Position through;

        Cursor(Query query, Position after) {
            this.query = query;
            this.through = after;
            openSubscriptions.incrementAndGet();
            subscriptionsOpened.incrementAndGet();
        }

        @Override
        public void offerTo(Shortcut shortcut) {
            shortcuts.add(delivery -> {
                boolean taken = shortcut.offer(delivery);
                shortcut.flush();
                return taken;
            });
        }

        @Override
        public void beginAt(long sinceMillis) {
            if (sinceMillis > 0) throw new UnsupportedOperationException("this store knows no times");
        }

        @Override
        public Delivery next(PageGate gate) {
            if (head().equals(through)) LockSupport.parkNanos(10_000_000);
            if (closed.get()) throw notReady();
            pagesRead.incrementAndGet();
            Position head = head();
            Matches page = gate.read(() -> page(Selection.events(query).after(through), head));
            through = page.truncated() ? page.events().getLast().position() : head;
            return new Delivery(page.events(), through);
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) openSubscriptions.decrementAndGet();
        }
    }
}
