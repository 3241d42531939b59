package io.kestrel.node.delay.previous;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter's {@link Outages}, from its notes, its own {@link TimeLeaps} and the other voters' answers. Thread-safe, by its own monitor. */
public final class OutageWatch {
    private static final Logger LOG = LoggerFactory.getLogger(OutageWatch.class);

    /** Twice the time between a voter's notes. */
    private static final long SHORTEST_OUTAGE_MILLIS = 30_000;

    private final LongSupplier loggedMillis;
    private final LongSupplier votersMillis;
    private final TimeLeaps leaps = new TimeLeaps();
    private volatile Outages outages = Outages.NONE;
    private volatile boolean knowsAll;

    /** The latest time up to which another voter's machine is known to have been up. */
    private long measuredElsewhereUntil;

    /** The log's time when this process began. */
    private long foundMillis;

    /** @param loggedMillis the log's newest timestamp */
    public OutageWatch(LongSupplier loggedMillis, LongSupplier votersMillis) {
        this.loggedMillis = loggedMillis;
        this.votersMillis = votersMillis;
    }

    public synchronized void onStart(long storedMillis) {
        foundMillis = storedMillis;
    }

    /** Null until it is known whether this process began after one. */
    public @Nullable Outages all() {
        return knowsAll ? soFar() : null;
    }

    /** Just after a start, one may still be missing. */
    public Outages soFar() {
        if (knowsAll) lookForALeap();
        return outages;
    }

    /** Reads no clock. */
    public Outages noted() {
        return outages;
    }

    public boolean knowsAll() {
        return knowsAll;
    }

    public synchronized void add(Outages more) {
        outages = outages.and(more);
    }

    public synchronized void onMeasuredElsewhere(long untilMillis) {
        measuredElsewhereUntil = Math.max(measuredElsewhereUntil, untilMillis);
    }

    /**
     * Once a majority has answered, since any has a voter that was up when the cluster last ran.
     *
     * @param measuredHereUntil zero if this voter has neither a note nor a log
     */
    public synchronized void onMajorityHeard(long measuredHereUntil) {
        if (knowsAll) return;
        long nowMillis = votersMillis.getAsLong();
        long until = Math.max(measuredHereUntil, measuredElsewhereUntil);
        // If only the log says when the cluster last ran, it has been restored or imported, and no gap is too short.
        if (until != 0 && until < nowMillis - (until == foundMillis ? 0 : SHORTEST_OUTAGE_MILLIS)) {
            LOG.info(
                    "No voter measured the last {} s, so they do not count towards delays.",
                    (nowMillis - until) / 1000);
            add(Outages.of(until, nowMillis));
        }
        knowsAll = true;
    }

    /** For clocks that have been corrected, too. */
    public synchronized void review() {
        lookForALeap();
        outages = outages.until(Math.max(votersMillis.getAsLong(), loggedMillis.getAsLong()));
    }

    public synchronized void lookForALeap() {
        Outages leap = leaps.since(loggedMillis.getAsLong(), votersMillis.getAsLong(), monotonicMillis());
        if (!leap.equals(Outages.NONE)) add(leap);
    }

    /** The clocks have shown this time, or would have by now. */
    public synchronized void recall(long millis) {
        leaps.recall(millis, monotonicMillis());
    }

    /** See {@link TimeLeaps#beforeAStepBack}. */
    public synchronized long beforeAStepBack() {
        return leaps.beforeAStepBack(loggedMillis.getAsLong(), votersMillis.getAsLong(), monotonicMillis());
    }

    private static long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
