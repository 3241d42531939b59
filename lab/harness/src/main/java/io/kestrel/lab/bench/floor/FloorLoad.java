package io.kestrel.lab.bench.floor;

import io.kestrel.consensus.Consensus;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.measure.RecentWaits;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.measure.WarmUp;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** On the leader: turns appends that arrive by the clock into batches, and times each until its batch is applied. */
final class FloorLoad {
    /** Encoding is the front door's work, so the appends are made beforehand and used over and over. */
    private static final int DISTINCT_APPENDS = 20_000;

    private static final int MOST_BATCHES_IN_FLIGHT = 8;
    private static final int MOST_APPENDS_IN_BATCH = 2_000;
    private static final long TICK_NANOS = 100_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private record Proposal(long[] intendedNanos, int events, int bytes) {}

    final Waits waits = new Waits();
    final RecentWaits recent = new RecentWaits();
    final LongAdder appends = new LongAdder();

    private final Consensus consensus;
    private final SplittableRandom random;
    private final List<EncodedAppend> stock = new ArrayList<>();
    private final Queue<Proposal> inFlight = new ConcurrentLinkedQueue<>();
    private final LongAdder measuredAppends = new LongAdder();
    private final LongAdder measuredEvents = new LongAdder();
    private final LongAdder measuredBytes = new LongAdder();
    private volatile long measureFromNanos;
    private volatile long endNanos;

    FloorLoad(Consensus consensus, long seed) {
        this.consensus = consensus;
        random = new SplittableRandom(seed);
        var payloads = new Payloads(seed, OnSalePlan.FULL_DATA_BYTES);
        for (int i = 0; i < DISTINCT_APPENDS; i++) {
            int show = random.nextInt(3_000);
            int fan = random.nextInt(4_000_000);
            List<Event> events = new ArrayList<>();
            for (int left = Mix.eventsInAppend(random); left > 0; left--) {
                List<String> tags = List.of("seat:" + show + "/" + random.nextInt(1_000), "fan:" + fan, "show:" + show);
                events.add(Event.of("SeatHeld", tags, payloads.next(random)));
            }
            stock.add(EncodedAppend.of(Keys.next(), events));
        }
    }

    /** Returns when the time is over and every batch has been applied, or has had its chance. */
    FloorResult run(double rate, Duration warmUp, Duration length) {
        long startNanos = System.nanoTime();
        measureFromNanos = startNanos + warmUp.toNanos();
        endNanos = measureFromNanos + length.toNanos();
        long deadline = endNanos + TIMEOUT.toNanos();
        long term = consensus.term();
        ChainHead tip = ChainHead.EMPTY;
        long[] intended = new long[MOST_APPENDS_IN_BATCH];
        long next = startNanos;
        long meantToMeasure = 0;
        while ((next - endNanos < 0 || !inFlight.isEmpty()) && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(TICK_NANOS);
            if (inFlight.size() >= MOST_BATCHES_IN_FLIGHT) continue;
            long now = System.nanoTime();
            List<EncodedAppend> due = new ArrayList<>();
            while (next - now <= 0 && next - endNanos < 0 && due.size() < MOST_APPENDS_IN_BATCH) {
                intended[due.size()] = next;
                due.add(stock.get(random.nextInt(stock.size())));
                if (next - measureFromNanos >= 0) meantToMeasure++;
                next += Math.round(random.nextExponential() * 1e9 / (rate * WarmUp.share(next - startNanos, warmUp)));
            }
            if (due.isEmpty()) continue;
            Batch batch = Batch.seal(tip, term, System.currentTimeMillis(), due);
            tip = batch.head();
            inFlight.add(new Proposal(Arrays.copyOf(intended, due.size()), batch.eventCount(), batch.bytes().length));
            consensus.propose(term, batch.bytes(), () -> {});
        }
        long neverProposed = Math.round(Math.max(0, endNanos - next) / 1e9 * rate);
        waits.neverAnswered(meantToMeasure - waits.count() + neverProposed);
        double seconds = length.toNanos() / 1e9;
        return new FloorResult(
                measuredAppends.sum() / seconds,
                measuredEvents.sum() / seconds,
                measuredBytes.sum() / seconds,
                waits.unanswered(),
                waits.percentileMs(50),
                waits.p99Ms(),
                waits.percentileMs(99.9),
                waits.percentileMs(100),
                tip.toString());
    }

    /** Batches are applied in the order proposed. If one is lost, the audit finds the chain broken. */
    void onApplied() {
        Proposal oldest = inFlight.peek();
        if (oldest == null) return;
        long now = System.nanoTime();
        for (long intended : oldest.intendedNanos) {
            recent.add(now - intended, 1);
            if (intended - measureFromNanos >= 0) waits.answered(now - intended);
        }
        appends.add(oldest.intendedNanos.length);
        if (now - measureFromNanos >= 0 && now - endNanos < 0) {
            measuredAppends.add(oldest.intendedNanos.length);
            measuredEvents.add(oldest.events);
            measuredBytes.add(oldest.bytes);
        }
        inFlight.remove();
    }
}
