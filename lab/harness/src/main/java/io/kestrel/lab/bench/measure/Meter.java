package io.kestrel.lab.bench.measure;

import io.kestrel.lab.bench.measure.Timeline.Chart;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Times every call of a load, and files it under its {@link Phase}. One thread steps through the phases; any thread
 * makes calls.
 */
public final class Meter {
    private static final int REASONS_KEPT = 10;
    private static final long SECOND_NANOS = 1_000_000_000;

    private final ProcessUse processes;
    private final int mostInFlight;
    private final AtomicInteger inFlight = new AtomicInteger();
    private final Map<String, LongAdder> failures = new ConcurrentHashMap<>();
    private final LongAdder commits = new LongAdder();
    private final LongAdder events = new LongAdder();
    private final LongAdder refusals = new LongAdder();
    private final LongAdder unanswered = new LongAdder();
    private final RecentWaits recentBystanders = new RecentWaits();
    private final RecentWaits recentCrowd = new RecentWaits();
    private final RecentWaits[] recentByAudience = {recentBystanders, recentBystanders, recentCrowd};
    private final RecentWaits recentLag = new RecentWaits();
    private final RecentWaits recentLateness = new RecentWaits();

    private record Rush(long fromNanos, long untilNanos) {}

    private volatile Rush rush = new Rush(System.nanoTime(), System.nanoTime() - 1_000_000_000);
    private volatile Phase current;
    private volatile List<Phase> currentAndPrevious;

    /** @param mostInFlight beyond this many open calls, new ones go unanswered rather than exhaust the memory */
    public Meter(Timeline timeline, ProcessUse processes, int mostInFlight) {
        this.processes = processes;
        this.mostInFlight = mostInFlight;
        current = new Phase(processes);
        currentAndPrevious = Arrays.asList(current, current);
        timeline.rate(Chart.RATE, "committed", commits::sum);
        timeline.rate(Chart.RATE, "events", events::sum);
        timeline.rate(Chart.RATE, "refusals", refusals::sum);
        timeline.rate(Chart.RATE, "unanswered", unanswered::sum);
        timeline.gauge(Chart.WAIT, "buyers", recentBystanders::takeP99Ms);
        timeline.gauge(Chart.WAIT, "crowd", recentCrowd::takeP99Ms);
        timeline.gauge(Chart.WAIT, "subscribers", recentLag::takeP99Ms);
        timeline.gauge(Chart.WAIT, "driver late", recentLateness::takeP99Ms);
    }

    /** Ends the current phase, returns it, and begins the next. Its waits are whole after {@link #awaitAnswers}. */
    public Phase endPhase() {
        Phase ended = current;
        var next = new Phase(processes);
        currentAndPrevious = Arrays.asList(next, ended);
        current = next;
        ended.end(next.startNanos);
        return ended;
    }

    /** A phase that lasts as long as {@code course} runs. */
    public Phase measure(Runnable course) {
        endPhase();
        course.run();
        return endPhase();
    }

    /** The same, and asks every process before and after for its metrics. None may be restarted meanwhile. */
    public Phase measureCosts(Runnable course) {
        Map<String, Map<String, Double>> before = processes.metrics();
        long committedBefore = committed();
        Phase phase = measure(course);
        Map<String, Map<String, Double>> after = processes.metrics();
        phase.commitsOfAllocations.add(committed() - committedBefore);
        phase.nodeTimes = NodeTimes.between(before, after);
        phase.allocatedBytes = phase.nodeTimes.allocatedBytes();
        return phase;
    }

    /** Other fans' holds that are meant to begin in this time are also timed as {@link Phase#bystandersInRush}. */
    public void rush(long fromNanos, long untilNanos) {
        rush = new Rush(fromNanos, untilNanos);
    }

    /** Waits for the calls of one phase, and counts those still open after {@code timeout} as unanswered. */
    public void awaitAnswers(Phase phase, Duration timeout) {
        Pacer.await(() -> phase.open.sum() <= 0, timeout);
        phase.otherBystanders.neverAnswered(Math.max(0, phase.open.sumThenReset()));
    }

    /** Whether every call ended within {@code timeout}. */
    public boolean awaitIdle(Duration timeout) {
        return Pacer.await(() -> inFlight.get() == 0, timeout);
    }

    public int inFlight() {
        return inFlight.get();
    }

    /** In all phases together. */
    public long committed() {
        return commits.sum();
    }

    /** In all phases together. */
    public long unanswered() {
        return unanswered.sum();
    }

    /** Why calls went unanswered, and how many for each reason, in all phases together. */
    public Map<String, Long> failures() {
        Map<String, Long> counts = new TreeMap<>();
        failures.forEach((reason, count) -> counts.put(reason, count.sum()));
        return counts;
    }

    /** Takes in another machine's {@link #failures}. */
    public void addFailures(Map<String, Long> others) {
        others.forEach((reason, calls) ->
                failures.computeIfAbsent(reason, _ -> new LongAdder()).add(calls));
    }

    /** Null if too many calls are open. This one then counts as unanswered, and must not be made. */
    public @Nullable Call begin(long intendedNanos) {
        return begin(intendedNanos, Audience.BYSTANDER.ordinal());
    }

    /** Like {@link #begin}, for a call that takes seats. During a {@link #rush}, a bystander's counts as one in it. */
    public @Nullable Call beginHold(long intendedNanos, Audience audience) {
        Rush now = rush;
        int inRush = (int) (~((intendedNanos - now.fromNanos) | (now.untilNanos - intendedNanos)) >>> 63);
        return begin(intendedNanos, Math.max(audience.ordinal(), inRush * Audience.BYSTANDER_IN_RUSH.ordinal()));
    }

    private @Nullable Call begin(long intendedNanos, int audience) {
        var call = new Call(phaseAt(intendedNanos), intendedNanos, audience);
        long lateNanos = System.nanoTime() - intendedNanos;
        call.phase.lateness.answered(lateNanos);
        recentLateness.add(lateNanos, 1);
        call.phase.open.increment();
        if (inFlight.incrementAndGet() <= mostInFlight) return call;
        call.unanswered("not sent, because " + mostInFlight + " calls were waiting already");
        return null;
    }

    /** Counts for the phase in which the events were written, so a subscriber cannot hide by lagging past its end. */
    public void delivered(long lagNanos, int eventCount) {
        phaseAt(System.nanoTime() - lagNanos).subscriberLag.answered(lagNanos, eventCount);
        recentLag.add(lagNanos, eventCount);
    }

    /** With no branch, for the reason that {@link Audience} gives. */
    private Phase phaseAt(long nanos) {
        List<Phase> both = currentAndPrevious;
        return both.get((int) ((nanos - both.get(0).startNanos) >>> 63));
    }

    /** One purchase or other call, with all its retries. It ends in exactly one of three ways. */
    public final class Call {
        private final Phase phase;
        private final long intendedNanos;
        private final Phase.Sink sink;
        private final RecentWaits recent;

        private Call(Phase phase, long intendedNanos, int audience) {
            this.phase = phase;
            this.intendedNanos = intendedNanos;
            sink = phase.sinks[audience];
            recent = recentByAudience[audience];
        }

        public void committed(Step step, int eventCount, int conflicts) {
            long now = System.nanoTime();
            Phase acknowledgedIn = current;
            acknowledgedIn.gaps.committed(now);
            Objects.requireNonNull(acknowledgedIn.commitsByKind.get(step)).increment();
            acknowledgedIn.events.add(eventCount);
            // With no branch, for the reason that Audience gives.
            acknowledgedIn.committedInFirstSecond.add((now - acknowledgedIn.startNanos - SECOND_NANOS) >>> 63);
            acknowledgedIn.attempts.add(conflicts + 1L);
            commits.increment();
            events.add(eventCount);
            answered(sink.commits(), now);
        }

        /** A rule said no, which is a final answer too. */
        public void declined(int conflicts) {
            Phase answeredIn = current;
            answeredIn.declined.increment();
            answeredIn.attempts.add(conflicts);
            refusals.increment();
            answered(sink.refusals(), System.nanoTime());
        }

        /** Nothing was appended, and the caller knows when to try again. That is still no final answer. */
        public void refusedWithRetryTime(String reason) {
            phase.refusedWithRetryTime.increment();
            unanswered(reason);
        }

        public void unanswered(String reason) {
            sink.commits().neverAnswered(1);
            if (!sink.refusals().equals(sink.commits())) sink.refusals().neverAnswered(1);
            sink.overTime().neverAnswered(intendedNanos);
            boolean kept = failures.size() < REASONS_KEPT || failures.containsKey(reason);
            failures.computeIfAbsent(kept ? reason : "other reasons", first -> new LongAdder())
                    .increment();
            unanswered.increment();
            end();
        }

        private void answered(Waits group, long nowNanos) {
            long waitNanos = nowNanos - intendedNanos;
            group.answered(waitNanos);
            sink.overTime().answered(intendedNanos, waitNanos);
            recent.add(waitNanos, 1);
            end();
        }

        private void end() {
            phase.open.decrement();
            inFlight.decrementAndGet();
        }
    }
}
