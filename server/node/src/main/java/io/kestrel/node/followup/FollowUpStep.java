package io.kestrel.node.followup;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded.Outcome;
import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.AppendResult;
import io.kestrel.model.RuleSet;
import io.kestrel.node.delay.DelayClock;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.Waitlist;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The share of follow-ups in one epoch's serial step: it notes when new ones are due, and ends those that are.
 *
 * <p><b>Once.</b> A follow-up's events, the record of its end and the removal of its row are in one batch, which commits only on the
 * history that it was made for. Within the epoch, ranges end in the order of their turns, and one cursor refuses any other.
 *
 * <p><b>Never early.</b> A range ends only after a batch at which the {@link DelayClock} has reached it.
 *
 * <p>The public methods are for the commit loop's thread, and the others for the {@link FollowUpTimer}'s.
 */
public final class FollowUpStep {
    /** In one round, unless that schedules more. A round takes a millisecond or two, so buyers hardly wait for them. */
    private static final int FIRED_A_ROUND = 128;

    private static final int BYTES_A_ROUND = 128 << 10;

    private record Offer(DueRange range, List<FollowUpMove> moves) {}

    public final DeclinedStep declined = new DeclinedStep();
    final Waitlist waitlist;
    final DelayClock clock;

    private final ChainHead start;
    private final AtomicReference<@Nullable FollowUpTotals> totals = new AtomicReference<>();
    private final Queue<Offer> offers = new ConcurrentLinkedQueue<>();
    private volatile FollowUpTurn endedThrough = FollowUpTurn.BEFORE_ALL;
    private volatile long wantedMillis;
    private final Supplier<@Nullable RuleSet> sequencerRules;

    /** This round's. Their times count from its reading of the clock, which is not known until it ends. */
    private final List<DueRange> scheduled = new ArrayList<>();

    private int scheduledCount;
    private long openAfterMillis;
    private long openFirst;
    private long openLast;
    private int openCount;
    private int openBytes;

    /** @param start the end of the log when the epoch began */
    public FollowUpStep(
            ChainHead start, DelayClock clock, Waitlist waitlist, Supplier<@Nullable RuleSet> sequencerRules) {
        this.sequencerRules = sequencerRules;
        this.waitlist = waitlist;
        this.clock = clock;
        this.start = start;
    }

    /**
     * Must have returned true before anything is scheduled or offered, so the log's totals are still those at the start. Only the
     * first call reads the index. For any thread.
     */
    public boolean load(IndexView view) {
        if (totals.get() == null && !view.end().chain().isBefore(start) && clock.load(view)) {
            declined.load(view);
            totals.compareAndSet(null, FollowUpTotals.in(view));
        }
        return isLoaded();
    }

    public boolean isLoaded() {
        return totals.get() != null;
    }

    /** True until that is known. */
    public boolean mayHavePending() {
        return !(totals.get() instanceof FollowUpTotals known) || known.pending() > 0;
    }

    FollowUpTotals totals() {
        return Objects.requireNonNull(totals.get());
    }

    void offer(DueRange range, List<FollowUpMove> resolved) {
        offers.add(new Offer(range, resolved));
    }

    /** The sequencer's own set, since the serial step may have no time to compare another with it. */
    RuleSet rules(IndexView view) {
        return sequencerRules.get() instanceof RuleSet rules
                ? rules
                : view.end().rules();
    }

    boolean hasEnded(FollowUpTurn offered) {
        return !offered.isAfter(endedThrough);
    }

    /** Asks for a batch, even of nothing, unless the log has a later time. */
    void wantTime(long millis) {
        wantedMillis = millis;
    }

    /** Whether a round is needed although no append waits. */
    public boolean hasWork(ChainHead tip) {
        return !offers.isEmpty() || declined.hasWork() || (wantedMillis > 0 && wantedMillis > clock.reachedAt(tip));
    }

    /** For the append that was last added to the draft, and ends at this position. */
    public void schedule(FlatGroup group, int member, long position, BatchWriter draft) {
        int at = group.followUpAt(member);
        int length = group.followUpLength(member);
        draft.addPart(AppendPart.FOLLOW_UP, group.bytes(), at, length);
        declined.watches.onScheduled(position, group.bytes(), at, length);

        long afterMillis = FollowUpMessage.afterMillis(group.bytes(), at, length);
        if (afterMillis != openAfterMillis || !DueRange.mayHold(openCount + 1, openBytes + length)) closeRange();
        if (openCount++ == 0) openFirst = position;
        openAfterMillis = afterMillis;
        openLast = position;
        openBytes += length;
        scheduledCount++;
    }

    private void closeRange() {
        if (openCount > 0) scheduled.add(new DueRange(openAfterMillis, openFirst, openLast, openCount, openBytes));
        openCount = 0;
        openBytes = 0;
    }

    /** Whether {@link #endRound} has anything to do. */
    public boolean takesPartInRound(ChainHead tip) {
        return scheduledCount > 0 || hasWork(tip);
    }

    /** After the round's appends. The draft must be sealed with this timestamp, and take the clock's reading. */
    public void endRound(ChainHead tip, long timestampMillis, Sequencer sequencer, BatchWriter draft) {
        closeRange();
        long nowMillis = clock.readForRound(timestampMillis);
        for (DueRange range : scheduled)
            draft.add(new DueRange(
                            nowMillis + range.dueMillis(), range.first(), range.last(), range.count(), range.bytes())
                    .setting());
        FollowUpTotals sum = totals().withScheduled(scheduledCount);

        long mostCommitted = sum.committed() + Math.max(FIRED_A_ROUND, scheduledCount);
        long mostBytes = (long) draft.sizeBytes() + Math.max(BYTES_A_ROUND, draft.sizeBytes());
        while (offers.peek() instanceof Offer(DueRange range, List<FollowUpMove> moves)) {
            // Only another leader's batches can have made it due, and then this epoch is about to end.
            if (range.dueMillis() > clock.reachedAt(tip)) break;
            offers.remove();
            check(range.turn().isAfter(sum.cursor()), "a follow-up would end out of turn");

            for (FollowUpMove move : moves) {
                switch (asThingsStand(move, nowMillis, timestampMillis, sequencer)) {
                    case FollowUpMove.Judge(DueFollowUp followUp, Findings findings, Runnable onEnded) -> {
                        sum = sum.withEnded(end(followUp, findings, sequencer, draft));
                        onEnded.run();
                    }
                    // A batch of no events may get one millisecond more, and the new turn must lie beyond that.
                    case FollowUpMove.Postpone(DueRange later, long millis) ->
                        draft.add(later.postponedTo(Math.max(later.dueMillis(), nowMillis + 1 + millis))
                                .setting());
                }
            }
            draft.add(range.removal());
            sum = sum.withCursor(range.turn());
            endedThrough = sum.cursor();
            if (sum.committed() >= mostCommitted || draft.sizeBytes() >= mostBytes || !sequencer.hasRoom()) break;
        }

        declined.endRound(draft);
        // It also fills a batch that is wanted only for its time.
        draft.add(sum.setting());
        totals.set(sum);
        scheduled.clear();
        scheduledCount = 0;
        wantedMillis = 0;
    }

    /** Findings that a new rule has overtaken are made again at its next turn. */
    private FollowUpMove asThingsStand(FollowUpMove move, long nowMillis, long timestampMillis, Sequencer sequencer) {
        if (!(move instanceof FollowUpMove.Judge judge)) return move;
        Findings findings = judge.findings();
        waitlist.remove(findings);
        long waitMillis = judge.followUp().waitForTimestamp(nowMillis, timestampMillis);
        if (waitMillis > 0) return judge.followUp().postponedBy(waitMillis);
        // Beyond the tip lies another leader's log, and then this epoch's batches will not commit.
        if (findings.asOf() <= sequencer.tip() && (findings.isDoomed() || sequencer.canAdmit(findings))) {
            waitlist.reservation.onJudged(findings.group());
            return move;
        }
        waitlist.reservation.onSentBack(findings);
        return judge.followUp().postponedBy(1);
    }

    private Outcome end(DueFollowUp followUp, Findings findings, Sequencer sequencer, BatchWriter draft) {
        AppendResult answer =
                findings.isDoomed() ? null : sequencer.admit(findings).answers().getFirst();
        Outcome outcome = Outcome.DROPPED;
        String reason = "";
        if (answer instanceof AppendResult.Committed committed && !committed.duplicate()) {
            FlatGroup append = findings.group();
            int key = append.key(0);
            draft.setWriter(followUp.writer);
            draft.add(
                    append.bytes(),
                    append.offset(key),
                    append.length(key),
                    append.eventsAt(0),
                    append.eventsLength(0),
                    append.eventCount(0));
            outcome = Outcome.COMMITTED;
        } else if (answer instanceof AppendResult.Declined refusal) {
            outcome = Outcome.DECLINED;
            reason = DeclinedStep.describe(refusal.reason());
            draft.add(FollowUpTotals.lastDecline(followUp.turn.position(), reason));
        }
        var ended = new FollowUpEnded(followUp.turn, outcome, reason);
        draft.add(ended);
        if (outcome == Outcome.DECLINED) declined.onDeclined(ended, draft);
        return outcome;
    }
}
