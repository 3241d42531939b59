package io.kestrel.sequencer.turns;

import org.jspecify.annotations.Nullable;

/** A held answer. */
final class Waiter<T> {
    final Loss loss;
    final long client;
    final long answerByNanos;
    Place place = new Place(Place.UNRANKED, 0);

    @Nullable
    Line<T> line;

    private @Nullable T answer;

    Waiter(Loss loss, long client, long answerByNanos, T answer) {
        this.loss = loss;
        this.client = client;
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
