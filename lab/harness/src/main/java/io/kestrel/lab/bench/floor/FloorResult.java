package io.kestrel.lab.bench.floor;

/** @param lastProposed the head of the chain that every node's log must end with */
public record FloorResult(
        double committedPerSecond,
        double eventsPerSecond,
        double bytesPerSecond,
        long unanswered,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        String lastProposed) {}
