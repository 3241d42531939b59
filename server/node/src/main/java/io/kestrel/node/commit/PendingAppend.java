package io.kestrel.node.commit;

import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleSet;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A group on its way to an answer. It knows the one thing that decides between Refused and Unknown. */
final class PendingAppend implements Deadlines.Watched {
    /** The answer needs time to travel back. */
    private static final long MOST_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final int OVERHEAD_BYTES = 1024;
    /** With its slot in a list that grows. */
    private static final int BALANCE_BYTES = 88;
    /** While the balances are derived, each of their tags is in a map. */
    private static final int RULED_TAG_BYTES = 40;
    /** Later they are copied, for a resend to go on from or when the rules change. */
    private static final int COPIED_BALANCE_BYTES = 96;
    /** Their balances take less than the rest of a request does. */
    private static final int FEW_TAGS = 16;

    private static final Runnable NOTHING = PendingAppend::nothing;

    private enum Stage {
        WAITING,
        REFUSED,
        MAY_COMMIT
    }

    final Group group;
    /** Made if, and only if, this request is the one that closes its key. */
    final @Nullable RuleChange ruleChange;

    /** By anything but a rule. */
    final boolean mayCloseKey;

    final Caller caller;
    final int weightBytes;
    final Findings findings;
    final CompletableFuture<List<AppendResult>> answer = new CompletableFuture<>();

    /** Whether it has waited in the fair queue already. */
    volatile boolean hadTurn;

    /** Whether a thread of the pool is counting its clauses and balances just now. */
    volatile boolean isBeingCounted;

    private final long giveUpNanos;
    private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.WAITING);
    /** Null once it has left. */
    private final AtomicReference<@Nullable Runnable> onLeftPipeline = new AtomicReference<>(NOTHING);

    private volatile @Nullable List<AppendResult> settled;
    private List<EncodedAppend> encoded = List.of();
    private long balanceBytes;
    private long reasonBytes;
    /** Only the thread that sets it can find itself here, so it need not be volatile. */
    private @Nullable Thread turnThread;

    PendingAppend(Group group, Caller caller) {
        this(group, null, caller);
    }

    /** A rule change closes a key of its own, so that no copy of it is applied again. */
    PendingAppend(RuleChange change, Caller caller) {
        this(Group.abandoning(change.logKey()), change, caller);
    }

    private PendingAppend(Group group, @Nullable RuleChange ruleChange, Caller caller) {
        this.ruleChange = ruleChange;
        this.mayCloseKey = mayCloseKey(group);
        this.group = group;
        this.caller = caller;
        this.findings = new Findings(group, this::reserveRoomFor);
        this.weightBytes = estimateBytes(group) + estimateBytes(ruleChange);
        this.giveUpNanos = caller.deadlineNanos() - Math.min(MOST_MARGIN_NANOS, caller.nanosLeft() / 8);
    }

    /** For a thread of the fair queue that has been given to this append. */
    <T> T duringTurn(Function<PendingAppend, T> steps) {
        hadTurn = true;
        turnThread = Thread.currentThread();
        try {
            return steps.apply(this);
        } finally {
            turnThread = null;
        }
    }

    /** Whether this thread may wait for the disk on its behalf. */
    boolean isInItsTurn() {
        return Thread.currentThread().equals(turnThread);
    }

    /** Its first member's. */
    String key() {
        return group.members().getFirst().key();
    }

    /** On all its events together. */
    int tags() {
        int tags = 0;
        for (int m = 0; m < group.members().size(); m++) {
            List<Event> events = group.members().get(m).events();
            for (int e = 0; e < events.size(); e++) tags += events.get(e).tags().size();
        }
        return tags;
    }

    /**
     * Charges for the balances that these rules give it, which the size of a request does not show.
     *
     * @throws UnavailableException if its client has no room for them
     */
    void chargeForBalances(RuleSet rules) {
        if (rules.size() == 0 || tags() <= FEW_TAGS) return;
        long balances = 0;
        for (Append member : group.members()) {
            for (Event event : member.events()) {
                for (String tag : event.tags()) {
                    for (Rule rule : rules.covering(tag)) balances += Math.abs(rule.change(event.type()));
                }
            }
        }
        long bytes = (BALANCE_BYTES + COPIED_BALANCE_BYTES) * balances;
        if (!caller.charge().couldGrow(bytes - balanceBytes)) {
            findings.neverCopyBalances();
            bytes = BALANCE_BYTES * balances + RULED_TAG_BYTES * Math.min(balances, tags());
        }
        long moreBytes = bytes - balanceBytes;
        if (!caller.charge().tryGrow(moreBytes))
            throw HeapLimits.refusalOf(caller.charge(), moreBytes, Unavailable.overloaded());
        balanceBytes = Math.max(bytes, balanceBytes);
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

    /** Does the encoding ahead of the serial step. */
    void encode() {
        if (!encoded.isEmpty() || group.members().getFirst().isAbandon()) return;
        List<EncodedAppend> members = new ArrayList<>(group.members().size());
        for (Append member : group.members()) members.add(EncodedAppend.of(member.key(), member.events()));
        encoded = members;
    }

    EncodedAppend encoded(int member) {
        return encoded.get(member);
    }

    /** From here on it may reach the log. Returns false if it was refused first, and then it must go no further. */
    boolean letGo() {
        return stage.compareAndSet(Stage.WAITING, Stage.MAY_COMMIT);
    }

    /** Refused if that is still true, and otherwise Unknown. */
    void giveUp(UnavailableException why) {
        if (stage.compareAndSet(Stage.WAITING, Stage.REFUSED)) {
            complete(group.answerAll(why.asRefusal()));
        } else if (stage.get() == Stage.MAY_COMMIT) {
            complete(
                    settled instanceof List<AppendResult> known
                            ? known
                            : group.answerAll(new Unknown(
                                    why.getMessage() + "; send the same request with the same key to settle it")));
        }
    }

    /** These answers are final, but they are held back. Whatever happens now, they are what the caller gets. */
    void settle(List<AppendResult> answers) {
        settled = answers;
        leavePipeline();
    }

    void complete(List<AppendResult> answers) {
        leavePipeline();
        answer.complete(answers);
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
        if (onLeftPipeline.getAndSet(null) instanceof Runnable action) action.run();
    }

    private static void nothing() {}

    private static Runnable both(Runnable first, Runnable second) {
        return () -> {
            first.run();
            second.run();
        };
    }

    private static boolean mayCloseKey(Group group) {
        for (int i = 0; i < group.members().size(); i++) {
            if (group.members().get(i).isAbandon()
                    || !group.members().get(i).limits().isEmpty()) return true;
        }
        return false;
    }

    private static int estimateBytes(Group group) {
        int bytes = estimateBytes(group.shared());
        for (Append member : group.members()) {
            bytes += OVERHEAD_BYTES + estimateBytes(member.condition());
            for (Event event : member.events()) bytes += estimateBytes(event);
            for (Limit limit : member.limits()) bytes += estimateBytes(limit.taken()) + estimateBytes(limit.returned());
        }
        return bytes;
    }

    private static int estimateBytes(@Nullable RuleChange change) {
        if (change == null || !(change.rule() instanceof Rule rule)) return 0;
        int bytes = rule.tag().length();
        for (String type : rule.taken()) bytes += type.length();
        for (String type : rule.returned()) bytes += type.length();
        return bytes;
    }

    private static int estimateBytes(Event event) {
        if (!event.metadata().isEmpty()) return Limits.sizeOf(event);
        int bytes = event.data().size() + event.type().length();
        for (String tag : event.tags()) bytes += tag.length();
        return bytes;
    }

    private static int estimateBytes(Condition condition) {
        int bytes = 0;
        for (Clause clause : condition.clauses()) bytes += estimateBytes(clause.query());
        return bytes;
    }

    private static int estimateBytes(Query query) {
        int bytes = 0;
        for (Query.Item item : query.items()) {
            for (String name : item.tags()) bytes += 64 + name.length();
            for (String name : item.types()) bytes += 64 + name.length();
        }
        return bytes;
    }
}
