package io.kestrel.node.commit;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Group;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.followup.AmountWatches;
import io.kestrel.node.work.AppendStages;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Waitlist;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A group on its way to an answer. It knows the one thing that decides between Refused and Unknown. */
final class PendingAppend implements Deadlines.Watched {
    /** The answer needs time to travel back. */
    private static final long MOST_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final int OVERHEAD_BYTES = 1024;
    /** Each may cost the serial step a look into the window. */
    private static final int QUERY_FIELD_BYTES = 48;
    /** Larger appends are resolved in the leader's pool, so that they cannot hold up an event loop. */
    private static final int MOST_SMALL_BYTES = 16 << 10;

    private static final Runnable NOTHING = PendingAppend::nothing;

    private static final CompletableFuture<Boolean> NONE_ASKED = CompletableFuture.completedFuture(false);

    private enum Stage {
        WAITING,
        REFUSED,
        MAY_COMMIT
    }

    final FlatGroup group;
    /** Made if, and only if, this request is the one that closes its key. */
    final @Nullable RuleChange ruleChange;

    final Caller caller;
    final int weightBytes;

    final CompletableFuture<List<AppendResult>> answer = new CompletableFuture<>();

    /** On a follower: what its own index says, for the leader. */
    Forwarded.@Nullable Resolved handedOn;

    /** On the leader: what a front's index says, until that has been compared. */
    FrontChecks.@Nullable Claim claim;

    /** That front, if the leader's index says otherwise. */
    @Nullable
    String dissenter;

    /** Whether its findings may be judged: a second index agrees with all that they have from the first, or there is none to ask. */
    boolean isConfirmed;

    /** The last one that another voter was asked for. */
    volatile CompletableFuture<Boolean> confirmation = NONE_ASKED;

    /** On the leader, for a rule that is set without force: it has been open since before the pending follow-ups were checked. */
    AmountWatches.@Nullable Watch amountWatch;

    /** While it is in the {@link Inbox}. */
    boolean countsTowardsShare;

    /** Whether it has waited in the fair queue already. */
    volatile boolean hadTurn;

    /** Whether a thread of the pool is counting its clauses and balances just now. */
    volatile boolean isBeingCounted;

    private final long giveUpNanos;
    private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.WAITING);
    /** Null once it has left. */
    private final AtomicReference<@Nullable Runnable> onLeftPipeline = new AtomicReference<>(NOTHING);

    private volatile @Nullable List<AppendResult> settled;
    private @Nullable Findings findings;
    private volatile @Nullable Waitlist waitlist;
    private long reasonBytes;
    /** Set before any other thread has this append. */
    private AppendStages.@Nullable Trace trace;
    /** Only the thread that sets it can find itself here, so it need not be volatile. */
    private @Nullable Thread turnThread;

    PendingAppend(FlatGroup group, Caller caller, long nowNanos) {
        this(group, null, caller, nowNanos);
    }

    /** A rule change closes a key of its own, so that no copy of it is applied again. */
    PendingAppend(RuleChange change, Caller caller, long nowNanos) {
        this(FlatGroup.of(Group.abandoning(change.logKey())), change, caller, nowNanos);
    }

    private PendingAppend(FlatGroup group, @Nullable RuleChange ruleChange, Caller caller, long nowNanos) {
        this.ruleChange = ruleChange;

        this.group = group;
        this.caller = caller;

        this.weightBytes = estimateBytes(group)
                + estimateBytes(ruleChange)
                + caller.writer().length() * group.eventCount();
        this.giveUpNanos = caller.deadlineNanos() - Math.min(MOST_MARGIN_NANOS, caller.nanosLeft(nowNanos) / 8);
    }

    void timeBy(AppendStages stages) {
        trace = stages.follow();
    }

    /** Only for the figures. Nothing is decided by it. */
    void timeAs(AppendStages.Stage next) {
        if (trace != null) trace.enter(next);
    }

    Findings findings() {
        if (findings == null) findings = new Findings(group, this::reserveRoomFor, new ChargedGrant(caller.charge()));
        return findings;
    }

    /** Its findings are on this list, or were refused by it. */
    void onWaitlist(Waitlist joined) {
        waitlist = joined;
        if (onLeftPipeline.get() == null) leaveWaitlist();
    }

    /** Its findings are this thread's from here on. */
    void leaveWaitlist() {
        if (!(waitlist instanceof Waitlist joined)) return;
        joined.remove(findings());
        waitlist = null;
    }

    /** Goes on in a thread of the fair queue, which may be this one. */
    void takeTurn(FairPool pool, Consumer<PendingAppend> steps) {
        if (isInItsTurn()) {
            steps.accept(this);
            return;
        }
        // Not whenComplete, which would wrap each refusal in an exception with a stack trace.
        pool.submit(caller, () -> duringTurn(steps), hadTurn).exceptionally(failure -> {
            giveUp((UnavailableException) failure);
            return this;
        });
    }

    /** For a thread of the fair queue that has been given to this append. */
    PendingAppend duringTurn(Consumer<PendingAppend> steps) {
        hadTurn = true;
        turnThread = Thread.currentThread();
        try {
            steps.accept(this);
            return this;
        } finally {
            // The steps may have passed it to a further turn already.
            if (isInItsTurn()) turnThread = null;
        }
    }

    /** Whether this thread may wait for the disk on its behalf. */
    boolean isInItsTurn() {
        return Thread.currentThread().equals(turnThread);
    }

    /** Its first member's. */
    String key() {
        return group.text(group.key(0));
    }

    boolean isSmall() {
        return weightBytes <= MOST_SMALL_BYTES;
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

    /** From here on it may reach the log. Returns false if it was refused first, and then it must go no further. */
    boolean letGo() {
        return stage.compareAndSet(Stage.WAITING, Stage.MAY_COMMIT);
    }

    /** Refused if that is still true, and otherwise Unknown. */
    void giveUp(UnavailableException why) {
        if (stage.compareAndSet(Stage.WAITING, Stage.REFUSED)) {
            completeAll(why.asRefusal());
        } else if (stage.get() == Stage.MAY_COMMIT) {
            complete(
                    settled instanceof List<AppendResult> known
                            ? known
                            : Collections.nCopies(
                                    group.members(),
                                    new Unknown(why.getMessage()
                                            + "; send the same request with the same key to settle it")));
        }
    }

    /** These answers are final, but they are held back. Whatever happens now, they are what the caller gets. */
    void settle(List<AppendResult> answers) {
        settled = answers;
        leavePipeline();
    }

    void complete(List<AppendResult> answers) {
        leavePipeline();
        if (trace != null) trace.end();
        answer.complete(answers);
    }

    void completeAll(AppendResult forEveryMember) {
        complete(Collections.nCopies(group.members(), forEveryMember));
    }

    /** Runs it at once if it has left already. */
    void whenItLeavesPipeline(Runnable action) {
        Runnable earlier = onLeftPipeline.getAndUpdate(
                others -> others == null ? null : others.equals(NOTHING) ? action : both(others, action));
        if (earlier == null) action.run();
    }

    long giveUpNanos() {
        return giveUpNanos;
    }

    boolean isAnswered() {
        return answer.isDone();
    }

    @Override
    public boolean isOver(long nowNanos) {
        if (!isAnswered() && nowNanos - giveUpNanos >= 0) giveUp(Unavailable.timedOut());
        return isAnswered();
    }

    private void leavePipeline() {
        Runnable action = onLeftPipeline.getAndSet(null);
        leaveWaitlist();
        if (action != null) action.run();
    }

    private static void nothing() {}

    private static Runnable both(Runnable first, Runnable second) {
        return () -> {
            first.run();
            second.run();
        };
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
