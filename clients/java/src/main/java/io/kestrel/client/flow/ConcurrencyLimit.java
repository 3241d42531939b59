package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits a client's calls and decisions in flight, so that the excess of an overload stays in the client, where waiting and
 * refusing cost the cluster nothing. The limit grows while answers are prompt and shrinks while they queue.
 *
 * <p>The rest wait in order. A burst, and the backlog of an outage, stop growing and are served whole. A queue that keeps
 * growing because more is asked than the cluster has been serving is an overload: it is cut short, and new calls are refused
 * while it is full. One that grows because the cluster has slowed down is kept for as long as its callers have time.
 */
public final class ConcurrencyLimit {
    public static final Refused OVERLOADED =
            new Refused("the cluster is overloaded, so the call was not sent", Duration.ofMillis(100));

    /** Where it starts, and returns to when it is not used. From less, a crowd would wait for it to grow. */
    static final int INITIAL = 64;

    /** Slow answers do not push it below this, since they may be slow for another reason than load. */
    static final int LEAST = 32;

    /** How long answers may queue, and also how often the limit is reviewed. */
    static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long PERIOD_NANOS = 5 * TOLERATED_NANOS;
    /** After a node has told it to wait, the limit grows by an eighth at most for so many reviews. */
    private static final int CAUTIOUS_REVIEWS = 5;

    private static final int GROWING_PERIODS = 3;
    private static final int BEARABLE_PERIODS_OF_WORK = 4;

    /** Up to this share more than was served lately is the same demand, since arrivals are random. */
    private static final double SAME_DEMAND = 1.25;

    /** A new leader is slow until its code has been compiled. */
    private static final int PERIODS_OF_GRACE = 16;

    /** The task has ended, or goes on without a place. */
    final NotInlined<Task> onLeave = new NotInlined<>(this::leave);

    private final CrowdLines crowds;
    private final boolean shedsExcess;
    private final LongSupplier clock;
    private final FairQueue waiting = new FairQueue();
    private final Latency appends = new Latency();
    private final Latency reads = new Latency();
    private int limit = INITIAL;
    private int mostInFlight;

    /** Those in flight that have started since the last review. */
    private int startedLately;

    /** Tasks that were offered and have not ended, with a place or without. */
    int underWay;

    private int reviews;
    private int inFlight;

    /** In flight beside those, since they had no reason to wait. There are at most as many again. */
    private int passing;

    private long queueNanos;
    private long toldToWaitNanos;
    private int cautiousReviews;
    private long reviewedNanos;
    private long periodBeganNanos;
    private boolean starting;

    // The period so far, and those before it.
    private int served;
    private int mostServedLately;
    private int waitingBefore;
    private int growingPeriods;
    private long calmPeriods = PERIODS_OF_GRACE;
    private boolean overloaded;

    /** From a change of leader until the cluster has kept up again. */
    private boolean isRecovering;

    /** Calls a nanosecond, in the latest periods in which the cluster kept up. */
    private double demandMet;

    private long keptUpNanos;
    private long offeredSinceKeptUp;
    private volatile boolean full;
    private volatile boolean refusedLately;

    private volatile Refused refusal = OVERLOADED;
    /** Why the latest attempt failed, unless one of its kind has been answered since, or it was for an overload. */
    private @Nullable String obstacle;

    private boolean obstructsAppends;

    public ConcurrencyLimit(boolean shedsExcess, LongSupplier clock) {
        this.clock = clock;
        this.reviewedNanos = clock.getAsLong();
        this.periodBeganNanos = reviewedNanos;
        this.keptUpNanos = reviewedNanos;
        this.shedsExcess = shedsExcess;
        this.crowds = new CrowdLines(this, reviewedNanos);
    }

    /** Whether to refuse a new call. Any thread may ask, so that most calls of an overload cost the loop nothing. */
    public boolean refusesNewCall() {
        if (!full) return false;
        if (!refusedLately) refusedLately = true;
        return true;
    }

    /** For the calls that are not sent. A queue also forms behind full disks or a lost majority, and their callers should hear that. */
    public Refused refusal() {
        return refusal;
    }

    public void onAttemptFailed(boolean ofAnAppend, String reason) {
        obstructsAppends = ofAnAppend;
        noteObstacle(reason.contains("overloaded") ? null : reason);
    }

    private void noteObstacle(@Nullable String reason) {
        if (Objects.equals(reason, obstacle)) return;
        obstacle = reason;
        refusal = reason == null
                ? OVERLOADED
                : new Refused(
                        "the call was not sent, since earlier ones still wait: " + reason, OVERLOADED.retryAfter());
    }

    /** How much longer than at their quickest the latest answers took. */
    public long queueNanos() {
        return queueNanos;
    }

    /** How long the slower kind of call took on average before the last review, or negative if none was answered. */
    public long latencyNanos() {
        return Math.max(appends.meanNanos, reads.meanNanos);
    }

    public boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    public int underWay() {
        return underWay;
    }

    /** Starts the task now or in its turn, or gives it up. */
    public void offer(Task task) {
        task.limit = this;
        underWay++;
        offeredSinceKeptUp++;
        crowds.onOffer.accept(task);
    }

    /** The client has a call that is not offered here, and that no crowd should slow. */
    public void noteAnotherCall() {
        crowds.noteAnotherCall();
    }

    int limit() {
        return limit;
    }

    long nowNanos() {
        return clock.getAsLong();
    }

    void startOrQueue(Task task) {
        if (inFlight < limit && waiting.isEmpty()) {
            start(task);
            return;
        }
        if (mayPass(task)) {
            passing++;
            task.place = Task.Place.BESIDE_THE_LIMIT;
            task.start();
            return;
        }
        waiting.add(task, clock.getAsLong());
        noteIfFull();
    }

    /** A crowd that a node holds back keeps its places for long. And what only reads adds nothing to a backlog of appends. */
    private boolean mayPass(Task task) {
        return passing < limit
                && (waiting.holdsMostlyACrowd() || task.willProbablyOnlyRead())
                && waiting.sharesNoTagWith(task);
    }

    /** Not for a Conflict, which the leader may have held until its turn. */
    public void onAnswer(boolean toAppend, long tookNanos) {
        if (obstacle != null && toAppend == obstructsAppends) noteObstacle(null);
        boolean prompt = (toAppend ? appends : reads).add(tookNanos);
        // With no branch on the queue, for the reason that NotInlined gives.
        if (prompt && cautiousReviews == 0 && !isCongested()) limit += Math.min(1, waiting.size());
        crowds.onAnswer(prompt);
    }

    /** A node has refused an attempt. Its call will have waited this long, and by the time that it is answered, that is old news. */
    public void onToldToWait(long nanos) {
        if (nanos > TOLERATED_NANOS) toldToWaitNanos = Math.min(nanos, 2 * TOLERATED_NANOS);
    }

    /** It is no excuse if the cluster was overloaded just before, or a rise in demand was leading to that. */
    public void onNewLeader() {
        if (growingPeriods > 1 && hasDemandRisen()) return;
        if (calmPeriods < PERIODS_OF_GRACE / 2) return;
        growingPeriods = -PERIODS_OF_GRACE;
        isRecovering = true;
    }

    /** By the clock, since a loop that is overloaded itself ticks late. */
    public boolean reviewIfDue() {
        long nowNanos = clock.getAsLong();
        if (nowNanos - reviewedNanos < TOLERATED_NANOS) return false;
        reviewedNanos = nowNanos;
        long meanNanos = Math.max(appends.takeMeanQueueNanos(), reads.takeMeanQueueNanos());
        if (toldToWaitNanos > 0) meanNanos = Math.max(meanNanos, toldToWaitNanos);
        cautiousReviews = toldToWaitNanos > 0 ? CAUTIOUS_REVIEWS : Math.max(0, cautiousReviews - 1);
        toldToWaitNanos = 0;
        if (meanNanos >= 0 || inFlight == 0) queueNanos = Math.max(0, meanNanos);
        // Silence is an outage, or every place is taken by a loser that waits for its turn. Neither is congestion.
        else if (!overloaded) queueNanos -= queueNanos / 8;

        if (meanNanos > TOLERATED_NANOS) {
            limit = Math.max(LEAST, Math.min(limit, inFlight) / 4 * 3);
            if (limit == LEAST) {
                appends.doubtTheQuickest();
                reads.doubtTheQuickest();
            }
        } else if (!waiting.isEmpty()) {
            // Those that have had their places since the last review wait for something else than a queue.
            int stuck = inFlight - startedLately;
            int more = isCongested() ? 0 : overloaded ? stuck : Math.max(inFlight / 2, 3 * stuck);
            limit = Math.max(limit, inFlight + 1 + (cautiousReviews > 0 ? Math.min(more, inFlight / 8) : more));
        } else {
            limit = Math.min(limit, Math.max(Math.max(INITIAL, 2 * mostInFlight), limit / 4 * 3));
        }
        mostInFlight = inFlight;
        startedLately = 0;
        reviews++;
        waiting.forgetServedTags();
        if (shedsExcess && nowNanos - periodBeganNanos >= PERIOD_NANOS) watchForOverload();
        startWaiting();
        crowds.onReview.accept(nowNanos);
        return true;
    }

    private void leave(Task task) {
        Task.Place place = task.place;
        task.place = Task.Place.NONE;
        if (place == Task.Place.WITHIN_THE_LIMIT) onReleased(task);
        else if (place == Task.Place.BESIDE_THE_LIMIT) passing--;
        crowds.leave(task);
    }

    private void onReleased(Task task) {
        if (task.startedAfterReview == reviews) startedLately--;
        inFlight--;
        served++;
        if (!waiting.isEmpty()) startWaiting();
    }

    private boolean isCongested() {
        return queueNanos > TOLERATED_NANOS;
    }

    private void watchForOverload() {
        boolean grew = served > 0 && waiting.size() > waitingBefore;
        growingPeriods = grew || growingPeriods < 0 ? growingPeriods + 1 : 0;
        // Measured by what is served while the cluster stumbles, the shortest queue would look endless.
        mostServedLately = Math.max(served, mostServedLately - mostServedLately / PERIODS_OF_GRACE - 1);
        if (waiting.isEmpty() && 2 * underWay <= served) onKeptUp();
        boolean tooLong = growingPeriods >= GROWING_PERIODS
                && waiting.size() > BEARABLE_PERIODS_OF_WORK * mostServedLately
                && (hasDemandRisen() || hasWaitedTooLong(waiting.element()));
        overloaded = tooLong || refusedLately;
        calmPeriods = overloaded ? 0 : calmPeriods + 1;
        refusedLately = false;
        // Serving the oldest would keep every later call waiting for seconds after the load has eased.
        while (overloaded && waiting.size() > limit) waiting.remove().task().giveUp(refusal);
        waitingBefore = waiting.size();
        served = 0;
        periodBeganNanos = reviewedNanos;
    }

    private void onKeptUp() {
        demandMet = Math.max(
                (double) served / (reviewedNanos - periodBeganNanos), demandMet - demandMet / PERIODS_OF_GRACE);
        keptUpNanos = reviewedNanos;
        offeredSinceKeptUp = 0;
        isRecovering = false;
    }

    /** By the clock, and since the backlog began. If this process is starved too, periods are long and calls come in bunches. */
    private boolean hasDemandRisen() {
        return offeredSinceKeptUp > SAME_DEMAND * demandMet * (reviewedNanos - keptUpNanos);
    }

    /** A third of its time, or three quarters behind the backlog of an outage, which may have taken a third by itself. */
    private boolean hasWaitedTooLong(FairQueue.Waiting next) {
        long waitedNanos = reviewedNanos - next.sinceNanos();
        long leftNanos = next.task().deadlineNanos - reviewedNanos;
        return isRecovering ? waitedNanos / 3 > leftNanos : 2 * waitedNanos > leftNanos;
    }

    private void startWaiting() {
        // A task may end as it starts, which leads back here.
        if (starting) return;
        starting = true;
        try {
            while (inFlight < limit && !waiting.isEmpty()) {
                FairQueue.Waiting next = waiting.remove();
                if (next.task().isDone() || isTooLate(next)) next.task().giveUp(refusal);
                else start(next.task());
            }
        } finally {
            starting = false;
        }
        noteIfFull();
    }

    /** Sent with its time nearly up, it would cost the cluster as much as any other, and end as Unknown. */
    private boolean isTooLate(FairQueue.Waiting next) {
        long nowNanos = clock.getAsLong();
        long leftNanos = next.task().deadlineNanos - nowNanos;
        return leftNanos < nowNanos - next.sinceNanos() && leftNanos < 3 * queueNanos + TOLERATED_NANOS;
    }

    private void start(Task task) {
        mostInFlight = Math.max(mostInFlight, ++inFlight);
        startedLately++;
        task.startedAfterReview = reviews;
        task.place = Task.Place.WITHIN_THE_LIMIT;
        task.start();
    }

    private void noteIfFull() {
        boolean fullNow = overloaded && waiting.size() >= limit;
        if (full != fullNow) full = fullNow;
    }
}
