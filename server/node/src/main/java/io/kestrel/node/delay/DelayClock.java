package io.kestrel.node.delay;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.node.delay.previous.Outages;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The clock of delays in one epoch. It goes on from the log's last {@link ElapsedTime} by the monotonic clock, from when this process saw
 * that reading.
 *
 * <p><b>Never early.</b> An epoch's batches commit only on the history that it began with. So between any two readings in the log, at least
 * as much real time has passed as they show. A delay begins at one reading, and ends once the clock has passed its end.
 *
 * <p><b>Not long late.</b> A new leader loses the time that the last reading took to reach it. While a delay is pending, readings are at most
 * ten seconds apart, so a process that starts loses only those, and the time for which it was down.
 *
 * <pre>
 * not loaded   -> BY_TIMESTAMP  the log has no reading: it is new, imported, or of entry format 5
 * not loaded   -> MEASURED      it has one
 * BY_TIMESTAMP -> MEASURED      the format is 6. The clock starts at the log's time, so the stored delays keep their ends.
 * </pre>
 *
 * Thread-safe. Only {@link #load} reads the disk.
 */
public final class DelayClock {
    static final long MOST_UNLOGGED_MILLIS = 10_000;

    /** A process logs the time sooner at first, so that delays end even if none stays up for long. */
    private static final long LEAST_UNLOGGED_MILLIS = 1000;

    /** The voters' median can move by as much when nothing is wrong. Exports are not told of it, so {@link #measuredDue} adds it. */
    private static final long TOLERATED_LEAD_MILLIS = 1000;

    private static final long NOT_READ = Long.MIN_VALUE;

    /** Whatever follows this head is due later than that. */
    private record Reached(ChainHead head, long millis) {}

    private final DelayHost host;
    private final ChainHead start;
    private final Predicate<IndexView> mayHaveNacks;
    private volatile boolean mayHaveNacksByTimestamp;
    private volatile boolean isLoaded;
    private volatile boolean wantsToLog;

    /** Null while delays go by timestamp. */
    private ElapsedWatch.@Nullable Anchor anchor;

    /** The last in the log or in this epoch's batches. */
    private @Nullable ElapsedTime logged;

    private UnmeasuredTime inherited = UnmeasuredTime.NONE;
    private UnmeasuredTime forExports = UnmeasuredTime.NONE;

    /** How much of {@link #inherited} lies under pending follow-ups, and is not in {@link #forExports}. */
    private long untoldMillis;

    /** The last position at this epoch's last reading. */
    private long readThrough;

    private long awaitedMillis;

    /** The reading of the batch that is being gathered. */
    private long roundMillis = NOT_READ;

    private long reachedAtTipMillis;
    private long reachedInIndexMillis = NOT_READ;
    private final Queue<Reached> unindexed = new ArrayDeque<>();

    /**
     * @param start the end of the log when the epoch began
     * @param mayHaveNacks it may err towards true, which costs a day of readings
     */
    public DelayClock(DelayHost host, ChainHead start, Predicate<IndexView> mayHaveNacks) {
        this.mayHaveNacks = mayHaveNacks;
        this.host = host;
        this.start = start;
        readThrough = start.position();
    }

    /** Must have returned true before any delay is begun or judged. Only the first such call reads the index. */
    public boolean load(IndexView view) {
        if (isLoaded || view.end().chain().isBefore(start)) return isLoaded;
        ElapsedTime last = ElapsedTime.in(view);
        if (last == null && mayHaveNacks.test(view)) expectNacksByTimestamp();
        load(last, UnmeasuredTime.inherited(view), UnmeasuredTime.forExports(view));
        return true;
    }

    void expectNacksByTimestamp() {
        mayHaveNacksByTimestamp = true;
    }

    synchronized void load(@Nullable ElapsedTime last, UnmeasuredTime inheritedInLog, UnmeasuredTime forExportsInLog) {
        if (isLoaded) return;
        forExports = forExportsInLog;
        inherited = last == null ? forExportsInLog : inheritedInLog;
        if (last != null) {
            logged = last;
            anchor = host.watch().anchorOf(last);
            awaitedMillis = last.awaitedMillis();
            reachedAtTipMillis = reachedInIndexMillis = last.millis() - 1;
        }
        isLoaded = true;
    }

    /** False while an outage may be unknown, and would count. */
    public boolean canJudge() {
        return isLoaded && (isMeasured() || host.outages().knowsAll());
    }

    private synchronized boolean isMeasured() {
        return anchor != null;
    }

    private boolean mayMeasure() {
        return anchor != null || (isLoaded && host.writableFormat().getAsInt() >= EntryFormat.ELAPSED_TIME);
    }

    /** For the commit loop, before a round uses this clock. Does nothing unless it is time to stop going by timestamp. */
    public synchronized void measureIfPossible(ChainHead tip, boolean hasFollowUpsPending) {
        if (anchor != null || !mayMeasure()) return;
        Outages outages = host.outages().all();
        if (outages == null && hasFollowUpsPending) return;

        long nowMillis = Math.max(host.logMillis().getAsLong(), tip.timestampMillis() + 1);
        // A consumer's delay is short, so it may as well be taken to have stood still.
        if (outages == null) outages = host.outages().soFar().and(Outages.of(tip.timestampMillis(), nowMillis));
        if (tip.position() == 0) outages = Outages.NONE;
        for (Outages.Span span : outages.until(nowMillis).spans())
            inherited = inherited.plus(span.toMillis() - span.fromMillis(), span.toMillis(), tip.position());
        anchor = host.watch().anchorAt(nowMillis);
        reachedAtTipMillis = tip.timestampMillis();
        unindexed.add(new Reached(tip, reachedAtTipMillis));
        // Nobody tells this clock of a nack whose consumer goes unused, and exports must hear of the time that is lost
        // under it.
        if (mayHaveNacksByTimestamp) awaitedMillis = nowMillis + ConsumerLimits.LONGEST_TIMER.toMillis();
        boolean awaitsNacks = awaitedMillis != 0;
        if (awaitsNacks) awaitedMillis += inherited.totalMillis() + TOLERATED_LEAD_MILLIS;
        if (hasFollowUpsPending) inherited = inherited.through(tip.position());
        else if (!awaitsNacks) return;
        untoldMillis = inherited.totalMillis() - forExports.totalMillis() + TOLERATED_LEAD_MILLIS;
        wantsToLog = true;
    }

    /** What is due by this would end if a batch were logged now. A reading is rounded down, so a delay's last millisecond must be over. */
    public synchronized long reachedByNow() {
        return anchor == null ? host.logMillis().getAsLong() : host.watch().millisAfter(anchor) - 1;
    }

    /** What is due by this may end in the batch that follows the epoch's tip. */
    public synchronized long reachedAt(ChainHead tip) {
        return anchor == null ? tip.timestampMillis() : reachedAtTipMillis;
    }

    /** Whatever the log has beyond the index's head is due later than this. Heads must be given in their order. */
    public synchronized long reachedInIndex(ChainHead indexed) {
        while (unindexed.peek() instanceof Reached oldest && !indexed.isBefore(oldest.head))
            reachedInIndexMillis = unindexed.remove().millis;
        return reachedInIndexMillis == NOT_READ ? indexed.timestampMillis() : reachedInIndexMillis;
    }

    /** The end of a delay of which only timestamps are known. */
    public synchronized long measuredDue(long beganMillis, long dueMillis) {
        long due = inherited.measuredDue(beganMillis, dueMillis);
        if (anchor == null) due = host.outages().soFar().measuredDue(beganMillis, due);
        return mayMeasure() ? due + TOLERATED_LEAD_MILLIS : due;
    }

    /** Whether {@link #measuredDue} may postpone the follow-up of this position. */
    public synchronized boolean mayPostpone(long position) {
        return position <= inherited.position()
                || (anchor == null && (mayMeasure() || !host.outages().soFar().equals(Outages.NONE)));
    }

    /** For a delay that has this much left. The batch that takes its row, or an earlier one, will have a reading. */
    public synchronized StoredDelay store(long leftMillis) {
        long writtenMillis = host.logMillis().getAsLong();
        long dueMillis = (anchor == null ? writtenMillis : host.watch().millisAfter(anchor)) + leftMillis;
        awaitedMillis = Math.max(awaitedMillis, dueMillis);
        wantsToLog |= mayMeasure();
        return new StoredDelay(writtenMillis, leftMillis, anchor == null ? 0 : dueMillis);
    }

    /** Zero or less if it has ended. */
    public synchronized long leftOf(StoredDelay delay) {
        long dueMillis = anchor != null && delay.dueMillis() != 0
                ? delay.dueMillis()
                : measuredDue(delay.writtenMillis(), delay.writtenMillis() + delay.leftMillis());
        if (mayMeasure() && !canJudge()) dueMillis = reachedByNow() + delay.leftMillis();
        long leftMillis = Math.min(delay.leftMillis(), dueMillis - reachedByNow());
        if (leftMillis > 0 && dueMillis > awaitedMillis) {
            awaitedMillis = dueMillis;
            wantsToLog |= mayMeasure();
        }
        return leftMillis;
    }

    /** Asks for a batch, even of nothing else, if delays are pending and the log's last reading is too old. It is called often. */
    public synchronized void logIfDue(boolean hasFollowUpsPending) {
        if (anchor == null || logged == null) {
            boolean mayHaveDelays = hasFollowUpsPending || mayHaveNacksByTimestamp || awaitedMillis != 0;
            wantsToLog |= mayHaveDelays && mayMeasure() && canJudge();
        } else if (logged.hasDelaysPending()) {
            long mostMillis = Math.clamp(host.watch().uptimeMillis() / 2, LEAST_UNLOGGED_MILLIS, MOST_UNLOGGED_MILLIS);
            wantsToLog |= host.watch().millisAfter(anchor) - logged.millis() >= mostMillis;
        }
    }

    /** For the commit loop, if the round has events. An export may end with them, so their own batch must tell it of a step. */
    public synchronized void logIfStampedAhead(long timestampMillis) {
        if (anchor == null || logged == null || !logged.hasDelaysPending()) return;
        long leadMillis = timestampMillis - host.watch().millisAfter(anchor);
        wantsToLog |= leadMillis - logged.leastLeadMillis() > TOLERATED_LEAD_MILLIS;
    }

    /** Whether {@link #endRound} has anything to do, although the round may not have read this clock. */
    public boolean wantsToLog() {
        return wantsToLog;
    }

    /** For the commit loop, once it has taken the round's appends. Their delays begin at this. {@link #endRound} must follow. */
    public synchronized long readForRound(long timestampMillis) {
        if (anchor == null) return timestampMillis;
        if (roundMillis == NOT_READ) roundMillis = host.watch().millisAfter(anchor);
        return roundMillis;
    }

    /** Adds the round's reading to its batch, which must end at this position and be sealed with this timestamp. */
    public synchronized void endRound(
            long position, long timestampMillis, boolean hasFollowUpsPending, Consumer<ControlRecord> draft) {
        wantsToLog = false;
        if (anchor == null) return;
        long millis = readForRound(timestampMillis);
        if (logged == null && !inherited.equals(UnmeasuredTime.NONE))
            draft.accept(inherited.setting(DelayRow.INHERITED));
        long leastLeadMillis = tellExports(position, timestampMillis, timestampMillis - millis, draft);
        readThrough = position;
        if (hasFollowUpsPending) awaitedMillis = Math.max(awaitedMillis, millis);
        logged = new ElapsedTime(
                logged == null ? 1 : logged.serial() + 1, millis, awaitedMillis, timestampMillis, leastLeadMillis);
        draft.accept(logged.setting());
    }

    /** An import goes by its events' timestamps, so it must learn where they ran ahead under a delay. Returns the least lead since. */
    private long tellExports(long position, long timestampMillis, long leadMillis, Consumer<ControlRecord> draft) {
        boolean wasIdle = logged != null && !logged.hasDelaysPending();
        long leastMillis = logged == null ? leadMillis - untoldMillis : logged.leastLeadMillis();
        if (wasIdle || leadMillis < leastMillis) leastMillis = leadMillis;
        if (position == readThrough) return leastMillis;

        boolean hasRunAhead = leadMillis - leastMillis > TOLERATED_LEAD_MILLIS;
        UnmeasuredTime before = forExports;
        if (wasIdle) forExports = UnmeasuredTime.NONE;
        else if (hasRunAhead) forExports = forExports.plus(leadMillis - leastMillis, timestampMillis, position);
        if (!forExports.equals(before)) draft.accept(forExports.setting(DelayRow.FOR_EXPORTS));
        return hasRunAhead ? leadMillis : leastMillis;
    }

    /** For the commit loop, before the batch is proposed. */
    public synchronized void onSealed(ChainHead head) {
        if (roundMillis == NOT_READ) return;
        reachedAtTipMillis = Objects.requireNonNull(logged).millis() - 1;
        unindexed.add(new Reached(head, reachedAtTipMillis));
        roundMillis = NOT_READ;
    }
}
