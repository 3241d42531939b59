package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.sequencer.Findings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Resolves, on a thread of their own, the follow-ups that take long. Each is postponed until its findings are ready, so that it holds
 * up no cheap one. It lasts for one epoch. Thread-safe.
 */
final class CostlyFollowUps {
    private static final int MOST_HELD = 256;
    private static final int MOST_HELD_BYTES = 1 << 20;

    private static final long LOOK_AGAIN_MILLIS = 100;

    /** Those that find no room come back this far apart, so that any number of them cost the log little. */
    private static final long SPACING_MILLIS = 2;

    /** For the events that have come since its findings were ready. */
    private static final Duration LONGEST_CATCH_UP = Duration.ofMillis(20);

    private final Executor thread;
    private final Map<Long, CompletableFuture<Findings>> byPosition = new HashMap<>();
    private long heldBytes;
    private long lastSpacedMillis;
    private volatile boolean abandoned;

    CostlyFollowUps(Executor thread) {
        this.thread = thread;
    }

    synchronized boolean holds(DueFollowUp followUp) {
        return !byPosition.isEmpty() && byPosition.containsKey(followUp.turn.position());
    }

    /** Gives it its findings, or says for how long to postpone it. */
    synchronized void resolve(DueFollowUp followUp, IndexView view) {
        followUp.postponedMillis = LOOK_AGAIN_MILLIS;
        CompletableFuture<Findings> work = byPosition.get(followUp.turn.position());
        if (work == null) {
            if (byPosition.size() < MOST_HELD && heldBytes < MOST_HELD_BYTES)
                begin(followUp, new Findings(followUp.append), view);
            else spaceOut(followUp, view.end().chain().timestampMillis());
        } else if (work.isDone()) {
            byPosition.remove(followUp.turn.position(), work);
            heldBytes -= followUp.bytes;
            Findings findings = work.join();
            if (DueFollowUp.advanceWithin(LONGEST_CATCH_UP, findings, view)) followUp.findings = findings;
            else begin(followUp, findings, view);
        }
    }

    void abandon() {
        abandoned = true;
    }

    private void spaceOut(DueFollowUp followUp, long nowMillis) {
        lastSpacedMillis = Math.max(lastSpacedMillis + SPACING_MILLIS, nowMillis + LOOK_AGAIN_MILLIS);
        followUp.postponedMillis = lastSpacedMillis - nowMillis;
    }

    private void begin(DueFollowUp followUp, Findings findings, IndexView view) {
        heldBytes += followUp.bytes;
        byPosition.put(followUp.turn.position(), CompletableFuture.supplyAsync(() -> advance(findings, view), thread));
    }

    private Findings advance(Findings findings, IndexView view) {
        stopIfAbandoned();
        TimeLimit.until(
                System.nanoTime() + Long.MAX_VALUE / 2,
                this::stopIfAbandoned,
                () -> findings.advance(new IndexHistory(view), view.end().rules()));
        findings.prepare();
        return findings;
    }

    private void stopIfAbandoned() {
        if (abandoned) throw new OutOfTimeException();
    }
}
