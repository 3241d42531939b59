package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attempts that one stream has sent and not had answered. Their ids count up, so they lie in a ring. */
final class Attempts {
    private static final int LEAST_SLOTS = 16;

    static final class Attempt {
        final Call<?> call;
        final int number;
        final long startTick;

        Attempt(Call<?> call, long startTick) {
            this.call = call;
            this.number = ++call.attempts;
            this.startTick = startTick;
        }

        /** False once the call is answered or another attempt has taken over. */
        boolean isCurrent() {
            return number == call.attempts && !call.isDone();
        }
    }

    private @Nullable Attempt[] ring = new Attempt[LEAST_SLOTS];
    private long oldestId = 1;
    private long nextId = 1;

    /** Returns its id. */
    long add(Attempt attempt) {
        if (nextId - oldestId == ring.length) grow();
        ring[slot(nextId)] = attempt;
        return nextId++;
    }

    @Nullable
    Attempt remove(long id) {
        if (id < oldestId || id >= nextId) return null;
        Attempt attempt = ring[slot(id)];
        ring[slot(id)] = null;
        while (oldestId < nextId && ring[slot(oldestId)] == null) oldestId++;
        return attempt;
    }

    @Nullable
    Attempt oldest() {
        return ring[slot(oldestId)];
    }

    void removeOldest() {
        remove(oldestId);
    }

    List<Attempt> all() {
        List<Attempt> all = new ArrayList<>();
        for (long id = oldestId; id < nextId; id++) {
            if (ring[slot(id)] != null) all.add(ring[slot(id)]);
        }
        return all;
    }

    private int slot(long id) {
        return (int) id & (ring.length - 1);
    }

    private void grow() {
        @Nullable Attempt[] old = ring;
        ring = new Attempt[2 * old.length];
        for (long id = oldestId; id < nextId; id++) ring[slot(id)] = old[(int) id & (old.length - 1)];
    }
}
