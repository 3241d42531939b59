package io.kestrel.client;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attempts that are open on one stream, by their ids. Ids rise, and pass over slots that are taken, so none collide. */
final class Attempts {
    record Attempt(long id, Call<?> call, int number) {
        /** False once the call is answered or another attempt has taken over. */
        boolean isCurrent() {
            return number == call.attempts && !call.isDone();
        }
    }

    private static final int LEAST_SLOTS = 16;

    private @Nullable Attempt[] slots = new Attempt[LEAST_SLOTS];
    private int size;
    private long oldestId;
    long lastId;

    void add(Call<?> call) {
        if (2 * ++size > slots.length) {
            Stream<Attempt> open = stream();
            slots = new Attempt[2 * slots.length];
            open.forEach(attempt -> slots[slot(attempt.id)] = attempt);
        }
        do lastId++;
        while (slots[slot(lastId)] != null);
        slots[slot(lastId)] = new Attempt(lastId, call, ++call.attempts);
    }

    @Nullable
    Attempt get(long id) {
        Attempt attempt = slots[slot(id)];
        return attempt != null && attempt.id == id ? attempt : null;
    }

    @Nullable
    Attempt oldestCurrent() {
        for (; oldestId <= lastId; oldestId++) {
            Attempt attempt = get(oldestId);
            if (attempt != null && attempt.isCurrent()) return attempt;
        }
        return null;
    }

    void remove(Attempt attempt) {
        slots[slot(attempt.id)] = null;
        if (--size == 0 && slots.length > LEAST_SLOTS * LEAST_SLOTS) slots = new Attempt[slots.length / 2];
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** In no order. */
    Stream<Attempt> stream() {
        return Arrays.stream(slots).filter(Objects::nonNull);
    }

    private int slot(long id) {
        return (int) id & (slots.length - 1);
    }
}
