package io.kestrel.client.decision;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Work that is put off for a moment. None is lost when the client closes, although its thread's timers are. */
final class Rests {
    private final Executor loop;
    private final ScheduledExecutorService timer;
    private final Set<Runnable> resting = new LinkedHashSet<>();
    private boolean ended;

    /** Both run their tasks on the same thread. */
    Rests(Executor loop, ScheduledExecutorService timer) {
        this.loop = loop;
        this.timer = timer;
    }

    void after(long nanos, Runnable work) {
        if (ended) {
            loop.execute(work);
            return;
        }
        resting.add(work);
        timer.schedule(() -> wake(work), nanos, TimeUnit.NANOSECONDS);
    }

    void endAll() {
        ended = true;
        List.copyOf(resting).forEach(this::wake);
    }

    private void wake(Runnable work) {
        if (resting.remove(work)) work.run();
    }
}
