package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TokenState;
import io.kestrel.gateway.crowd.CrowdGate;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.LoadShedder;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node as both servers see it, with the rules for letting a request in. */
@SuppressWarnings("StaticAssignmentOfThrowable")
public final class AdmissionControl {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
    /** Longer timeouts are cut to this, which also keeps deadlines from overflowing. */
    public static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);
    /** Decoding more than this would hold up an event loop's other connections. */
    public static final int LARGE_REQUEST_BYTES = 64 << 10;

    private static final int LAST_PART = 64;
    private static final int RESERVE_PART = 8;
    private static final Duration RETRY_AFTER = Duration.ofMillis(100);
    // They have no stack traces, so one of each will do.
    private static final UnavailableException NO_ROOM =
            new UnavailableException("overloaded: this connection has more than its share in flight", RETRY_AFTER);
    private static final UnavailableException WAITED_TOO_LONG = Unavailable.overloaded();
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionControl.class);

    private final EventStore store;
    private final MemoryAccount memory;
    private final CallSampler sampler;
    /** For frames on their way in or out. They lie outside the heap, and no load of requests may leave them without room. */
    private final MemoryAccount buffers;

    /** For {@link VitalCalls}, once other requests have taken their room. */
    private final MemoryAccount reserve;

    private final Groups anonymous;
    /** Weak, so that a revoked token's entry goes with its last call. */
    private final Map<TokenState, Groups> groupsByToken = new WeakHashMap<>();
    /** Large requests get few cores, however many arrive. */
    private final Semaphore decoders =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 8), true);

    /** For calls that wait for a carrier thread. */
    private final LoadShedder virtualThreads = new LoadShedder();

    private final ConnectionLimit connections = new ConnectionLimit(Transport.mostConnections());
    final TracedResend resends = new TracedResend();
    private final CursorGuard cursors;
    private final PagePool pages;
    private final ScanBudgets scans;
    private final ContactCheck contact;
    private final CrowdGate crowds;
    private final AtomicLong clients = new AtomicLong();
    private final LongAdder unanswered = new LongAdder();
    private final LongAdder shed = new LongAdder();
    private int unstartedThreads;
    private volatile boolean closing;

    private record Groups(
            MemoryAccount.Group spare,
            MemoryAccount.Group connections,
            MemoryAccount.Group requests,
            MemoryAccount.Group reserve,
            MemoryAccount.Group streams,
            MemoryAccount.Group buffers) {

        Client.Shares newShares() {
            return new Client.Shares(
                    connections.newShare(),
                    requests.newShare(),
                    reserve.newShare(),
                    streams.newShare(),
                    buffers.newShare());
        }
    }

    public AdmissionControl(EventStore store) {
        this(store, null);
    }

    /** @param forgottenHistory see {@link CursorGuard} */
    public AdmissionControl(EventStore store, @Nullable UUID forgottenHistory) {
        this.cursors = new CursorGuard(store, forgottenHistory);
        this.store = store;
        this.memory = store.memory();
        this.sampler = store.sampler();
        this.buffers = new MemoryAccount(memory.totalBytes(), 0);
        this.reserve = new MemoryAccount(memory.totalBytes() / RESERVE_PART, 0);
        this.anonymous = newGroups(false);
        this.pages = new PagePool(memory.newGroup(false));
        this.scans = new ScanBudgets(
                Runtime.getRuntime().availableProcessors(), store::scanShare, System::nanoTime, LockSupport::parkNanos);
        this.crowds = new CrowdGate(new CrowdHost(store, unanswered));
        long ownClient = clients.incrementAndGet();
        this.contact = new ContactCheck(
                () -> store.snapshot(Consistency.FRESH, Caller.within(ownClient, ContactCheck.INTERVAL)));
    }

    public EventStore store() {
        return store;
    }

    public CursorGuard cursors() {
        return cursors;
    }

    public CallSampler sampler() {
        return sampler;
    }

    ConnectionLimit connections() {
        return connections;
    }

    ContactCheck contact() {
        return contact;
    }

    ScanBudgets scans() {
        return scans;
    }

    PagePool pages() {
        return pages;
    }

    public Client newClient() {
        return new Client(clients.incrementAndGet(), this, anonymous.newShares());
    }

    Client.Shares newShares(TokenState token) {
        return groupsOf(token).newShares();
    }

    /** Whether the token is down to its last connections, which are kept for calls that end soon. Asking it takes no lock. */
    BooleanSupplier shortageOf(TokenState token) {
        MemoryAccount.Group room = groupsOf(token).connections;
        return () -> room.roomBytes() < memory.totalBytes() / LAST_PART || connections.areFewLeftFor(token);
    }

    /** Room for one of a few more connections. Pages and requests come and go, and may for a moment have taken the room of the last ones. */
    @Nullable
    Charge trySpare(TokenState token, long bytes) {
        MemoryAccount.Group spare = groupsOf(token).spare;
        return spare.heldBytes() < memory.totalBytes() / LAST_PART
                ? spare.newShare().tryCharge(bytes)
                : null;
    }

    /** For a call that keeps its connection for as long as it likes. */
    void requireRoomToStay(TokenState token) {
        if (shortageOf(token).getAsBoolean()) throw overloaded();
    }

    private synchronized Groups groupsOf(TokenState token) {
        return groupsByToken.computeIfAbsent(token, _ -> newGroups(token.grants(Grant.APPEND)));
    }

    private Groups newGroups(boolean writes) {
        return new Groups(
                memory.newGroup(false),
                memory.newGroup(false),
                memory.newGroup(writes),
                reserve.newGroup(false),
                memory.newGroup(false),
                buffers.newGroup(false));
    }

    /** Runs {@code work} on a virtual thread, unless that thread waits too long for its start. */
    Thread newThread(Runnable work, Runnable ifShed) {
        long stamp;
        synchronized (virtualThreads) {
            unstartedThreads++;
            stamp = virtualThreads.onArrival(System.nanoTime());
        }
        return Thread.ofVirtual().name("kestrel-call").unstarted(() -> {
            boolean late;
            synchronized (virtualThreads) {
                late = virtualThreads.sheds(stamp, --unstartedThreads);
            }
            (late ? ifShed : work).run();
        });
    }

    /** Waits for its turn, so it is for a virtual thread. */
    public <T> T decodeLarge(Supplier<T> decoding) {
        decoders.acquireUninterruptibly();
        try {
            return decoding.get();
        } finally {
            decoders.release();
        }
    }

    /** How many requests the servers have refused for overload. */
    public long shed() {
        return shed.sum();
    }

    /** How many appends have waited behind a crowd on their tag. */
    public long heldInCrowds() {
        return crowds.held();
    }

    public void countShed() {
        shed.increment();
    }

    /** Counts the refusal, if that is what it is. */
    public void countIfShed(RuntimeException failure) {
        if (failure.equals(NO_ROOM) || failure.equals(WAITED_TOO_LONG)) shed.increment();
    }

    public long bytesInFlight() {
        return memory.usedBytes() + reserve.usedBytes();
    }

    public long bufferBytes() {
        return buffers.usedBytes();
    }

    /** A shutdown waits for each request from here until its {@link #markAnswered}. */
    public void admit() {
        if (closing) throw new UnavailableException("this node is shutting down; try another", Duration.ZERO);
        unanswered.increment();
    }

    public boolean isClosing() {
        return closing;
    }

    /** Like {@link #admit}, for a caller that has asked {@link #isClosing}. */
    public void admitted() {
        unanswered.increment();
    }

    public void markAnswered() {
        unanswered.decrement();
    }

    /** Passes if {@code pinned} is null or names this cluster's history. */
    public void requireHistory(@Nullable UUID pinned) {
        if (pinned == null) return;
        UUID history = store.history();
        if (history == null) throw new UnavailableException("this node has not joined a cluster yet", RETRY_AFTER);
        if (history.equals(pinned)) return;
        // It may be the one that a restore has left behind, and Invalid would keep the caller from asking the cluster.
        if (!store.ping().ready())
            throw new UnavailableException(
                    "this node is not ready, and its history is " + history + ", not " + pinned, RETRY_AFTER);
        // So may one that a vouch has left behind, which stays ready. A leader counts only if it is of that same
        // history, and has been heard since any pause.
        if (Ancestor.named(pinned, store.ancestors()).isEmpty()
                && (store.leader() == null || store.hasJustWoken() || !history.equals(store.history())))
            throw new UnavailableException(
                    "this node has no leader, and its history is " + history + ", not " + pinned, RETRY_AFTER);
        throw new InvalidRequestException(new AppendResult.Invalid(
                AppendResult.Invalid.Kind.OTHER_HISTORY,
                "history",
                "is %s, but this cluster's is %s. Check the address; after a restore, drop every saved position and connect afresh"
                        .formatted(pinned, history)));
    }

    /** Refuses new requests, and waits a while for the answers to those it has let in. */
    public void drain(Duration timeout) {
        closing = true;
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (unanswered.sum() > 0 && deadlineNanos - System.nanoTime() > 0) LockSupport.parkNanos(1_000_000);
    }

    /** For a group whose numbers are as they were sent. */
    public CompletableFuture<List<AppendResult>> appendAsSent(
            Group sent, Numbering numbering, Permit permit, Caller caller) {
        return numbering
                .group(sent, caller)
                .thenApply(converted -> {
                    FlatGroup flat = FlatGroup.of(converted);
                    numbering.requireCurrent();
                    return append(flat, permit, caller);
                })
                .exceptionally(
                        failure -> CompletableFuture.completedFuture(sent.answerAll(ScopedStore.notApplied(failure))))
                .thenCompose(Function.identity());
    }

    /** For a group of positions. It throws only before the store has seen the group, as when the token's scope forbids it. */
    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Permit permit, Caller caller) {
        permit.token().spendOnGroupOf(group.members());
        return permit.token().limitsTypes() || permit.token().mayMeetOthersKeys()
                ? new ScopedStore(this, permit, caller).append(group)
                : append(group, caller);
    }

    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Permit permit, Caller caller) {
        Limits.validateKey(key);
        return permit.stillHoldsFor(consistency, new ScopedStore(this, permit, caller).lookUp(key, consistency));
    }

    public CompletableFuture<ReadResult> read(Read read, Numbering numbering, Permit permit, Caller caller) {
        Limits.validate(read);
        ScopeCheck.require(permit, read);
        return numbering.reaching(
                read.consistency(),
                wanted -> permit.stillHoldsFor(wanted, store.read(read.with(wanted), caller)),
                ReadResult::head);
    }

    /** The one way to the store for every protocol's appends. It never throws. */
    CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        return crowds.append(group, caller);
    }

    public static AppendResult unknownAfter(Throwable failure) {
        LOG.error("An append failed inside the node", failure);
        return new AppendResult.Unknown("the node failed while handling this append; see its log");
    }

    public static UnavailableException overloaded() {
        return NO_ROOM;
    }

    /** To wait is no remedy for an answer that could never fit. */
    public static UnavailableException noRoomForAnswer(Charge charge, long answerBytes) {
        if (charge.couldGrow(AnswerSize.COPIES * answerBytes)) return NO_ROOM;
        return new UnavailableException(
                "the answer is too large for this node's heap; ask a larger node", Duration.ofSeconds(1));
    }

    public static UnavailableException waitedTooLong() {
        return WAITED_TOO_LONG;
    }

    /** The {@link InvalidRequestException} or {@link UnavailableException} that the sender of a failed call gets. */
    public static RuntimeException explain(Throwable failure) {
        return switch (Causes.unwrap(failure)) {
            case InvalidRequestException invalid -> invalid;
            case UnavailableException unavailable -> unavailable;
            case Throwable bug -> {
                LOG.error("A call failed inside the node", bug);
                yield new UnavailableException("the node failed while handling this call; see its log", RETRY_AFTER);
            }
        };
    }
}
