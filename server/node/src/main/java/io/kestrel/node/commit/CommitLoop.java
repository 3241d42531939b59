package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleSet;
import io.kestrel.node.clock.LogClock;
import io.kestrel.node.consumer.Dealer;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.followup.DeclinedStep;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Runner;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.RuleActivity;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.Verdict;
import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's one serial step: it takes resolved appends, has the sequencer judge them, and proposes the batch. */
final class CommitLoop implements AutoCloseable {
    /** While stalled, only a look for appends whose deadline has passed is due. Whatever ends the stall wakes it. */
    private static final long STALLED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** After a batch of this many events the next one gathers for twice as long. */
    private static final int BUSY_EVENTS = 160;

    /**
     * Usual appends weigh four times what they add to a batch. If their weight alone ended it, the batches in flight would hold
     * only 25 ms of the highest rate.
     */
    private static final int WEIGHT_A_BYTE = 2;

    /** While a batch gathers, what has come is judged this often, so that little is left to do when it is due. */
    private static final int PASSES_AN_INTERVAL = 3;

    /**
     * A batch that has begun may grow to this size even if that overfills the window. Room comes back only after a commit and
     * a pass through the index, which cost the same for few appends as for many. See journal/starved-cores.md.
     */
    private static final int SMALL_BATCH_BYTES = 64 << 10;

    /** An append is judged and sealed in one step. From this size on, a starved machine can take an election timeout for it. */
    private static final int HUGE_APPEND_BYTES = 1 << 20;

    private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long NOT_FIXED = Long.MIN_VALUE;

    private static final Verdict TOO_MANY_RULES = new Verdict(
            List.of(new Invalid(
                    Invalid.Kind.TOO_LARGE,
                    "name",
                    "a cluster may have " + Limits.RULES + " rules, with " + (Limits.ALL_RULES_BYTES >> 20)
                            + " MiB of names, tags and types in all; remove some first")),
            0,
            false,
            Verdict.EVERYTHING);

    private final NodeEnvironment env;
    private final Inbox inbox;
    private final OrderGate order;
    private final CommitTuning tuning;
    private final Consensus consensus;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private final LogClock clock;
    private final Answers answers;

    private final Consumer<PendingAppend> resolveAgain;
    private final Epochs epochs;
    private final PickStep picks;
    private final BatchWriter draft;
    private final Proposer proposer;
    private final Runner loop;
    private final AtomicLong rounds = new AtomicLong();
    private final RuleActivity ruleActivity = new RuleActivity();
    private BatchLimit batchLimit = new BatchLimit();
    private long dueNanos;
    private long eventlessDueNanos;
    private long draftMillis = NOT_FIXED;
    private long draftFixedNanos;
    private boolean arePicksNext;
    /** Weak, since a follower has no use for its sequencer. */
    private WeakReference<@Nullable Epoch> sequenced = new WeakReference<>(null);

    private volatile boolean pipelineFull;
    private volatile boolean sequencingHugeAppend;

    CommitLoop(
            CommitTuning tuning,
            Consensus consensus,
            AppliedLog applied,
            IndexedLog indexed,
            LogClock clock,
            DelayHost delays,
            Answers answers,
            Consumer<PendingAppend> resolveAgain,
            Function<Runnable, PickStep> picks,
            Deadlines deadlines,
            Consumer<Throwable> onFatal) {
        this.env = deadlines.env();
        this.draft = new BatchWriter(env.secrets());
        this.dueNanos = env.nanoTime();
        this.eventlessDueNanos = env.nanoTime();
        this.tuning = tuning;
        this.consensus = consensus;
        this.applied = applied;
        this.indexed = indexed;
        this.clock = clock;
        this.answers = answers;

        this.resolveAgain = resolveAgain;
        this.inbox = new Inbox(tuning);
        this.order = new OrderGate(env, inbox::putBack);
        this.proposer = new Proposer(env, consensus, onFatal);
        this.loop = env.newLoop("commit", this::step, onFatal);
        this.picks = picks.apply(loop::signal);
        this.epochs = new Epochs(consensus, applied, answers, delays, deadlines, loop::wake);
        loop.start();
    }

    Epochs epochs() {
        return epochs;
    }

    boolean isFullForLoners() {
        return inbox.isFullForLoners();
    }

    long bundledBytes() {
        return inbox.bundledBytes();
    }

    boolean hasWaiting() {
        return inbox.hasWaiting();
    }

    long cpuNanos() {
        return loop.cpuNanos();
    }

    boolean isSequencingHugeAppend() {
        return sequencingHugeAppend;
    }

    /** How often appends have been sequenced. */
    long rounds() {
        return rounds.get();
    }

    /** The rules that the next append will probably be judged by. The sequencer has a change before the index does. */
    RuleSet rules(IndexView view) {
        return epochs.current() instanceof Epoch epoch && epoch.rules instanceof RuleSet rules
                ? rules
                : view.end().rules();
    }

    RuleActivity ruleActivity() {
        return ruleActivity;
    }

    /** @param onTaken runs once they have left the inbox */
    void offer(List<PendingAppend> agreed, Runnable onTaken) {
        for (PendingAppend pending : agreed) pending.timeAs(Stage.QUEUE);
        inbox.offer(agreed, onTaken);
        loop.signal();
    }

    /** If it is not agreed, it waits for an epoch and is then sent back. */
    void offerAlone(PendingAppend pending) {
        pending.timeAs(Stage.QUEUE);
        inbox.offerAlone(pending);
        loop.signal();
    }

    /** A round is wanted although no append has come. */
    void signal() {
        loop.signal();
    }

    Batch batchOf(byte[] payload) {
        return proposer.batchOf(payload);
    }

    void onBatch(ChainHead head) {
        if (epochs.current() instanceof Epoch epoch && epoch.dealer() instanceof Dealer dealer) dealer.onApplied(head);
        epochs.onBatch(head);
        if (pipelineFull) loop.wake();
    }

    private long step() {
        while (inbox.peek() instanceof PendingAppend oldest && oldest.isAnswered()) inbox.take();
        boolean someAreHeld = order.refuseOverdue(env.nanoTime());
        Epoch epoch = epochs.current();
        if (!picks.hasWorkIn(epoch) && inbox.isEmpty() && (epoch == null || !epoch.hasWork()))
            return someAreHeld ? STALLED_NANOS : Loop.UNTIL_SIGNALLED;

        if (epoch == null) return epochs.takesAppends() ? STALLED_NANOS : refuseOldest();
        if (!clock.hasBeenCompared()) return STALLED_NANOS;

        if (!(indexed.current() instanceof IndexView view)
                || !(epoch.sequencer(view, tuning.window(), ruleActivity) instanceof Sequencer sequencer))
            return STALLED_NANOS;
        if (epoch.inFlight.hasCommitted(view.end().chain()))
            sequencer.onIndexed(view.head(), view.end().closedKeys(), epoch.waitlist);
        if (!sequencer.hasRoom() || applied.isWaitingForDisk()) return STALLED_NANOS;
        // What the window keeps for fronts must not let this node's own index fall so far behind that it is unfit to
        // lead.
        if (sequencer.tip() - view.head() > tuning.window().most()) return STALLED_NANOS;
        pipelineFull = true;
        if (epoch.inFlight.size() >= tuning.batchesInFlight()) return STALLED_NANOS;
        pipelineFull = false;

        sequence(epoch, sequencer);
        rounds.incrementAndGet();

        sequencingHugeAppend = false;
        return Loop.AGAIN;
    }

    private void sequence(Epoch epoch, Sequencer sequencer) {
        if (!sequenced.refersTo(epoch)) {
            sequenced = new WeakReference<>(epoch);
            order.onNewEpoch();
            batchLimit = new BatchLimit();
        }
        picks.beginRound();
        long tipBefore = sequencer.tip();
        draftMillis = NOT_FIXED;
        List<Round.Decided> provisional = new ArrayList<>();
        List<Round.Decided> certain = new ArrayList<>();
        long bytes = 0;
        long mostDraftBytes =
                Math.min(tuning.batchBytes(), batchLimit.bytes(epoch.inFlight::hasCommitted, env.nanoTime()));

        while (bytes < (long) WEIGHT_A_BYTE * tuning.batchBytes()
                && draft.sizeBytes() < mostDraftBytes
                && (bytes < SMALL_BATCH_BYTES || sequencer.hasRoom())
                && takeNext(sequencer) instanceof PendingAppend pending) {
            if (cameTooLateForTheTimestamp(pending)) {
                inbox.putBack(pending);
                break;
            }
            bytes += pending.weightBytes;
            if (pending.isAnswered() || (!pending.hasPassedOrderGate && order.holds(pending))) continue;
            if (pending.weightBytes >= HUGE_APPEND_BYTES) sequencingHugeAppend = true;
            if (!(pending.state() instanceof AppendState.Agreed agreed && sequencer.canAdmit(agreed.findings()))) {
                epoch.rules = sequencer.rules();
                resolveAgain.accept(pending);
                continue;
            }
            if (pending.isPickOrAttempt() && !picks.letsThrough(pending, agreed.findings(), epoch, sequencer)) continue;
            Verdict verdict = judge(epoch, sequencer, pending, agreed.findings());
            if (verdict == null) continue;
            PendingAppend request = pending.request();
            request.timeAs(Stage.BATCH);
            order.onJudged(request);
            write(pending, verdict, epoch, sequencer);
            if (pending.attempt instanceof PickAttempt attempt) verdict = attempt.forRequest(verdict);
            (verdict.restsOn() <= epoch.inFlight.committedThrough() ? certain : provisional)
                    .add(new Round.Decided(request, verdict, epoch));
        }
        addDelayedWork(epoch, sequencer);
        epoch.rules = sequencer.rules();
        // A batch costs the same hand-overs and syncs whatever its size, so under load the next one gathers.
        dueNanos = env.nanoTime()
                + tuning.batchInterval().toNanos() * (sequencer.tip() - tipBefore >= BUSY_EVENTS ? 2 : 1);

        // A batch of their own round proves as much as a confirmation, and keeps a bundle's verdicts together.
        if (!draft.isEmpty()) provisional.addAll(certain);
        else if (!certain.isEmpty()) answers.giveIfEpochLasts(certain);
        if (!provisional.isEmpty() || !draft.isEmpty()) propose(epoch, sequencer, provisional);
        picks.endRound();
    }

    /** The clock's reading comes last, since both follow-ups and consumers may need it in their batch. */
    private void addDelayedWork(Epoch epoch, Sequencer sequencer) {
        if (epoch.followUps.isLoaded() || maySchedule(epoch))
            epoch.delays.measureIfPossible(epoch.tip, epoch.followUps.mayHavePending());
        boolean hasFollowUps = epoch.followUps.takesPartInRound(epoch.tip);
        if (hasFollowUps) epoch.followUps.endRound(epoch.tip, draftMillis(epoch), sequencer, draft);
        if (epoch.dealer() instanceof Dealer dealer) dealer.addChangesTo(draft);
        if (draft.eventCount() > 0) epoch.delays.logIfStampedAhead(draftMillis(epoch));
        if (hasFollowUps || epoch.delays.wantsToLog())
            epoch.delays.endRound(sequencer.tip(), draftMillis(epoch), epoch.followUps.mayHavePending(), draft::add);
    }

    private @Nullable Verdict judge(Epoch epoch, Sequencer sequencer, PendingAppend pending, Findings findings) {
        if (findings.asOf() > sequencer.tip()) {
            // The findings may cover events that this epoch never saw.
            pending.giveUp(Unavailable.leaderChanged());
        } else if ((pending.group.hasExtras() || DeclinedStep.settlesOne(pending.group)) && !maySchedule(epoch)) {
            pending.giveUp(Unavailable.notReady());
        } else if (pending.amountWatch != null && !epoch.followUps.declined.watches.isOpen(pending.amountWatch)) {
            pending.giveUp(Unavailable.leaderChanged());
        } else if (pending.poolWrite instanceof PoolWrite change
                && !picks.prepareFor(change, epoch, sequencer, indexed)) {
            pending.giveUp(Unavailable.notReady());
        } else if (pending.moveToJudged()) {
            if (pending.group.hasExtras()) sequencer.stampWith(draftMillis(epoch));
            if (epoch.dealer() instanceof Dealer dealer && pending.group.hasReceipts())
                return dealer.withReceipts(receipts -> sequencer.admit(findings, receipts));
            if (RuleGuard.lateRefusal(pending, findings, sequencer) instanceof Invalid refusal)
                return new Verdict(List.of(refusal), 0, false, Verdict.EVERYTHING);
            return isOneRuleTooMany(sequencer, pending, findings) ? TOO_MANY_RULES : sequencer.admit(findings);
        }
        return null;
    }

    /** The timestamp of the batch that is being gathered. It is fixed when it is first needed, so that deadlines are judged by it. */
    private long draftMillis(Epoch epoch) {
        if (draftMillis == NOT_FIXED) {
            draftFixedNanos = env.nanoTime();
            draftMillis = Math.max(clock.millis(), epoch.tip.timestampMillis());
        }
        return draftMillis;
    }

    /**
     * Deadlines are judged by the timestamp, and at entry format 5 delays begin at it. So it may be older than such an append only
     * by the time for which a batch gathers, however long this thread has stalled.
     */
    private boolean cameTooLateForTheTimestamp(PendingAppend pending) {
        return draftMillis != NOT_FIXED
                && pending.group.hasExtras()
                && pending.arrivedNanos - draftFixedNanos
                        > 2 * tuning.batchInterval().toNanos();
    }

    /** The timer has nearly always loaded the totals by now, and it reports a failure to. */
    private boolean maySchedule(Epoch epoch) {
        try {
            return epoch.followUps.load(indexed.view());
        } catch (RuntimeException _) {
            return false;
        }
    }

    private static boolean isOneRuleTooMany(Sequencer sequencer, PendingAppend pending, Findings findings) {
        if (!(pending.ruleChange instanceof RuleChange change && change.rule() instanceof Rule rule)) return false;
        RuleSet before = sequencer.rules();
        RuleSet after = before.with(rule);
        // A log may hold more from an earlier release, and its rules can still be changed.
        return (after.size() > Limits.RULES || after.textBytes() > Math.max(Limits.ALL_RULES_BYTES, before.textBytes()))
                && !sequencer.isRepeat(findings);
    }

    /** Must follow the verdict at once, since a rule change holds for the very next append. */
    private void write(PendingAppend pending, Verdict verdict, Epoch epoch, Sequencer sequencer) {
        FlatGroup group = pending.group;
        draft.setWriter(pending.caller.writer());
        for (int member = 0; member < verdict.accepted(); member++) {
            int key = group.key(member);
            draft.add(
                    group.bytes(),
                    group.offset(key),
                    group.length(key),
                    group.eventsAt(member),
                    group.eventsLength(member),
                    group.eventCount(member));
            if (group.followUpLength(member) > 0)
                epoch.followUps.schedule(
                        group,
                        member,
                        ((Committed) verdict.answers().get(member)).last().value(),
                        draft);
            if (pending.attempt instanceof PickAttempt attempt) attempt.addPartTo(draft);
        }
        if ((verdict.accepted() > 0 || verdict.closesKey()) && DeclinedStep.settlesOne(group))
            epoch.followUps.declined.onSettled(group, draft);
        if (!verdict.closesKey()) return;

        String closed = group.text(group.key(verdict.accepted()));
        draft.add(
                new ControlRecord.KeyClosed(closed, (Declined) verdict.answers().get(verdict.accepted())));
        if (pending.ruleChange instanceof RuleChange change) {
            ControlRecord record = change.rule() instanceof Rule rule
                    ? new ControlRecord.RuleAdded(rule)
                    : new ControlRecord.RuleRemoved(change.name());
            draft.add(record);
            sequencer.changeRules(record.applyTo(sequencer.rules()));
            picks.onRuleChanged(change);
        }
        if (pending.poolWrite instanceof PoolWrite change) picks.write(change, sequencer, draft);
    }

    private void propose(Epoch epoch, Sequencer sequencer, List<Round.Decided> decided) {
        if (draft.isEmpty()) {
            epoch.inFlight.add(new Round(epoch.sealedTip, false, decided));
            return;
        }
        if (draft.eventCount() == 0) awaitNextMillisecond();
        BatchWriter.Unsealed batch = draft.finish(epoch.tip, draftMillis(epoch), consensus.writableFormat());
        Supplier<Batch> sealing = epoch.moveTo(batch, sequencer);
        epoch.delays.onSealed(epoch.tip);
        if (epoch.dealer() instanceof Dealer dealer) dealer.onBatch(epoch.sealedTip);
        batchLimit.onProposed(epoch.tip, batch.plainBytes());
        if (epoch.inFlight.add(new Round(epoch.sealedTip, true, decided)))
            proposer.propose(sealing, batch.plainBytes(), () -> epochs.restart(epoch));
    }

    /** A batch of no events moves the log's time on by a millisecond at least, so more of them would run it ahead of the clocks. */
    private void awaitNextMillisecond() {
        while (eventlessDueNanos - env.nanoTime() > 0) env.pause(eventlessDueNanos - env.nanoTime());
        eventlessDueNanos = env.nanoTime() + MILLISECOND_NANOS;
    }

    /** Picks that have waited alternate with new appends. */
    private @Nullable PendingAppend takeNext(Sequencer sequencer) {
        if (!picks.haveOneToServe()) return takeUntilDue(sequencer);
        arePicksNext = !arePicksNext || inbox.isEmpty();
        return arePicksNext ? picks.nextToServe() : takeUntilDue(sequencer);
    }

    private @Nullable PendingAppend takeUntilDue(Sequencer sequencer) {
        while (inbox.isEmpty()) {
            long leftNanos = dueNanos - env.nanoTime();
            if (leftNanos <= 0) return null;
            draft.packAhead();
            env.pause(Math.min(leftNanos, tuning.batchInterval().toNanos() / PASSES_AN_INTERVAL));
        }
        inbox.lookAhead(sequencer);
        return inbox.take();
    }

    /** One at a time, since this node may lead again before the next. */
    private long refuseOldest() {
        if (inbox.take() instanceof PendingAppend pending) pending.giveUp(Unavailable.leaderChanged());
        return Loop.AGAIN;
    }

    @Override
    public void close() {
        loop.close();
        picks.close();
        proposer.close();
    }
}
