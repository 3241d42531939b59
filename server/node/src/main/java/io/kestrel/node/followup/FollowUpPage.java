package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.delay.ElapsedTime;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.Findings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Some ranges that are resolved together, and the memory that they hold until they have ended. */
final class FollowUpPage {
    /** Of walking through postings and rules. A few reads of the disk do not end it. */
    private static final Duration LONGEST_IN_LINE = Duration.ofMillis(2);

    /** The whole page waits for this. */
    private static final Duration LONGEST_POLL = Duration.ofMillis(250);

    private static final long AWAIT_REPAIR_MILLIS = 500;

    private final FollowUpTools tools;
    private final FollowUpStep step;
    private final CostlyFollowUps costly;
    private final IndexView view;
    private final Charge charge;
    private final long logMillis;
    private final Queue<Findings> made = new ConcurrentLinkedQueue<>();
    private volatile boolean lackedRoom;

    /** @param logMillis what the clock of delays has reached in that view */
    FollowUpPage(
            FollowUpTools tools,
            FollowUpStep step,
            CostlyFollowUps costly,
            IndexView view,
            long logMillis,
            Charge charge) {
        this.tools = tools;
        this.step = step;
        this.costly = costly;
        this.view = view;
        this.charge = charge;
        this.logMillis = logMillis;
    }

    /** In the order of the log, so that each batch is read once. Nothing is under way once it returns or throws. */
    Map<DueRange, List<FollowUpMove>> resolve(List<DueRange> ranges, Executor pool) {
        Map<DueRange, CompletableFuture<List<CompletableFuture<FollowUpMove>>>> begun = new LinkedHashMap<>();
        Batch batch = null;
        ElapsedTime reading = null;
        for (DueRange range :
                ranges.stream().sorted(Comparator.comparingLong(DueRange::last)).toList()) {
            if (range.count() == 1 && (range.isOneLargeFollowUp() || costly.holds(range.last()))) {
                AppliedLog applied = tools.state().applied();
                boolean mayWait = step.clock.mayPostpone(range.last()) && !costly.holds(range.last());
                FollowUpMove move = mayWait && HeapLimits.hasRoomForFollowUp(range.bytes()) ? awaitAlone(range) : null;
                if (move == null) move = costly.moveOf(range, () -> readAlone(range, applied), logMillis);
                begun.put(range, decided(move));
                continue;
            }
            try (var _ = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
                if (batch != null && batch.lastPosition() < range.last()) batch = null;
                if (batch == null) {
                    batch = tools.state().applied().batchAt(range.last());
                    reading = ElapsedTime.in(batch);
                }
                List<DueFollowUp> followUps = DueFollowUp.allIn(range, batch, reading);
                FollowUpMove wait = DueFollowUp.awaitingMeasuredTime(range, batch, step.clock, logMillis);
                if (batch.heapBytes() > LargeEntryLock.SMALL_ENTRY_BYTES) batch = null;
                begun.put(
                        range,
                        wait != null
                                ? decided(wait)
                                : CompletableFuture.supplyAsync(
                                        () -> followUps.stream()
                                                .map(this::moveOf)
                                                .toList(),
                                        pool));
            } catch (DamagedLogException unreadable) {
                begun.put(range, decided(awaitRepair(range, unreadable)));
            } catch (RuntimeException failure) {
                begun.put(range, CompletableFuture.failedFuture(failure));
                break;
            }
        }
        tools.env().await(CompletableFuture.allOf(begun.values().toArray(CompletableFuture<?>[]::new)));
        Map<DueRange, List<FollowUpMove>> moves = new HashMap<>();
        begun.forEach((range, ofRange) -> moves.put(
                range, ofRange.resultNow().stream().map(tools.env()::await).toList()));
        return moves;
    }

    private static CompletableFuture<List<CompletableFuture<FollowUpMove>>> decided(FollowUpMove move) {
        return CompletableFuture.completedFuture(List.of(CompletableFuture.completedFuture(move)));
    }

    private @Nullable FollowUpMove awaitAlone(DueRange ofOne) {
        try (var _ = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
            Batch batch = tools.state().applied().batchAt(ofOne.last());
            return DueFollowUp.awaitingMeasuredTime(ofOne, batch, step.clock, logMillis);
        } catch (DamagedLogException unreadable) {
            return awaitRepair(ofOne, unreadable);
        }
    }

    private FollowUpMove awaitRepair(DueRange range, DamagedLogException unreadable) {
        tools.workers().failures().explain(unreadable);
        return new FollowUpMove.Postpone(range, AWAIT_REPAIR_MILLIS);
    }

    /** One at a time on any heap, since each is charged for itself, and not for the rest of its batch. */
    private static synchronized DueFollowUp readAlone(DueRange ofOne, AppliedLog applied) {
        return LargeEntryLock.holding(() -> {
            Batch batch = applied.batchAt(ofOne.last());
            return DueFollowUp.allIn(ofOne, batch, ElapsedTime.in(batch)).getFirst();
        });
    }

    private CompletableFuture<FollowUpMove> moveOf(DueFollowUp followUp) {
        if (followUp.hasManyNames() || !(findQuickly(followUp) instanceof Findings findings))
            return CompletableFuture.completedFuture(asCostly(followUp));
        made.add(findings);
        Caller caller = tools.callerWithin(LONGEST_POLL, charge);
        var polled = tools.crossCheck().poll(findings, step.waitlist, caller, null);
        return tools.workers()
                .deadlines()
                .limit(polled, caller.deadlineNanos(), Unavailable::timedOut)
                .handle((mayBeJudged, failure) -> {
                    if (failure != null) return asCostly(followUp);
                    return mayBeJudged ? new FollowUpMove.Judge(followUp, findings, () -> {}) : followUp.postponedBy(1);
                });
    }

    /** Null if they take too much time or memory. */
    private @Nullable Findings findQuickly(DueFollowUp followUp) {
        if (costly.holds(followUp.turn.position())) return null;
        var grant = new ChargedGrant(charge);
        try {
            grant.take(RequestSize.of(followUp.append));
            var findings = new Findings(followUp.append, _ -> {}, grant);
            return tools.env()
                    .until(
                            tools.env().nanoTime() + LONGEST_IN_LINE.toNanos(),
                            () -> findings.advance(new IndexHistory(view), step.rules(view)));
        } catch (OutOfTimeException | UnavailableException _) {
            if (grant.hasRefused()) lackedRoom = true;
            return null;
        }
    }

    private FollowUpMove asCostly(DueFollowUp followUp) {
        return costly.moveOf(followUp.asRange(), () -> followUp, logMillis);
    }

    boolean lackedRoom() {
        return lackedRoom;
    }

    void release() {
        made.forEach(step.waitlist::remove);
        charge.release();
    }
}
