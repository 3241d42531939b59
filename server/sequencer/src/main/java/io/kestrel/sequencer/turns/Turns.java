package io.kestrel.sequencer.turns;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the rivals for a hot tag try one at a time, in order.
 *
 * <p>Under a plain condition one rival wins each round, however many try, and a client retries when it hears that it
 * lost. So the moment of that answer is the store's handle on any client. Losers are answered at once until one comes
 * back and loses again. That is the evidence of a storm, and from then on its contest has a {@link Line}.
 *
 * @param <T> a held answer
 */
public final class Turns<T> {
    private static final int MOST_LINES = 1024;

    private final int mostWaiting;
    private final Consumer<T> release;
    private final Map<Contest, Line<T>> lines = new LinkedHashMap<>();
    private final PriorityQueue<Waiter<T>> byDeadline =
            new PriorityQueue<>((a, b) -> Long.signum(a.answerByNanos - b.answerByNanos));
    private final RecentLosers recentLosers;
    private long arrivals;
    private long nowNanos;
    private int waiting;

    /** With {@code mostWaiting} answers held, further losers are answered at once. */
    public Turns(int mostWaiting, Consumer<T> release) {
        this.mostWaiting = mostWaiting;
        this.release = release;
        this.recentLosers = new RecentLosers(mostWaiting);
    }

    /** The contests that have a line. An append in one of them should go through {@link #onAttempt}. */
    public Set<Contest> hot() {
        return lines.keySet();
    }

    /** Lets it proceed, now or at the end of the round. Tell {@link #onJudged} or {@link #onLoss} what became of it. */
    public void onAttempt(Attempt attempt, long now) {
        nowNanos = now;
        Line<T> line = lines.get(attempt.contest);
        if (line == null) {
            attempt.proceed.run();
            return;
        }
        attempt.retries = recentLosers.take(attempt.contest, attempt.sender, now);
        line.onAttempt(attempt, now);
        line.advance(now);
    }

    /** Another append must be judged after this attempt, and may have nothing to do with its crowd. */
    public void onAwaited(Attempt attempt, long now) {
        nowNanos = now;
        if (lines.get(attempt.contest) instanceof Line<T> line) line.stopDeferring(attempt, now);
    }

    /** Only the first word about an attempt counts. */
    public void onJudged(Attempt attempt, boolean won, long now) {
        nowNanos = now;
        Line<?> line = attempt.line;
        attempt.line = null;
        if (line == null) return;
        line.onJudged(attempt, won, now);
        line.advance(now);
    }

    /**
     * Releases {@code answer} now, or later, but by the first {@link #tick} after {@code answerByNanos}.
     *
     * @param attempt null if its contest was not hot when it arrived
     */
    public void onLoss(Loss loss, @Nullable Attempt attempt, long answerByNanos, T answer, long now) {
        nowNanos = now;
        RecentLosers.Entry earlier = attempt != null && attempt.line != null
                ? attempt.retries
                : recentLosers.take(loss.contest(), loss.sender(), now);
        boolean lostAgain = earlier != null && loss.lostTo() > earlier.loss.lostTo();
        if (lostAgain && lines.size() < MOST_LINES)
            lines.computeIfAbsent(loss.contest(), _ -> new Line<>(this::release, now));

        Waiter<T> waiter = new Waiter<>(loss, new Place(Place.UNRANKED, arrivals++), answerByNanos, answer);
        if (earlier != null && lostAgain) waiter.place = earlier.place;
        waiter.awayNanos = recentLosers.awayNanosOf(loss);
        Line<T> line = lines.get(loss.contest());
        if (++waiting > mostWaiting || line == null || line.hasCalmedDown(now)) {
            release(waiter);
        } else {
            line.join(waiter);
            byDeadline.add(waiter);
        }
        if (attempt != null) onJudged(attempt, false, now);
        if (line != null) line.advance(now);
    }

    /** Call every millisecond or so while any contest is hot. */
    public void tick(long now) {
        nowNanos = now;
        while (byDeadline.peek() instanceof Waiter<T> first && (first.isReleased() || first.answerByNanos - now <= 0)) {
            release(byDeadline.remove());
        }
        // Those who had their turn long before their deadline would otherwise pile up behind one who still waits.
        if (byDeadline.size() > 2L * waiting + 1024) byDeadline.removeIf(Waiter::isReleased);
        for (Line<T> line : lines.values()) line.advance(now);
        lines.values().removeIf(line -> line.isEmpty() && line.hasCalmedDown(now));
    }

    /** How many wait in each line. */
    public Map<Contest, Integer> queues() {
        Map<Contest, Integer> queues = new LinkedHashMap<>();
        lines.forEach((contest, line) -> queues.put(contest, line.length()));
        return queues;
    }

    private void release(Waiter<T> waiter) {
        T answer = waiter.takeAnswer();
        if (answer == null) return;
        waiting--;
        if (waiter.line != null) waiter.line.onLeft();
        recentLosers.add(new RecentLosers.Entry(waiter.loss, waiter.place, waiter.round, nowNanos));
        release.accept(answer);
    }
}
