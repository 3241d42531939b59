package io.kestrel.node.commit;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Group;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.followup.AmountWatches;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.node.work.AppendStages;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** A group on its way to an answer. One thread at a time moves it on, while any may give it up. */
final class PendingAppend implements Deadlines.Watched {
    /** The answer needs time to travel back. */
    private static final long MOST_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final int OVERHEAD_BYTES = 1024;

    /** Each may cost the serial step a look into the window. */
    private static final int QUERY_FIELD_BYTES = 48;

    /** A larger append is resolved alone, so that it cannot hold up a bundle. */
    static final int MOST_SMALL_BYTES = 16 << 10;

    private static final AtomicReferenceFieldUpdater<PendingAppend, AppendState> STATE =
            AtomicReferenceFieldUpdater.newUpdater(PendingAppend.class, AppendState.class, "state");

    /** The bundle that has brought it to this node. */
    interface Source {
        /** Whether a read replica has sent it. */
        boolean isRelayed();

        /** Gives it a charge of its own, if it shares one. Returns false if its client has no room for that. */
        boolean separate(int place);
    }

    final FlatGroup group;

    /** Made if, and only if, this request is the one that closes its key. */
    final @Nullable RuleChange ruleChange;

    /** Likewise. */
    final @Nullable PoolWrite poolWrite;

    /** Not null if it stands in for a request with a pick. It never leaves the leader. */
    final @Nullable PickAttempt attempt;

    /** For the commit loop: whether it is a pick whose predecessors have been judged. */
    boolean hasPassedOrderGate;

    final int weightBytes;

    final CompletableFuture<List<AppendResult>> answer = new CompletableFuture<>();

    /** Its charge is replaced when it leaves its bundle. */
    volatile Caller caller;

    /** On the leader, for a rule that is set without force: it has been open since before the pending follow-ups were checked. */
    AmountWatches.@Nullable Watch amountWatch;

    /** On this node. */
    final long arrivedNanos;

    private final long giveUpNanos;
    private volatile AppendState state = new AppendState.Unresolved();

    /** Null for most. It completes once the append is settled or answered. */
    private volatile @Nullable CompletableFuture<Boolean> leftPipeline;

    private @Nullable Findings findingsAlone;
    private long reasonBytes;

    // Set before any other thread has this append.
    private AppendStages.@Nullable Trace trace;
    private @Nullable Source source;
    private int place;

    PendingAppend(FlatGroup group, Caller caller, long nowNanos) {
        this(group, null, null, null, caller, nowNanos);
    }

    PendingAppend(FlatGroup picked, PickAttempt attempt, Caller caller, long nowNanos) {
        this(picked, null, null, attempt, caller, nowNanos);
    }

    PendingAppend(PoolWrite change, Caller caller, long nowNanos) {
        this(FlatGroup.of(Group.abandoning(change.logKey())), null, change, null, caller, nowNanos);
    }

    /** A rule change closes a key of its own, so that no copy of it is applied again. */
    PendingAppend(RuleChange change, Caller caller, long nowNanos) {
        this(FlatGroup.of(Group.abandoning(change.logKey())), change, null, null, caller, nowNanos);
    }

    private PendingAppend(
            FlatGroup group,
            @Nullable RuleChange ruleChange,
            @Nullable PoolWrite poolWrite,
            @Nullable PickAttempt attempt,
            Caller caller,
            long nowNanos) {
        this.poolWrite = poolWrite;
        this.attempt = attempt;
        this.ruleChange = ruleChange;
        this.group = group;
        this.caller = caller;
        this.weightBytes = estimateBytes(group)
                + estimateBytes(ruleChange)
                + (poolWrite == null ? 0 : poolWrite.request().remaining())
                + caller.writer().length() * group.eventCount();
        this.arrivedNanos = nowNanos;
        this.giveUpNanos = caller.deadlineNanos() - Math.min(MOST_MARGIN_NANOS, caller.nanosLeft(nowNanos) / 8);
    }

    void timeBy(AppendStages stages, long sinceNanos) {
        trace = stages.follow(sinceNanos);
    }

    /** Only for the figures. Nothing is decided by it. */
    void timeAs(AppendStages.Stage next) {
        if (trace != null) trace.enter(next);
    }

    void cameIn(Source bundle, int placeInIt) {
        source = bundle;
        place = placeInIt;
    }

    boolean isRelayed() {
        return source != null && source.isRelayed();
    }

    /** An append passes up the tree, and then between voters at most once, so it cannot go round in circles. */
    boolean mayBeSentOn() {
        return attempt == null && (source == null || source.isRelayed());
    }

    /** For one that is about to wait for longer than its bundle will. Returns false if it had to be given up instead. */
    boolean leaveBundle() {
        if (source == null || source.separate(place)) return true;
        giveUp(Unavailable.overloaded());
        return false;
    }

    AppendState state() {
        return state;
    }

    /** Returns false if it has been answered meanwhile, and then it must go no further. */
    boolean moveTo(AppendState next) {
        AppendState now = state;
        if (now instanceof AppendState.Answered) return false;
        check(now.leadsTo(next), "an append has skipped a step, or gone back after it may have committed");
        if (!STATE.compareAndSet(this, now, next)) {
            check(isAnswered(), "two threads have one append");
            return false;
        }
        now.leaveFor(next);
        return true;
    }

    /** The same for the last step. An attempt at a pick takes its request along. */
    boolean moveToJudged() {
        return moveTo(new AppendState.Judged()) && (attempt == null || attempt.request.moveToJudged());
    }

    boolean isPickOrAttempt() {
        return attempt != null || group.pick() != null;
    }

    /** The one that gets its verdict. */
    PendingAppend request() {
        return attempt == null ? this : attempt.request;
    }

    /** For a pick that has reached the serial step, and must wait. It gives up the room that its attempts will need. */
    void stepAside() {
        hasPassedOrderGate = true;
        leavePipeline();
    }

    /** For the {@link Resolver}, whose attempts go on from one another. It must have left its bundle. */
    Findings findingsAlone() {
        if (findingsAlone == null)
            findingsAlone = new Findings(group, this::reserveRoomFor, new ChargedGrant(caller.charge()));
        return findingsAlone;
    }

    /** Its first member's. */
    String key() {
        return group.text(group.key(0));
    }

    boolean isSmall() {
        return weightBytes <= MOST_SMALL_BYTES && poolWrite == null;
    }

    /**
     * Takes room for the reason of a closed key now, while the group can still be Refused. Later, an answer that does not fit
     * could only be Unknown, and so would that of every resend.
     *
     * @throws UnavailableException if its client has no room for it
     */
    void reserveRoomFor(AppendResult earlier) {
        long total = reasonBytes + ReasonSize.of(earlier);
        long moreBytes = ReasonSize.toCharge(total) - ReasonSize.toCharge(reasonBytes);
        if (!caller.charge().tryReserve(moreBytes))
            throw caller.charge().couldGrow(moreBytes) ? Unavailable.overloaded() : HeapLimits.tooManyClosedKeys();
        reasonBytes = total;
    }

    /** Refused if that is still true, and otherwise Unknown, unless it is settled. */
    void giveUp(UnavailableException why) {
        AppendState last = end();
        if (last instanceof AppendState.Answered) return;
        if (last instanceof AppendState.Settled(List<AppendResult> known)) answer.complete(known);
        else if (!last.mayCommit()) answer.complete(forEveryMember(why.asRefusal()));
        else
            answer.complete(forEveryMember(
                    new Unknown(why.getMessage() + "; send the same request with the same key to settle it")));
    }

    /** These answers are final, but they are held back. */
    void settle(List<AppendResult> answers) {
        if (moveTo(new AppendState.Settled(answers))) leavePipeline();
    }

    void complete(List<AppendResult> answers) {
        if (!(end() instanceof AppendState.Answered)) answer.complete(answers);
    }

    void completeAll(AppendResult forEveryMember) {
        complete(forEveryMember(forEveryMember));
    }

    /** Runs it once the append is settled or answered, which may be now. */
    void whenItLeavesPipeline(Runnable action) {
        CompletableFuture<Boolean> left;
        synchronized (this) {
            left = Objects.requireNonNullElseGet(leftPipeline, CompletableFuture::new);
            leftPipeline = left;
        }
        var _ = left.thenRun(action);
        if (isAnswered() || state instanceof AppendState.Settled) leavePipeline();
    }

    long giveUpNanos() {
        return giveUpNanos;
    }

    boolean isAnswered() {
        return state instanceof AppendState.Answered;
    }

    @Override
    public boolean isOver(long nowNanos) {
        if (!isAnswered() && nowNanos - giveUpNanos >= 0) giveUp(Unavailable.timedOut());
        return isAnswered();
    }

    static long weightOf(List<PendingAppend> appends) {
        long bytes = 0;
        for (int i = 0; i < appends.size(); i++) bytes += appends.get(i).weightBytes;
        return bytes;
    }

    /** Returns the state that it had. Whoever ends it gives the answer. */
    private AppendState end() {
        var answered = new AppendState.Answered();
        AppendState last = STATE.getAndSet(this, answered);
        last.leaveFor(answered);
        leavePipeline();
        if (trace != null) trace.end();
        return last;
    }

    private void leavePipeline() {
        if (leftPipeline instanceof CompletableFuture<Boolean> left) left.complete(true);
    }

    private List<AppendResult> forEveryMember(AppendResult result) {
        return Collections.nCopies(group.members(), result);
    }

    private static int estimateBytes(FlatGroup group) {
        return group.length() + OVERHEAD_BYTES * group.members() + QUERY_FIELD_BYTES * group.queryFields();
    }

    private static int estimateBytes(@Nullable RuleChange change) {
        if (change == null || !(change.rule() instanceof Rule rule)) return 0;
        int bytes = rule.tag().length();
        for (String type : rule.taken()) bytes += type.length();
        for (String type : rule.returned()) bytes += type.length();
        return bytes;
    }
}
