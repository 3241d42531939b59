package io.kestrel.node;

import io.kestrel.node.api.Caller;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.LocalState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far a node that is not ready has come, and how long the rest will take. It learns that from being asked, so it
 * costs nothing while nobody looks.
 */
final class CatchUpGauge {
    private static final Duration BETWEEN_SAMPLES = Duration.ofSeconds(1);
    /** The index advances in spurts, so speeds are taken over this many samples. */
    private static final int SAMPLES_KEPT = 10;

    /** @param secondsLeft null unless the node is gaining on the log's head */
    record Progress(
            long reached,
            long goal,
            long eventsPerSecond,
            @Nullable Long secondsLeft) {
        Map<String, Object> details() {
            Map<String, Object> details = new LinkedHashMap<>();
            details.put("reached", reached);
            details.put("goal", goal);
            details.put("eventsPerSecond", eventsPerSecond);
            if (secondsLeft != null) details.put("secondsLeft", secondsLeft);
            return details;
        }

        String describe() {
            return String.format(
                    Locale.ROOT,
                    "It has indexed %,d of %,d events, at %,d a second%s.",
                    reached,
                    goal,
                    eventsPerSecond,
                    secondsLeft == null ? "" : ", and needs about " + secondsLeft + " s more");
        }
    }

    private record Sample(long atNanos, long reached, long goal) {}

    private final LongSupplier reached;
    private final Supplier<CompletableFuture<Long>> leadersHead;
    private final LongSupplier nanoClock;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long nextSampleNanos;

    CatchUpGauge(LongSupplier reached, Supplier<CompletableFuture<Long>> leadersHead, LongSupplier nanoClock) {
        this.reached = reached;
        this.leadersHead = leadersHead;
        this.nanoClock = nanoClock;
        nextSampleNanos = nanoClock.getAsLong();
    }

    static CatchUpGauge of(LocalState state, ReadIndex readIndex) {
        return new CatchUpGauge(
                state.indexer()::reached,
                () -> readIndex.get(Caller.within(0, BETWEEN_SAMPLES)).thenApply(FreshHead::position),
                System::nanoTime);
    }

    /** Null until the leader has twice said where the log ends. Never blocks. */
    @Nullable
    Progress progress() {
        if (isSampleDue()) leadersHead.get().thenAccept(this::addSample);
        return fromSamples();
    }

    private synchronized boolean isSampleDue() {
        long now = nanoClock.getAsLong();
        if (now - nextSampleNanos < 0) return false;
        nextSampleNanos = now + BETWEEN_SAMPLES.toNanos();
        return true;
    }

    private synchronized void addSample(long goal) {
        var sample = new Sample(nanoClock.getAsLong(), reached.getAsLong(), goal);
        // The index has been thrown away since, so the earlier samples are of another climb.
        if (!samples.isEmpty() && sample.reached < samples.getLast().reached) samples.clear();
        samples.add(sample);
        if (samples.size() > SAMPLES_KEPT) samples.removeFirst();
    }

    private synchronized @Nullable Progress fromSamples() {
        long oldest = nanoClock.getAsLong() - 2 * SAMPLES_KEPT * BETWEEN_SAMPLES.toNanos();
        samples.removeIf(sample -> sample.atNanos - oldest < 0);
        if (samples.size() < 2) return null;
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        double seconds = (last.atNanos - first.atNanos) / 1e9;
        double speed = (last.reached - first.reached) / seconds;
        double gain = speed - (last.goal - first.goal) / seconds;
        Long secondsLeft = gain > 0 ? (Long) Math.round(Math.max(0, last.goal - last.reached) / gain) : null;
        return new Progress(last.reached, last.goal, Math.round(speed), secondsLeft);
    }
}
