package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.sequencer.Findings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Finds what is due in one epoch, reads it from the log, resolves it as the leader does any append, and offers it to the serial step.
 *
 * <p>It takes only what is due by the timestamp of the index's head. Whatever is sequenced after that head is due later, so no
 * follow-up can turn up behind the ones that have been offered.
 */
final class FollowUpResolver {
    /** One page is resolved while the one before it ends. More would only go stale. */
    private static final int PAGE_FOLLOW_UPS = 1024;

    private static final int PAGE_BYTES = 512 << 10;

    /** Of walking through postings. A few reads of the disk do not end it. */
    private static final Duration LONGEST_IN_LINE = Duration.ofMillis(2);

    /** Batches of no events move the log's time by a millisecond each, so they must come less often than that. */
    private static final long SHORTEST_REST_MILLIS = 4;

    private static final long AWAIT_STEP_MILLIS = 1;

    final FollowUpStep step;
    private final AppliedLog applied;
    private final Executor pool;
    private final CostlyFollowUps costly;

    /** All ranges through here have been offered. */
    private FollowUpTurn passed;

    private FollowUpTurn endOfLastPage = FollowUpTurn.BEFORE_ALL;
    private FollowUpTurn endOfPageBefore = FollowUpTurn.BEFORE_ALL;

    FollowUpResolver(FollowUpStep loaded, AppliedLog applied, Executor pool, Executor costlyThread) {
        this.step = loaded;
        this.applied = applied;
        this.pool = pool;
        this.costly = new CostlyFollowUps(costlyThread);
        this.passed = loaded.totals().cursor();
    }

    /** Returns the milliseconds until there may be more to do. If it throws, nothing is lost, and it may be called again. */
    long offerNextPage(IndexView view, LongSupplier clock) {

        if (!step.hasEnded(endOfPageBefore)) return AWAIT_STEP_MILLIS;

        long logMillis = view.end().chain().timestampMillis();
        List<DueRange> page = pageOf(DueRange.between(passed, logMillis, view, PAGE_FOLLOW_UPS / 4));
        if (page.isEmpty()) return awaitNext(view, logMillis, clock.getAsLong());

        Map<DueRange, CompletableFuture<List<DueFollowUp>>> resolved = resolveAll(page, view);
        CompletableFuture.allOf(resolved.values().toArray(CompletableFuture<?>[]::new))
                .join();
        for (DueRange range : page)
            step.offer(range, Objects.requireNonNull(resolved.get(range)).join());
        passed = page.getLast().turn();
        // A large one is not joined in memory by another.
        endOfPageBefore = page.getLast().bytes() > PAGE_BYTES ? passed : endOfLastPage;
        endOfLastPage = passed;
        return passed.dueMillis() < logMillis - SHORTEST_REST_MILLIS ? 0 : SHORTEST_REST_MILLIS;
    }

    void abandon() {
        costly.abandon();
    }

    private long awaitNext(IndexView view, long logMillis, long nowMillis) {
        passed = new FollowUpTurn(logMillis + 1, 0);
        if (!(DueRange.firstAfter(passed, view) instanceof DueRange next)) return Long.MAX_VALUE;
        if (next.dueMillis() <= nowMillis) step.wantTime(next.dueMillis());
        return Math.max(SHORTEST_REST_MILLIS, next.dueMillis() - nowMillis);
    }

    private static List<DueRange> pageOf(List<DueRange> due) {
        int size = 0;
        for (long count = 0, bytes = 0; size < due.size() && count < PAGE_FOLLOW_UPS && bytes < PAGE_BYTES; size++) {
            count += due.get(size).count();
            bytes += due.get(size).bytes();
        }
        return due.subList(0, size);
    }

    /** In the order of the log, so that each batch is read once. */
    private Map<DueRange, CompletableFuture<List<DueFollowUp>>> resolveAll(List<DueRange> page, IndexView view) {
        Map<DueRange, CompletableFuture<List<DueFollowUp>>> resolved = new HashMap<>();
        Batch batch = null;
        for (DueRange range :
                page.stream().sorted(Comparator.comparingLong(DueRange::last)).toList()) {
            if (batch == null || batch.lastPosition() < range.last()) batch = applied.batchAt(range.last());
            List<DueFollowUp> followUps = DueFollowUp.allIn(range, batch);
            resolved.put(range, CompletableFuture.supplyAsync(() -> resolve(followUps, view), pool));
        }
        return resolved;
    }

    private List<DueFollowUp> resolve(List<DueFollowUp> followUps, IndexView view) {
        for (DueFollowUp followUp : followUps) {
            var findings = new Findings(followUp.append);
            if (!followUp.hasManyNames()
                    && !costly.holds(followUp)
                    && DueFollowUp.advanceWithin(LONGEST_IN_LINE, findings, view)) followUp.findings = findings;
            else costly.resolve(followUp, view);
        }
        return followUps;
    }
}
