package io.kestrel.lab.bench.storm;

import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Position;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** What became of a crowd. Buyers are numbered in the order of their arrival. */
final class Tally {
    private final int buyers;
    private final LongAdder declined = new LongAdder();
    private final LongAdder conflicts = new LongAdder();
    private final LongAdder conflictsOfWinners = new LongAdder();
    private final Map<Position, Integer> winners = new ConcurrentSkipListMap<>();
    private final AtomicInteger waiting;
    private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
    private long openingNanos;

    Tally(int buyers) {
        this.buyers = buyers;
        this.waiting = new AtomicInteger(buyers);
    }

    void open(long nowNanos) {
        openingNanos = nowNanos;
    }

    void add(int buyer, Outcome<?> outcome) {
        conflicts.add(outcome.conflicts());
        if (outcome instanceof Outcome.Declined) declined.increment();
        if (outcome instanceof Outcome.Accepted<?> sale) {
            winners.put(sale.committed().first(), buyer);
            conflictsOfWinners.add(outcome.conflicts());
        }
    }

    void leave() {
        if (waiting.decrementAndGet() == 0) endNanos.complete(System.nanoTime());
    }

    void awaitEveryone() {
        endNanos.join();
    }

    long sold() {
        return winners.size();
    }

    long unanswered() {
        return buyers - sold() - declined.sum();
    }

    /** Counted for each buyer, so a group that loses counts once for every member. */
    long conflicts() {
        return conflicts.sum();
    }

    double attemptsPerSale() {
        return (double) (sold() + conflictsOfWinners.sum()) / sold();
    }

    double allAnsweredSeconds() {
        return unanswered() > 0 ? Double.POSITIVE_INFINITY : (endNanos.join() - openingNanos) / 1e9;
    }

    /**
     * Of all pairs of buyers of whom at least one bought, the share in which the earlier arrival was served first. It is 1
     * for a perfect queue and one half for a lottery.
     */
    double servedInOrder() {
        BitSet served = new BitSet(buyers);
        long pairs = 0;
        long overtaken = 0;
        int stillWaiting = buyers;
        for (int winner : winners.values()) {
            served.set(winner);
            pairs += --stillWaiting;
            overtaken += winner - served.get(0, winner).cardinality();
        }
        return 1 - (double) overtaken / pairs;
    }
}
