package io.kestrel.sequencer.turns;

import org.jspecify.annotations.Nullable;

/** A held answer. */
final class Waiter<T> {
    final Loss loss;
    final long answerByNanos;
    Place place;

    /** How long it took to come back the last time, or 0. A distant rival's turn lasts longer. */
    long awayNanos;

    /** The round in which it was given the turn, or 0. */
    long round;

    @Nullable
    Line<T> line;

    private @Nullable T answer;

    Waiter(Loss loss, Place place, long answerByNanos, T answer) {
        this.loss = loss;
        this.place = place;
        this.answerByNanos = answerByNanos;
        this.answer = answer;
    }

    boolean isReleased() {
        return answer == null;
    }

    /** Null if its turn or its deadline came already. */
    @Nullable
    T takeAnswer() {
        T taken = answer;
        answer = null;
        return taken;
    }
}
