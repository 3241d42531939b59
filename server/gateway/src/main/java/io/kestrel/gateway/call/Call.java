package io.kestrel.gateway.call;

import static io.kestrel.model.Invariants.check;

import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.StatusFilter;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.api.DryRun;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.api.Subscription;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of any kind but Exchange. Most are served in blocking style, on a virtual thread of their own.
 *
 * <p>It draws a page from the store only once the last one has left, so a slow reader holds one page and slows only
 * itself. The thread is woken and cancelled through this class and never interrupted, since that would close the log's
 * files.
 */
public final class Call {
    private static final long RESEND_NANOS = 20_000_000;
    private static final long LONGEST_SILENCE_NANOS = 1_000_000_000;

    /** A virtual thread and its stack, which may wait in the store long after the client has gone. */
    private static final int THREAD_BYTES = 6 << 10;

    /** Beyond that, for a thread that waits deep in the path of an append. Frames are largest before they are optimised. */
    private static final int APPEND_STACK_BYTES = 4 << 10;
    /** The little that is encoded but not yet sent. */
    private static final int STREAM_BYTES = 6 << 10;
    /** The node keeps each tag and type of a subscription in a table. */
    private static final int SUBSCRIBED_NAME_BYTES = 128;

    private final AdmissionControl admission;
    private final MemoryAccount.Share streams;
    private final Permit permit;
    private final Caller caller;
    private final BooleanSupplier writable;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final AtomicBoolean admitted = new AtomicBoolean();
    private volatile @Nullable Thread thread;
    private volatile boolean cutOff;
    private volatile @Nullable UUID pinned;
    private volatile @Nullable Numbering numbering;
    private volatile boolean awaitingRoom;
    private long largestRulePageBytes;
    private boolean takesBlocks;
    private boolean hasScanned;
    private boolean hasAppended;

    /** Takes each page of a long read, of which any may be empty. Only the last can be {@code truncated}, by the limit of the selection. */
    public interface PageSink {
        void accept(List<StoredEvent> events, boolean truncated);

        /** Every match as far as here has been handed over, and the search goes on. */
        default void searchedTo(Position position) {}
    }

    /**
     * @param timeout bounds the wait for an answer or for a head, but not the time that a stream may take
     * @param charge for the request. The call takes it over, and holds it until it has ended and its work has too.
     */
    public Call(
            AdmissionControl admission,
            Client client,
            Permit permit,
            Duration timeout,
            BooleanSupplier writable,
            Charge charge) {
        this.admission = admission;
        this.streams = client.streams();
        this.permit = permit;
        Duration allowed =
                timeout.compareTo(AdmissionControl.LONGEST_TIMEOUT) > 0 ? AdmissionControl.LONGEST_TIMEOUT : timeout;
        this.caller = new Caller(
                client.idFor(permit.token()),
                System.nanoTime() + allowed.toNanos(),
                charge,
                permit.token().name());
        this.writable = writable;
    }

    /** @param onShed runs in place of {@code work} if there is no room for its thread, or that starts late */
    public void start(Runnable work, Consumer<RuntimeException> onShed) {
        if (!caller.charge().tryGrow(THREAD_BYTES)) {
            onShed.accept(AdmissionControl.overloaded());
            return;
        }
        caller.charge().retain();
        Runnable ifLate =
                VitalCalls.include(permit.call()) ? work : () -> onShed.accept(AdmissionControl.waitedTooLong());
        Thread worker = admission.newThread(() -> run(work), () -> run(ifLate));
        thread = worker;
        worker.start();
    }

    /** Before this call's thread does anything towards an append that it will {@linkplain #settle settle}. */
    public void makeRoomToSettle() {
        if (!caller.charge().tryGrow(APPEND_STACK_BYTES)) throw AdmissionControl.overloaded();
    }

    /** For sending a long answer that stands, and so is never shed. It waits in {@link #awaitReader}. */
    public void finishOnThread(Runnable work) {
        caller.charge().retain();
        Thread worker = Thread.ofVirtual().name("kestrel-answer").unstarted(() -> run(work));
        thread = worker;
        worker.start();
    }

    private void run(Runnable work) {
        try {
            work.run();
        } catch (RejectedExecutionException _) {
            // The gateway has closed, and the connection with it.
        } finally {
            caller.charge().release();
        }
    }

    /** Makes a shutdown wait for the answer. To be called before {@link #start}. */
    public void admit() {
        permit.require();
        if (!VitalCalls.include(permit.call())) permit.token().spendRequest();
        admission.admit();
        admitted.set(true);
    }

    /** The connection can take more. */
    public void wake() {
        if (awaitingRoom) LockSupport.unpark(thread);
    }

    /** The answer has been written, or the client has gone. */
    public void end() {
        if (!ended.complete(null)) return;
        markAnswered();
        caller.charge().release();
        LockSupport.unpark(thread);
    }

    public boolean hasEnded() {
        return ended.isDone();
    }

    /** Every call does this before it takes a number. Null names none. */
    public void requireHistory(@Nullable UUID named) {
        admission.requireHistory(named);
        if (named != null) pinned = named;
        numbering = admission.cursors().numbering(pinned);
    }

    /** The same for the whole call. The other methods take positions, except those that say "as sent". */
    public Numbering numbering() {
        return Objects.requireNonNull(numbering, "no history has been required");
    }

    /** Blocks. It gives an append as sent its positions, for a caller that does more with it than submit it. */
    public Append withPositions(Append sent) {
        Limits.validate(sent);
        try {
            return numbering().group(Group.of(sent), caller).join().members().getFirst();
        } catch (CompletionException failure) {
            throw AdmissionControl.explain(failure);
        }
    }

    public NodeStatus status() {
        NodeStatus status = StatusFilter.shownTo(permit, admission.store().status());
        return status.withAncestors(admission.cursors().withForgotten(status.ancestors()));
    }

    public Permit permit() {
        return permit;
    }

    /** Checks its size, and the token's scope. A long answer needs this before it begins. */
    public void validate(Query query) {
        Limits.validate(query);
        ScopeCheck.require(permit, "query", query);
    }

    /** Asks the leader, and changes nothing. */
    public boolean isCurrent(Receipt receipt) {
        ConsumerLimits.validate(receipt);
        if (!permit.readsEverything())
            new ScopedStore(admission, permit, caller)
                    .requireConsumer(receipt.consumer(), Consistency.ANY)
                    .join();
        Consumers consumers = admission.store().consumers();
        consumers.requireAvailable();
        return consumers.holds(receipt, caller);
    }

    /** The answer's reason may hold what the token cannot see. */
    public DryRun dryRun(Append append, boolean receiptHolds) {
        Limits.validate(append);
        if (append.extras().pick() != null)
            throw InvalidRequestException.malformed(
                    "pick", "cannot be explained, since only the leader chooses; name the tags in the events instead");
        return new ScopedStore(admission, permit, caller)
                .dryRun(FlatGroup.of(Group.of(append)), receiptHolds)
                .join();
    }

    /** For {@code top}. A handler says this once, however often it then asks the store. */
    public void countAsRead(List<Selection> selections) {
        admission.sampler().read(permit.token().name(), selections);
    }

    public @Nullable UUID history() {
        return admission.store().history();
    }

    public long appliedTerm() {
        return admission.store().appliedTerm();
    }

    /** For an append as sent. Does not block. The future never fails, and completes on one of the node's threads. */
    public CompletableFuture<AppendResult> submit(Append append) {
        Limits.validate(append);
        return commitAsSent(Group.of(append)).thenApply(List::getFirst);
    }

    /** For a group as sent. */
    public CompletableFuture<List<AppendResult>> submit(Group group) {
        Limits.validate(group);
        return commitAsSent(group);
    }

    /**
     * For clients that know nothing of Refused and Unknown: sends the append again until it has a final answer or the
     * deadline is near. Once an attempt has been Unknown, a later Refused does not undo that.
     */
    public AppendResult settle(Append append) {
        Limits.validate(append);
        Supplier<AppendResult> attempt = () -> commit(Group.of(append)).join().getFirst();
        AppendResult answer = attempt.get();
        while (isOpen(answer) && hasTimeToResend()) {
            LockSupport.parkNanos(this, RESEND_NANOS);
            AppendResult again = attempt.get();
            if (!(again instanceof AppendResult.Refused)) answer = again;
        }
        return answer;
    }

    /** For an append that is to be {@linkplain #settle settled}, so this too waits out a change of leader. */
    public String keyFor(TracedResend.Keyless append) {
        while (true) {
            try {
                return admission.resends.keyFor(this, append);
            } catch (CompletionException failure) {
                if (!(failure.getCause() instanceof UnavailableException) || !hasTimeToResend()) throw failure;
                LockSupport.parkNanos(this, RESEND_NANOS);
            }
        }
    }

    private boolean hasTimeToResend() {
        return !ended.isDone() && !permit.token().isRevoked() && caller.nanosLeft() > 2 * RESEND_NANOS;
    }

    List<String> keys(String family, String start, int limit, Consistency consistency) {
        return admission.store().keys(family, start, limit, consistency, caller).join();
    }

    /** After {@link #keys}, for a key of which the caller will be told nothing. */
    KeyLookup lookUpBeyondScope(String key) {
        return admission.store().lookUp(key, Consistency.ANY, caller).join();
    }

    public AppendResult abandon(String key) {
        return submitAbandon(key).join();
    }

    public CompletableFuture<AppendResult> submitAbandon(String key) {
        Limits.validateKey(key);
        return commit(Group.abandoning(key)).thenApply(List::getFirst);
    }

    public RuleList rules(String afterName, Consistency consistency) {
        return charged(permit.stillHoldsFor(consistency, admission.store().rules(afterName, consistency, caller))
                .join());
    }

    /** No rule's name lies between this and {@code name}, as a tilde sorts after all that a name may hold. */
    public static String justBefore(String name) {
        int last = name.length() - 1;
        return name.substring(0, last) + (char) (name.charAt(last) - 1) + '~';
    }

    private RuleList charged(RuleList page) {
        // A call holds one page at a time, so it pays for its largest.
        long bytes = AnswerSize.of(page);
        if (!AnswerSize.tryCharge(caller.charge(), bytes - largestRulePageBytes))
            throw AdmissionControl.noRoomForAnswer(caller.charge(), bytes - largestRulePageBytes);
        largestRulePageBytes = Math.max(largestRulePageBytes, bytes);
        return page;
    }

    /** A worker may wait for a minute, and can send any of these again. So a shutdown does not wait for them. */
    public ConsumerCalls consumers() {
        markAnswered();
        return new ConsumerCalls(new ScopedStore(admission, permit, caller), numbering(), this::requireOpen);
    }

    public Position changeRule(Administration admin, RuleChange change) {
        Limits.validate(change);
        if (!permit.readsEverything()) {
            if (change.rule() instanceof Rule added) ScopeCheck.require(permit, added);
            requireRuleInScope(change.name());
        }
        return admin.changeRule(change, caller).join();
    }

    /** One that is not in force passes. */
    void requireRuleInScope(String name) {
        rules(justBefore(name), Consistency.FRESH).rules().stream()
                .limit(1)
                .filter(rule -> rule.name().equals(name))
                .forEach(rule -> ScopeCheck.require(permit, rule));
    }

    public PoolCalls pools(Administration admin) {
        return new PoolCalls(this, admin, caller);
    }

    public RuleViolations checkRule(Administration admin, Rule rule, String afterTag) {
        Limits.validate(RuleChange.set(rule));
        ScopeCheck.require(permit, rule);
        return followUps(admin)
                .check(
                        rule,
                        afterTag,
                        () -> (permit.readsEverything()
                                        ? admin.checkRule(rule, afterTag, caller)
                                        : admission.store().checkRuleOnCountedTags(rule, afterTag, caller))
                                .join());
    }

    public BalanceCalls balances() {
        return new BalanceCalls(this, admission, caller, this::openSlot);
    }

    public FollowUpCalls followUps(Administration admin) {
        return new FollowUpCalls(admin.followUps(), permit, numbering(), caller);
    }

    public ReadResult read(Read read) {
        return submit(read).join();
    }

    /** Does not block. The future completes on one of the node's threads. */
    public CompletableFuture<ReadResult> submit(Read read) {
        CompletableFuture<ReadResult> answer = admission.read(read, numbering(), permit, caller);
        Charge charge = caller.charge().retain();
        return answer.handle((result, failure) -> {
            try {
                if (failure != null) throw AdmissionControl.explain(failure);
                long bytes = AnswerSize.of(result);
                if (!AnswerSize.tryCharge(charge, bytes)) throw AdmissionControl.noRoomForAnswer(charge, bytes);
                return result;
            } finally {
                charge.release();
            }
        });
    }

    public KeyLookup lookUp(String key, Consistency consistency) {
        KeyLookup found = admission.lookUp(key, consistency, permit, caller).join();
        numbering().requireCurrent();
        return found;
    }

    public Snapshot snapshot(Consistency consistency) {
        return numbering()
                .reaching(
                        consistency,
                        wanted -> permit.stillHoldsFor(wanted, admission.store().snapshot(wanted, caller)),
                        Snapshot::head)
                .join();
    }

    /** Lets its scans and subscriptions of the whole log have the log's blocks as they are stored. */
    public void takeBlocks() {
        takesBlocks = true;
    }

    /** A count in a stream, which may take longer than the call's timeout. */
    public Matches count(Snapshot snapshot, Selection selection) {
        ScopeCheck.require(permit, "query", selection.query());
        try (PagePool.Slot slot = openSlot()) {
            return snapshot.select(selection, slot);
        }
    }

    /** Hands over all of a selection's events, however many. Returns whether its limit cut it short. */
    public boolean scan(Snapshot snapshot, Selection selection, PageSink sink) {
        ScopeCheck.require(permit, "query", selection.query());
        return scanBeyondScope(snapshot, selection, sink);
    }

    /** Whether the log has these very events next after a position. That shows the caller nothing but what it sent. */
    boolean holds(Snapshot snapshot, long after, List<Event> events, BiPredicate<Event, Event> areAlike) {
        var same = new AtomicInteger();
        scanBeyondScope(
                snapshot,
                Selection.events(Query.ALL).after(Position.of(after)).limit(events.size()),
                (page, _) -> page.forEach(stored -> {
                    Event sent = events.get((int) (stored.position().value() - after - 1));
                    if (areAlike.test(stored.event(), sent)) same.incrementAndGet();
                }));
        return same.get() == events.size();
    }

    /** As {@link #scan}, for events of which the caller will be told nothing but a position. */
    public boolean scanBeyondScope(Snapshot snapshot, Selection selection, PageSink sink) {
        var sentAtNanos = new AtomicLong(System.nanoTime());
        Runnable sendEmptyPage = () -> sink.accept(List.of(), false);
        // A client's timeout bounds its wait for each page, and may be short where no search is long.
        Runnable whileInLine = keepAlive(sentAtNanos, ScanBudgets.LINE_NANOS, sendEmptyPage);
        try (PagePool.Slot slot = openSlot(keepAlive(sentAtNanos, sendEmptyPage));
                ScanBudgets.Stream budget = admission.scans().open(caller.token(), () -> {
                    slot.requireOpen();
                    whileInLine.run();
                })) {
            // The timeout bounds the wait for the start of an answer.
            if (!hasScanned) slot.beginBy(caller.deadlineNanos());
            hasScanned = true;
            Selection rest = snapshot.locate(selection, slot);
            while (true) {
                Snapshot.Page page = snapshot.search(rest, slot);
                List<StoredEvent> events = page.matches().events();
                boolean truncated = page.matches().truncated();
                long left = rest.limit() - events.size();
                Position searchedTo = page.searchedTo();
                boolean last = searchedTo == null && (!truncated || left == 0);
                check(last || searchedTo != null || !events.isEmpty(), "an empty page claims that more events match");
                sink.accept(events, last && truncated);
                if (searchedTo != null) sink.searchedTo(searchedTo);
                sentAtNanos.set(System.nanoTime());
                awaitWritable();
                slot.sent();
                if (last) return truncated;
                rest = rest.beyond(
                                searchedTo != null
                                        ? searchedTo
                                        : events.getLast().position())
                        .limit(left);
                if (budget.isHeldBack()) budget.pay(AnswerSize.of(events), slot.searchNanos());
            }
        }
    }

    /** A client takes silence for a dead node, so a long search sends empty pages. */
    Runnable keepAlive(AtomicLong sentAtNanos, Runnable sendEmptyPage) {
        return keepAlive(sentAtNanos, LONGEST_SILENCE_NANOS, sendEmptyPage);
    }

    private Runnable keepAlive(AtomicLong sentAtNanos, long silenceNanos, Runnable sendEmptyPage) {
        return () -> {
            if (System.nanoTime() - sentAtNanos.get() < silenceNanos || !writable.getAsBoolean()) return;
            sendEmptyPage.run();
            sentAtNanos.set(System.nanoTime());
        };
    }

    /**
     * Runs {@code onOpen} once the node has reached {@code after}, then delivers until it throws. Many clients move
     * to another node only when their stream ends, so it throws too if this node has lost the cluster.
     */
    public void subscribe(Query query, Position after, Runnable onOpen, Consumer<Delivery> sink) {
        subscribe(query, after, 0, onOpen, sink, null);
    }

    /** @param liveSink never blocks, so the node's own thread may give it new events. The two are never called at once. */
    public void subscribe(
            Query query,
            Position after,
            long sinceMillis,
            Runnable onOpen,
            Consumer<Delivery> sink,
            Subscription.@Nullable Shortcut liveSink) {
        validate(query);
        if (numbering().doubt(after)) snapshot(Consistency.ANY);
        long names = query.items().stream()
                .mapToLong(item -> item.tags().size() + item.types().size())
                .sum();
        Charge open = chargeAsStream(names * SUBSCRIBED_NAME_BYTES);
        try (Subscription subscription =
                        admission.store().subscribe(query, after, caller).join();
                PagePool.Slot slot = openSlot()) {
            numbering().requireCurrent();
            // It is never answered, so a shutdown must not wait for it.
            markAnswered();
            ended.thenRun(subscription::close);
            subscription.beginAt(sinceMillis);
            onOpen.run();
            if (liveSink != null) subscription.offerTo(paced(liveSink, slot));
            var stall = new StallWatch(admission.contact(), after);
            while (true) {
                Delivery delivery = subscription.next(slot);
                permit.require();
                sink.accept(delivery);
                stall.accept(delivery);
                awaitWritable();
                slot.sent();
            }
        } finally {
            open.release();
        }
    }

    /** Runs {@code poll} at this interval until the call ends. A shutdown does not wait for it. */
    public void repeat(Duration interval, Runnable poll) {
        Charge open = chargeAsStream(0);
        markAnswered();
        try {
            while (true) {
                poll.run();
                LockSupport.parkNanos(this, interval.toNanos());
                awaitWritable();
            }
        } finally {
            open.release();
        }
    }

    public void awaitWritable() {
        awaitWritable(this::requireOpen);
    }

    /** Like {@link #awaitWritable()}, for an answer that is owed even if the token has been revoked since. */
    public void awaitReader() {
        awaitWritable(this::requireClient);
    }

    private void awaitWritable(Runnable check) {
        awaitingRoom = true;
        while (!writable.getAsBoolean()) {
            check.run();
            LockSupport.park(this);
        }
        awaitingRoom = false;
        check.run();
    }

    /** Passes on only what the client has room for. */
    private Subscription.Shortcut paced(Subscription.Shortcut sink, PagePool.Slot slot) {
        return new Subscription.Shortcut() {
            @Override
            public boolean offer(Delivery delivery) {
                requireOpen();
                return writable.getAsBoolean() && slot.tryHold(delivery.events()) && sink.offer(delivery);
            }

            @Override
            public void flush() {
                sink.flush();
            }

            @Override
            public boolean awaitsItsThread() {
                return sink.awaitsItsThread();
            }
        };
    }

    private CompletableFuture<List<AppendResult>> commitAsSent(Group group) {
        FlatGroup flat = sampled(group);
        return admission.cursors().hasOnlyPositions(pinned, flat)
                ? commit(group, flat)
                : charged(group, admission.appendAsSent(group, numbering(), permit, caller));
    }

    private CompletableFuture<List<AppendResult>> commit(Group group) {
        return commit(group, sampled(group));
    }

    private CompletableFuture<List<AppendResult>> commit(Group group, FlatGroup flat) {
        try {
            numbering().requireCurrent();
        } catch (UnavailableException moved) {
            return CompletableFuture.completedFuture(group.answerAll(moved.asRefusal()));
        }
        return charged(group, admission.append(flat, permit, caller));
    }

    private FlatGroup sampled(Group group) {
        FlatGroup flat = FlatGroup.of(group);
        if (!hasAppended) admission.sampler().append(permit.token().name(), flat);
        hasAppended = true;
        return flat;
    }

    private CompletableFuture<List<AppendResult>> charged(Group group, CompletableFuture<List<AppendResult>> outcome) {
        Charge charge = caller.charge().retain();
        return outcome.handle((answers, failure) -> {
            try {
                if (failure != null) return group.answerAll(AdmissionControl.unknownAfter(failure));
                return AnswerSize.charge(charge, answers);
            } finally {
                charge.release();
            }
        });
    }

    /** Moves the request's charge to the share for what stays open. */
    private Charge chargeAsStream(long moreBytes) {
        admission.requireRoomToStay(permit.token());
        Charge open = streams.tryCharge(caller.charge().bytes() + STREAM_BYTES + moreBytes);
        if (open == null) throw AdmissionControl.overloaded();
        caller.charge().resize(0);
        return open;
    }

    private PagePool.Slot openSlot() {
        return openSlot(() -> {});
    }

    private PagePool.Slot openSlot(Runnable whileWaiting) {
        Runnable goOn = () -> {
            requireOpen();
            whileWaiting.run();
        };
        PagePool.Slot slot = admission.pages().open(goOn, this::awaitWritable, () -> {
            cutOff = true;
            wake();
        });
        slot.takesBlocks = takesBlocks;
        return slot;
    }

    private void requireOpen() {
        permit.require();
        if (cutOff) {
            throw new UnavailableException(
                    "this reader fell behind while the node was short of memory; resume after the last position received",
                    Duration.ofSeconds(1));
        }
        requireClient();
    }

    private void requireClient() {
        if (ended.isDone()) throw new UnavailableException("the call was cancelled", Duration.ZERO);
    }

    private void markAnswered() {
        if (admitted.getAndSet(false)) admission.markAnswered();
    }

    private static boolean isOpen(AppendResult answer) {
        return answer instanceof AppendResult.Refused || answer instanceof AppendResult.Unknown;
    }
}
