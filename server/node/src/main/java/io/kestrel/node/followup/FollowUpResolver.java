package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.node.admission.MemoryAccount;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Finds what is due in one epoch, reads it from the log, resolves it as the leader does any append, and offers it to the serial step.
 *
 * <p>It takes only what is due by the time of the index's head. Whatever is sequenced after that head is due later, so no
 * follow-up can turn up behind the ones that have been offered.
 */
final class FollowUpResolver {
    /** One page is resolved while the one before it ends. More would only go stale. */
    private static final int PAGE_FOLLOW_UPS = 1024;

    private static final int PAGE_BYTES = 512 << 10;

    /** Batches of no events move the log's time by a millisecond each, so they must come less often than that. */
    private static final long SHORTEST_REST_MILLIS = 4;

    private static final long AWAIT_STEP_MILLIS = 1;

    final FollowUpStep step;
    private final FollowUpTools tools;
    private final MemoryAccount.Share memory;
    private final Executor pool;
    private final CostlyFollowUps costly;

    /** All ranges through here have been offered. */
    private FollowUpTurn passed;

    private final Queue<Offered> unended = new ArrayDeque<>();

    /** Fewer while their balances do not fit. */
    private int pageFollowUps = PAGE_FOLLOW_UPS;

    private record Offered(FollowUpPage page, FollowUpTurn end) {}

    FollowUpResolver(FollowUpStep loaded, FollowUpTools tools, Executor pool) {
        this.step = loaded;
        this.tools = tools;
        this.memory = tools.memory().newGroup(false).newShare();
        this.pool = pool;
        this.costly = new CostlyFollowUps(tools, loaded);
        this.passed = loaded.totals().cursor();
    }

    /** Returns the milliseconds until there may be more to do. If it throws, nothing is lost, and it may be called again. */
    long offerNextPage(IndexView view, long logMillis) {
        while (unended.peek() instanceof Offered oldest && step.hasEnded(oldest.end))
            unended.remove().page.release();
        if (unended.size() > 1) return AWAIT_STEP_MILLIS;

        List<DueRange> page = pageOf(DueRange.between(passed, logMillis, view, PAGE_FOLLOW_UPS / 4));
        if (page.isEmpty()) return awaitNext(view, logMillis, step.clock.reachedByNow());

        offer(page, view, logMillis);
        return passed.dueMillis() < logMillis - SHORTEST_REST_MILLIS ? 0 : SHORTEST_REST_MILLIS;
    }

    private void offer(List<DueRange> ranges, IndexView view, long logMillis) {
        var page = new FollowUpPage(tools, step, costly, view, logMillis, memory.open());
        Map<DueRange, List<FollowUpMove>> moves;
        try {
            moves = page.resolve(ranges, pool);
        } catch (RuntimeException failure) {
            page.release();
            throw failure;
        }
        for (DueRange range : ranges) step.offer(range, Objects.requireNonNull(moves.get(range)));
        passed = ranges.getLast().turn();
        unended.add(new Offered(page, passed));
        pageFollowUps = Math.clamp(
                page.lackedRoom() ? pageFollowUps / 4 : pageFollowUps + pageFollowUps / 4 + 1, 1, PAGE_FOLLOW_UPS);
    }

    boolean hasOneTooLarge() {
        return costly.hasOneTooLarge();
    }

    /** For any thread. */
    List<String> warnings() {
        return costly.warnings();
    }

    void abandon() {
        costly.abandon();
        unended.forEach(offered -> offered.page.release());
    }

    private long awaitNext(IndexView view, long logMillis, long nowMillis) {
        passed = new FollowUpTurn(logMillis + 1, 0);
        if (!(DueRange.firstAfter(passed, view) instanceof DueRange next)) return Long.MAX_VALUE;
        if (next.dueMillis() <= nowMillis) step.wantTime(next.dueMillis());
        return Math.max(SHORTEST_REST_MILLIS, next.dueMillis() - nowMillis);
    }

    private List<DueRange> pageOf(List<DueRange> due) {
        int size = 0;
        for (long count = 0, bytes = 0; size < due.size() && count < pageFollowUps && bytes < PAGE_BYTES; size++) {
            count += due.get(size).count();
            bytes += due.get(size).bytes();
        }
        return due.subList(0, size);
    }
}
