package io.kestrel.sequencer.turns;

import io.kestrel.sequencer.History;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Holds back the Conflict answers on a hot tag and releases them in turn.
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
    private final Tickets tickets;
    private long arrivals;
    private int waiting;

    /** With {@code mostWaiting} answers held, further losers are answered at once. */
    public Turns(int mostWaiting, Consumer<T> release) {
        this.mostWaiting = mostWaiting;
        this.release = release;
        this.tickets = new Tickets(mostWaiting);
    }

    /** Releases {@code answer} now, or from a {@link #tick} no later than the first after {@code answerByNanos}. */
    public void onLoss(Loss loss, long client, long answerByNanos, T answer, long nowNanos) {
        Tickets.Ticket earlier = tickets.take(loss.loser(), nowNanos);
        Line<T> line = lines.get(loss.contest());
        if (earlier != null && loss.lostTo() > earlier.lostTo()) {
            if (line == null && lines.size() < MOST_LINES) {
                line = new Line<>(loss.contest(), loss.lostTo(), nowNanos);
                lines.put(loss.contest(), line);
            }
            if (line != null) line.onLostAgain(nowNanos - earlier.releasedNanos());
        }

        Waiter<T> waiter = new Waiter<>(loss, client, answerByNanos, answer);
        waiter.place = earlier != null ? earlier.place() : new Place(Place.UNRANKED, arrivals++);
        waiting++;
        if (line == null || waiting > mostWaiting) {
            release(waiter, nowNanos);
            return;
        }
        line.join(waiter);
        byDeadline.add(waiter);
        serve(line, nowNanos);
    }

    /** Call whenever the history grows, and every millisecond or so while {@link #isBusy()}. */
    public void tick(History history, long nowNanos) {
        while (byDeadline.peek() instanceof Waiter<T> first
                && (first.isReleased() || first.answerByNanos - nowNanos <= 0)) {
            release(byDeadline.remove(), nowNanos);
        }
        // Those who had their turn long before their deadline would otherwise pile up behind one who still waits.
        if (byDeadline.size() > 2L * waiting + 1024) byDeadline.removeIf(Waiter::isReleased);

        for (Iterator<Line<T>> open = lines.values().iterator(); open.hasNext(); ) {
            Line<T> line = open.next();
            line.tick(history, nowNanos);
            serve(line, nowNanos);
            if (line.hasCalmedDown()) open.remove();
        }
    }

    /** For when there is no history to follow the contests in. */
    public void releaseAll(long nowNanos) {
        while (byDeadline.poll() instanceof Waiter<T> waiter) release(waiter, nowNanos);
        lines.clear();
    }

    public boolean isBusy() {
        return !lines.isEmpty();
    }

    /** How many wait in each line. */
    public Map<Contest, Integer> queues() {
        Map<Contest, Integer> queues = new LinkedHashMap<>();
        lines.forEach((contest, line) -> queues.put(contest, line.length()));
        return queues;
    }

    private void serve(Line<T> line, long nowNanos) {
        for (Waiter<T> next = line.next(nowNanos); next != null; next = line.next(nowNanos)) release(next, nowNanos);
    }

    private void release(Waiter<T> waiter, long nowNanos) {
        T answer = waiter.takeAnswer();
        if (answer == null) return;
        waiting--;
        if (waiter.line != null) waiter.line.onLeft();
        tickets.keep(waiter.loss.loser(), new Tickets.Ticket(waiter.place, waiter.loss.lostTo(), nowNanos));
        release.accept(answer);
    }
}
